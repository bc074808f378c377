package scheduler

import (
	"slices"
	"sort"
	"time"
)

// deadlineQueue holds waiting jobs, earliest deadline first. It is a sorted slice and not a heap because
// slack depends on a job's index. Nearly all insertions are at the end, and nearly all removals at the front.
type deadlineQueue struct {
	jobs []*jobRecord
	// readyJobs holds those that await no particular server, by computeOrderKey.
	readyJobs         priorityQueue[jobRecord]
	highPriorityCount int
}

func (queue *deadlineQueue) Len() int { return len(queue.jobs) }

// getFirstDeadline returns the earliest deadline, or never.
func (queue *deadlineQueue) getFirstDeadline() time.Duration {
	if len(queue.jobs) == 0 {
		return never
	}
	return queue.jobs[0].deadline
}

// countUntil returns the number of jobs whose deadline is at most limit.
func (queue *deadlineQueue) countUntil(limit time.Duration) int {
	return sort.Search(len(queue.jobs), func(index int) bool { return queue.jobs[index].deadline > limit })
}

// setDeadline inserts job after those with an equal deadline, or moves it.
func (queue *deadlineQueue) setDeadline(job *jobRecord, deadline time.Duration) {
	if job.deadlineQueue != nil {
		if job.deadline == deadline {
			return
		}
		queue.removeJob(job)
	}
	job.deadline, job.deadlineQueue = deadline, queue
	queue.jobs = slices.Insert(queue.jobs, queue.countUntil(deadline), job)
	job.queueJob(&queue.readyJobs, job.computeOrderKey())
	if job.HighPriority {
		queue.highPriorityCount++
	}
}

func (queue *deadlineQueue) removeJob(job *jobRecord) {
	if job.deadlineQueue = nil; job.HighPriority {
		queue.highPriorityCount--
	}
	if queue.jobs[0] == job {
		queue.jobs[0], queue.jobs = nil, queue.jobs[1:]
		return
	}
	index := queue.countUntil(job.deadline - 1)
	index += slices.Index(queue.jobs[index:], job)
	queue.jobs = slices.Delete(queue.jobs, index, index+1)
}

// countCritical returns how many jobs must get a slot at now for all to start margin before their deadlines, if slotCount slots
// each start one job per turn. It also returns the next time at which that count rises. It takes one step per turn of the queue.
func (queue *deadlineQueue) countCritical(now, margin, turn time.Duration, slotCount int) (count int, nextTime time.Duration) {
	nextTime = never
	for first, lead := 0, margin; first < len(queue.jobs); first, lead = first+slotCount, lead+turn {
		end := first
		if queue.jobs[first].deadline <= now+lead {
			end = queue.countUntil(now + lead)
		}
		count = max(count, end-first)
		if end < len(queue.jobs) {
			nextTime = min(nextTime, queue.jobs[end].deadline-lead)
		}
	}
	return count, nextTime
}
