package overload

import (
	"hash/maphash"
	"math/rand/v2"
	"time"
)

const (
	// maxRetryAfter is the longest delay that the official SDKs obey.
	maxRetryAfter = time.Minute
	// maxSDKCallCount is the number of calls after which the official SDKs give up.
	maxSDKCallCount = 3
	// One in trackingDivisor request bodies has its refusals counted, up to maxTrackedCount bodies at a time.
	trackingDivisor, maxTrackedCount = 8, 1 << 15
	// The refused clients form a backlog if over minPersistentShare of their calls come after maxSDKCallCount others.
	minPersistentShare = 0.05
	// They also do above maxRefusalRatio refusals for each admission, where refusals take most of the CPU time.
	maxRefusalRatio = 32
	// That ratio uses the peak of the admissions, which keeps peakKeptShare in each period. They stop for seconds during a
	// stall or a burst of handshakes, which says nothing about the clients.
	peakKeptShare = 0.9
	// Either must hold for minEvidenceCount consecutive periods. One can be chance, or follow a pause.
	minEvidenceCount = 2
	// The backlog returns at returnShare of the rate of admissions, but at minReturnRate calls a second or more. A
	// forwarded request is admitted twice, so that is 0.8 to 1.6 times the capacity.
	returnShare, minReturnRate = 0.8, 100
	// countingPeriod is the period of the counts above.
	countingPeriod = time.Second
	// The overload has ended after forgettingDuration without a refusal.
	forgettingDuration = 2 * time.Second
)

var bodySeed = maphash.MakeSeed()

// DrawRetryAfter returns the delay for a refused client while there is no backlog. It is random, so that the clients of
// one burst do not return together. It is 1 s at most, so that two retries end soon after the overload.
func DrawRetryAfter() time.Duration { return time.Second - rand.N(time.Second/2) }

// retrySchedule tells refused clients when to return. Clients that give up after a few calls cause the same number of
// refusals at any delay, and a short one lets the overload end with its cause. Clients that retry until they succeed
// accumulate, until refusing them leaves no CPU time to serve them. Once those appear, each refused client gets its own
// turn in a queue that moves at the rate of admissions. It does no I/O. See journal/retry-storm.md.
type retrySchedule struct {
	// refusalCounts maps the hash of each tracked body to the number of its refusals.
	refusalCounts map[uint64]int
	counts        retryCounts
	// admissionRate is that of the last countingPeriod, which ended at periodTime.
	admissionRate, peakAdmissionRate float64
	periodTime, refusalTime          time.Duration
	// evidenceCount counts the consecutive periods that showed a backlog, and stays at minEvidenceCount.
	evidenceCount int
	// returnTime is the last turn that has been assigned.
	returnTime time.Duration
}

// retryCounts covers one countingPeriod.
type retryCounts struct {
	admissionCount, refusalCount int
	// persistentCount is the part of the tracked refusals that followed maxSDKCallCount others of the same body.
	persistentCount int
}

func (schedule *retrySchedule) advanceClock(now time.Duration) {
	if now-schedule.refusalTime >= forgettingDuration {
		schedule.refusalCounts, schedule.evidenceCount, schedule.returnTime = nil, 0, 0
	}
	elapsed, counts := now-schedule.periodTime, schedule.counts
	if elapsed < countingPeriod {
		return
	}
	schedule.admissionRate = float64(counts.admissionCount) / elapsed.Seconds()
	schedule.periodTime, schedule.counts = now, retryCounts{}
	schedule.peakAdmissionRate = max(peakKeptShare*schedule.peakAdmissionRate, schedule.admissionRate)
	persistentCount := float64(counts.persistentCount * trackingDivisor)
	isPersistent := persistentCount > max(minPersistentShare*float64(counts.refusalCount), minReturnRate)
	isExcessive := float64(counts.refusalCount)/elapsed.Seconds() > maxRefusalRatio*max(schedule.peakAdmissionRate, minReturnRate)
	switch {
	case schedule.hasBacklog(): // Long delays hide the evidence.
	case isPersistent || isExcessive:
		schedule.evidenceCount++
	default:
		schedule.evidenceCount = 0
	}
}

func (schedule *retrySchedule) hasBacklog() bool { return schedule.evidenceCount >= minEvidenceCount }

// addRefusal returns the time until the client's turn, which is 0 without a backlog.
func (schedule *retrySchedule) addRefusal(now time.Duration, bodyHash uint64) time.Duration {
	schedule.refusalTime = now
	schedule.counts.refusalCount++
	if !schedule.hasBacklog() {
		schedule.trackBody(bodyHash)
		return 0
	}
	interval := time.Duration(float64(time.Second) / max(returnShare*schedule.admissionRate, minReturnRate))
	schedule.returnTime = min(max(schedule.returnTime, now)+interval, now+maxRetryAfter)
	return schedule.returnTime - now
}

func (schedule *retrySchedule) trackBody(bodyHash uint64) {
	if bodyHash%trackingDivisor != 0 {
		return
	}
	if schedule.refusalCounts == nil || len(schedule.refusalCounts) >= maxTrackedCount {
		schedule.refusalCounts = map[uint64]int{}
	}
	if schedule.refusalCounts[bodyHash]++; schedule.refusalCounts[bodyHash] > maxSDKCallCount {
		schedule.counts.persistentCount++
	}
}

// ScheduleRetry returns the Retry-After for a submission that was refused for lack of CPU time, by this replica or by
// another. identity is the same for each of its retries, such as its key or its body.
func (gate *Gate) ScheduleRetry(identity []byte) time.Duration {
	if gate == nil {
		return DrawRetryAfter()
	}
	bodyHash := maphash.Bytes(bodySeed, identity)
	gate.mutex.Lock()
	delay := gate.retries.addRefusal(gate.now, bodyHash)
	gate.mutex.Unlock()
	if delay == maxRetryAfter { // All turns are taken, and these clients would return together.
		delay -= rand.N(maxRetryAfter / 4)
	}
	return max(delay, DrawRetryAfter())
}
