package scheduler

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"lengthwise/internal/request"
)

const (
	// testStepDuration is the resolution of a testPool, and the time that it takes to confirm a preemption.
	testStepDuration = 10 * time.Millisecond
	testReportPeriod = 200 * time.Millisecond
)

var testEpoch = time.Unix(1000, 0)

// testPool plays the cell, the clients and the servers of one Scheduler.
type testPool struct {
	scheduler              *Scheduler
	now, wakeTime          time.Time
	prefill, tokenInterval time.Duration
	jobs                   map[JobID]*testJob
	// arrivals holds the jobs without a decision, in arrival order.
	arrivals, running []*testJob
	// cachedKeys lists the prompts in each server's cache, least recently used first. It is nil without caches.
	cachedKeys        map[string][]uint64
	maxCachedKeyCount int
	shownEvents       []string
	log               []logEntry
}

type testJob struct {
	Job
	length, startTokenCount, tokenCount, withheldTokenCount int
	pinsAtFirstToken, isHung, hasOpenCall                   bool
	isAccepted, isRefused, isPreempted                      bool
	arrivalTime, waitStartTime, endTime                     time.Time
	nextTokenTime, reportTime                               time.Time
	wait, longestPause, decisionDelay, refusalDelay         time.Duration
	preemptionCount                                         int
}

// logEntry is an event of the jobs firstID to lastID, or a text without jobs.
type logEntry struct {
	offset          time.Duration
	event, detail   string
	firstID, lastID JobID
}

func newTestPool() *testPool {
	return &testPool{
		scheduler: New(Options{}, testEpoch), now: testEpoch, prefill: 100 * time.Millisecond, tokenInterval: 30 * time.Millisecond,
		jobs: map[JobID]*testJob{}, shownEvents: []string{"grant", "preempt", "refuse"},
	}
}

func (pool *testPool) addArrival(job testJob) {
	pool.jobs[job.ID], pool.arrivals = &job, append(pool.arrivals, &job)
	slices.SortStableFunc(pool.arrivals, func(left, right *testJob) int { return left.arrivalTime.Compare(right.arrivalTime) })
}

func (pool *testPool) adoptJob(job testJob, history History) {
	job.isAccepted, job.arrivalTime, job.waitStartTime = true, pool.now.Add(-history.Age), pool.now.Add(-history.Waited)
	pool.jobs[job.ID], pool.wakeTime = &job, pool.now
	pool.scheduler.Adopt(job.Job, history, pool.now)
	if history.RunningOn != "" {
		job.nextTokenTime, pool.running = pool.now.Add(pool.tokenInterval), append(pool.running, &job)
		if history.GrantTokenCount > 0 && history.GrantTokenCount == history.TokenCount {
			job.nextTokenTime = pool.now.Add(pool.prefill)
		}
	}
}

// advanceClock calls Schedule only after an input or at the wake time, as a cell may.
func (pool *testPool) advanceClock(duration time.Duration) {
	for endTime := pool.now.Add(duration); pool.now.Before(endTime); {
		pool.now = pool.now.Add(testStepDuration)
		needsStep := len(pool.arrivals) > 0 && !pool.arrivals[0].arrivalTime.After(pool.now)
		for _, job := range slices.Clone(pool.running) {
			needsStep = !job.isHung && pool.advanceJob(job) || needsStep
		}
		if needsStep || !pool.wakeTime.IsZero() && !pool.wakeTime.After(pool.now) {
			pool.runStep()
		}
	}
}

// advanceJob reports whether it called the scheduler.
func (pool *testPool) advanceJob(job *testJob) bool {
	previousCount := job.tokenCount
	for ; !job.nextTokenTime.After(pool.now) && job.tokenCount < job.length; job.tokenCount++ {
		job.nextTokenTime = job.nextTokenTime.Add(pool.tokenInterval)
		if job.hasOpenCall {
			job.withheldTokenCount++
		}
	}
	isReportDue := job.tokenCount > previousCount && pool.now.Sub(job.reportTime) >= testReportPeriod
	if !isReportDue && !job.isPreempted && job.tokenCount < job.length {
		return false
	}
	if job.pinsAtFirstToken && job.tokenCount > 0 {
		pool.pinJob(job)
	}
	job.reportTime = pool.now
	pool.scheduler.ReportProgress(job.ID, job.tokenCount, pool.now)
	pool.scheduler.SetWithheldTokens(job.ID, job.withheldTokenCount, pool.now)
	if job.tokenCount == job.length {
		pool.finishJob(job, request.StopReason_FINISHED)
	} else if job.isPreempted {
		job.preemptionCount++
		pool.endAttempt(job, request.StopReason_PREEMPTED)
	}
	return true
}

func (pool *testPool) pinJob(job *testJob) {
	job.isPreempted = false
	pool.scheduler.Pin(job.ID, pool.now)
}

func (pool *testPool) endAttempt(job *testJob, reason request.StopReason) {
	pool.running = slices.DeleteFunc(pool.running, func(other *testJob) bool { return other == job })
	job.tokenCount -= job.withheldTokenCount
	job.isPreempted, job.hasOpenCall, job.withheldTokenCount = false, job.Yields && !job.Continuable, 0
	if job.tokenCount > job.startTokenCount {
		job.waitStartTime = pool.now
	}
	pool.scheduler.Requeue(job.ID, reason, pool.now)
}

