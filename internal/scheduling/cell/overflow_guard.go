package cell

import "time"

// rejectionLifetime is the time for which one rejected prompt speaks for the others of its estimated size.
const rejectionLifetime = time.Minute

// overflowGuard bounds the admitted prompts that may exceed the cell's context. Only a server knows a prompt's size,
// and each one that it rejects needs a slot with a longer context within max_wait. So the cell admits as many at once
// as there are such slots, and one more for each that has fitted since the last rejection.
type overflowGuard struct {
	// unprovenCount counts the admitted jobs with Submit.OverflowSlotCount that have no token yet.
	unprovenCount, provenCount int
	// rejectedTokenCount is the lowest estimated size of a rejected prompt. It applies until expireTime.
	rejectedTokenCount int
	expireTime         time.Time
}

// isFull reports whether job must wait for the outcome of an earlier one.
func (guard *overflowGuard) isFull(job *job) bool {
	return job.overflowSlotCount > 0 && guard.unprovenCount >= job.overflowSlotCount+guard.provenCount
}

func (guard *overflowGuard) expectsRejection(job *job, now time.Time) bool {
	return job.overflowSlotCount > 0 && now.Before(guard.expireTime) && job.PromptTokenCount >= guard.rejectedTokenCount
}

func (guard *overflowGuard) addJob(job *job) {
	if job.isUnproven = job.overflowSlotCount > 0; job.isUnproven {
		guard.unprovenCount++
	}
}

func (guard *overflowGuard) removeJob(job *job) {
	if job.isUnproven {
		job.isUnproven = false
		guard.unprovenCount--
	}
}

func (guard *overflowGuard) recordToken(job *job) {
	if job.isUnproven {
		guard.removeJob(job)
		guard.provenCount++
	}
}

// recordRejection ignores a reply that has filled the context, whose prompt did fit.
func (guard *overflowGuard) recordRejection(job *job, now time.Time) {
	if job.attempt.HasProgressed() {
		return
	}
	if !now.Before(guard.expireTime) || job.PromptTokenCount <= guard.rejectedTokenCount {
		guard.rejectedTokenCount, guard.expireTime = job.PromptTokenCount, now.Add(rejectionLifetime)
	}
	guard.provenCount = 0
}
