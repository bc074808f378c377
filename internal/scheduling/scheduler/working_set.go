package scheduler

import (
	"math"
	"time"

	"lengthwise/internal/scheduling/prefix"
)

// A conversation stays on the server of its first request, and grows there. If chance gives one server several, they
// evict each other while the other caches are nearly empty. So a new one goes where the least is live.
// journal/production-workload.md has the figures.

const (
	// workingSetWindow is about the time in which a live conversation returns.
	workingSetWindow = 30 * time.Second
	// minConversationTokenCount is the size from which a prompt counts as part of a conversation.
	minConversationTokenCount = prefix.LongPromptTokenCount
	// workingSetWeight is the cost of a mean working set, in prefills of the new conversation. The relative size
	// matters only where few conversations meet, and leaves the spreading of prefills to the other terms.
	workingSetWeight = 2
)

// workingSet estimates the tokens of a server's live conversations, as the exponentially decayed sum of their prompts.
type workingSet struct {
	tokenCount float64
	updateTime time.Duration
}

func (set *workingSet) countTokens(now time.Duration) float64 {
	return set.tokenCount * math.Exp(float64(set.updateTime-now)/float64(workingSetWindow))
}

// addAttempt ignores a resumption, whose prompt has been counted.
func (set *workingSet) addAttempt(job *jobRecord, now time.Duration) {
	if job.tokenCount == 0 && job.PromptTokenCount >= minConversationTokenCount {
		*set = workingSet{set.countTokens(now) + float64(job.PromptTokenCount), now}
	}
}

// startsConversation reports whether job has a large prompt of which no server has a significant part.
func (job *jobRecord) startsConversation() bool {
	return job.tokenCount == 0 && job.PromptTokenCount >= minConversationTokenCount &&
		job.cachedTokenCount < minConversationTokenCount/2
}

// computeWorkingSetCost returns costModel.workingSetCost.
func (scheduler *Scheduler) computeWorkingSetCost(job *jobRecord) float64 {
	if !job.startsConversation() {
		return 0
	}
	meanCount := scheduler.workingSet.countTokens(scheduler.now) / float64(max(1, len(scheduler.serverList)))
	promptCount := float64(job.PromptTokenCount)
	return workingSetWeight * scheduler.getCacheGain().Seconds() * promptCount / max(meanCount, promptCount)
}