func (pool *testPool) finishJob(job *testJob, reason request.StopReason) {
	pool.running = slices.DeleteFunc(pool.running, func(other *testJob) bool { return other == job })
	job.endTime = pool.now
	pool.scheduler.Finish(job.ID, reason, pool.now)
	pool.logEvent("finish", job.ID, "")
}

func (pool *testPool) runStep() {
	pool.arrivals = slices.DeleteFunc(pool.arrivals, func(job *testJob) bool {
		waited := pool.now.Sub(job.arrivalTime)
		if waited < 0 || waited < maxSilence && pool.scheduler.ShouldAwaitPinnedSlots(job.Job, pool.now) {
			return false
		}
		job.waitStartTime = job.arrivalTime
		if refusal := pool.scheduler.Submit(job.Job, waited, pool.now); refusal != nil {
			pool.recordRefusal(refusal)
		}
		return true
	})
	decisions := pool.scheduler.Schedule(pool.now)
	pool.wakeTime = decisions.WakeTime
	for _, id := range decisions.Acceptances {
		job := pool.jobs[id]
		job.isAccepted, job.decisionDelay = true, pool.now.Sub(job.arrivalTime)
		pool.logEvent("accept", id, "")
	}
	for _, refusal := range decisions.Refusals {
		pool.recordRefusal(refusal)
	}
	for _, grant := range decisions.Grants {
		pool.startAttempt(pool.jobs[grant.Job], grant.Server)
	}
	for _, id := range decisions.Preemptions {
		pool.jobs[id].isPreempted = true
		pool.logEvent("preempt", id, "")
	}
}

func (pool *testPool) recordRefusal(refusal *Refusal) {
	job := pool.jobs[refusal.Job]
	job.isRefused, job.refusalDelay = true, pool.now.Sub(job.arrivalTime)
	pool.logEvent("refuse", job.ID, ": "+refusal.Reason)
	pool.logEvent("retry-after", job.ID, fmt.Sprint(": ", refusal.RetryAfter.Round(time.Second)))
}

func (pool *testPool) startAttempt(job *testJob, server string) {
	if waited := pool.now.Sub(job.waitStartTime); job.tokenCount == 0 {
		job.wait = waited
	} else {
		job.longestPause = max(job.longestPause, waited)
	}
	job.startTokenCount = job.tokenCount
	// Prefill takes pool.prefill for every started 1,000 input tokens.
	inputTokenCount := job.PromptTokenCount + job.tokenCount
	if pool.cachedKeys != nil {
		keys, cachedFraction := pool.cachedKeys[server], 0.0
		if index := slices.Index(keys, job.AffinityKey); index >= 0 {
			keys, inputTokenCount, cachedFraction = slices.Delete(keys, index, index+1), 0, 1
		}
		pool.cachedKeys[server] = append(keys[max(0, len(keys)+1-pool.maxCachedKeyCount):], job.AffinityKey)
		pool.scheduler.ReportCachedFraction(job.ID, cachedFraction)
	}
	job.nextTokenTime = pool.now.Add(pool.prefill * time.Duration(1+inputTokenCount/1000))
	job.reportTime, pool.running = time.Time{}, append(pool.running, job)
	if len(pool.scheduler.servers) > 1 {
		pool.logEvent("grant", job.ID, " on "+server)
	} else {
		pool.logEvent("grant", job.ID, "")
	}
}

func (pool *testPool) logEvent(event string, id JobID, detail string) {
	if !slices.Contains(pool.shownEvents, event) {
		return
	}
	entry := logEntry{offset: pool.now.Sub(testEpoch), event: event, detail: detail, firstID: id, lastID: id}
	if index := len(pool.log) - 1; index >= 0 {
		if last := &pool.log[index]; last.offset == entry.offset && last.event == event && last.detail == detail && last.lastID+1 == id {
			last.lastID = id
			return
		}
	}
	pool.log = append(pool.log, entry)
}

func (pool *testPool) logText(format string, values ...any) {
	pool.log = append(pool.log, logEntry{offset: pool.now.Sub(testEpoch), detail: fmt.Sprintf(format, values...)})
}

// logSummary logs the outcomes of the given jobs so far, and the maximum of each of their delays.
func (pool *testPool) logSummary(label string, ids []JobID) {
	var acceptedCount, refusedCount, preemptionCount int
	var decisionDelay, refusalDelay, wait, pause time.Duration
	for _, id := range ids {
		job := pool.jobs[id]
		if job.isAccepted {
			acceptedCount++
		} else if job.isRefused {
			refusedCount++
		}
		preemptionCount, refusalDelay = preemptionCount+job.preemptionCount, max(refusalDelay, job.refusalDelay)
		decisionDelay, wait, pause = max(decisionDelay, job.decisionDelay), max(wait, job.wait), max(pause, job.longestPause)
	}
	pool.logText("jobs %s: %d accepted, %d refused, %d preemptions; refusal %.1fs, acceptance %.1fs, wait %.1fs, pause %.1fs",
		label, acceptedCount, refusedCount, preemptionCount,
		refusalDelay.Seconds(), decisionDelay.Seconds(), wait.Seconds(), pause.Seconds())
}

func (pool *testPool) formatLog() string {
	var text strings.Builder
	for _, entry := range pool.log {
		fmt.Fprintf(&text, "%.2fs ", entry.offset.Seconds())
		if entry.event != "" {
			fmt.Fprintf(&text, "%s %d", entry.event, entry.firstID)
		}
		if entry.lastID > entry.firstID {
			fmt.Fprintf(&text, "-%d", entry.lastID)
		}
		fmt.Fprintln(&text, entry.detail)
	}
	return text.String()
}
