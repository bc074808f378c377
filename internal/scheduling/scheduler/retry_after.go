package scheduler

import "time"

// The range of Refusal.RetryAfter.
const (
	minRetryAfter = time.Second
	maxRetryAfter = time.Minute
)

// retrySchedule places refused jobs in virtual queues that drain at the forecast rate, so that their retries do not collide.
type retrySchedule struct {
	// startTime and longTime are the ends of the queues for a turn and for a long job's share of a slot.
	startTime, longTime time.Duration
	// retryTimes holds the earliest retry time given to recently refused jobs.
	retryTimes recentTable[time.Duration]
	keyStates  recentTable[retryKeyState]
}

// retryKeyState is what has recently happened to the jobs of one retry key.
type retryKeyState uint8

const (
	keyArrived retryKeyState = iota + 1
	keyRefused
	// keyShared has arrived twice without a refusal in between, so it identifies no request.
	keyShared
)

// recordArrival reports whether job is the retry of a refused one. slotCount sizes the table.
func (retries *retrySchedule) recordArrival(job *jobRecord, slotCount int) (isRetry bool) {
	key, state := job.computeRetryKey(), keyArrived
	previous := retries.keyStates.findValue(key)
	if previous == keyArrived || previous == keyShared {
		state = keyShared
	}
	retries.keyStates.storeValue(key, state, recentEntriesPerSlot*slotCount)
	return previous == keyRefused
}

// computeRetryKey returns a key that is equal for a refused job and its retry, or 0 if the job has no affinity key.
func (job *jobRecord) computeRetryKey() uint64 {
	return job.AffinityKey * uint64(2*job.PromptTokenCount+1)
}

// isDueRetry reports whether job was refused, and has returned after its Retry-After.
func (retries *retrySchedule) isDueRetry(job *jobRecord, now time.Duration) bool {
	retryTime := retries.retryTimes.findValue(job.computeRetryKey())
	return retryTime > 0 && retryTime <= now
}

func (scheduler *Scheduler) computeRetryAfter(reason string, job *jobRecord) time.Duration {
	queueEnd, tokenCount := &scheduler.retries.startTime, job.forecast.shortTokenCount
	switch reason {
	case ReasonNoCapacity:
		tokenCount = 0
	case ReasonMaxSlowdown, ReasonPinnedSlots, ReasonNoSpareSlot, ReasonBacklogFull:
		queueEnd, tokenCount = &scheduler.retries.longTime, job.forecast.shortTokenCount+job.forecast.longTokenCount
	}
	spacing := scheduler.computeDecodingTime(tokenCount / float64(max(1, scheduler.capacity)))
	delay := min(maxRetryAfter, max(0, *queueEnd-scheduler.now)+spacing)
	*queueEnd = scheduler.now + delay
	delay = min(maxRetryAfter/2, max(minRetryAfter, delay))
	generationSize := recentEntriesPerSlot * scheduler.capacity
	scheduler.retries.retryTimes.storeValue(job.computeRetryKey(), scheduler.now+delay, generationSize)
	if key := job.computeRetryKey(); scheduler.retries.keyStates.findValue(key) == keyArrived {
		scheduler.retries.keyStates.storeValue(key, keyRefused, generationSize)
	}
	return scaleDuration(delay, 1+scheduler.random.Float64())
}
