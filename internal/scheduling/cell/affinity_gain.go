package cell

import (
	"time"

	"lengthwise/internal/scheduling/latency"
	"lengthwise/internal/scheduling/scheduler"
)

// AffinitySampleWindow is the number of submitted jobs over which the cell averages the hit rate.
// A shard leader submits one in so many of the jobs that could use a lease, so that the samples never end.
const AffinitySampleWindow = 128

// affinityGain measures how much sooner a later turn gets its first token if the scheduler places it than in a leased slot.
// That is nothing on engines without a prefix cache, and little in a full pool, where the turn's server seldom has a free slot.
type affinityGain struct {
	// hit and miss hold the times to the first token on the conversation's last server and on others.
	hit, miss latency.Model
	// hitRate and promptTokenCount are means over the submitted later turns.
	hitRate, promptTokenCount float64
	sampleCount               int
	// perToken is the gain per prompt token as of the last tick, or negative while it is unknown.
	perToken time.Duration
}

// FirstToken reports the time from a job's first grant to its first token, as its shard leader measured it.
type FirstToken struct {
	Job     scheduler.JobID
	Elapsed time.Duration
	// IsLaterTurn is false for the first turn of a conversation.
	IsLaterTurn bool
}

func (input FirstToken) applyTo(cell *Cell) {
	job, gain := cell.jobs[input.Job], &cell.affinityGain
	if job == nil || job.server == nil || job.origin == originAdopted {
		return
	}
	model, hitCount := &gain.miss, 0.0
	if job.server.url == job.affineServer {
		model, hitCount = &gain.hit, 1
	}
	model.AddPrefillSample(nil, job.PromptTokenCount, input.Elapsed, 1)
	if job.origin == originSubmitted && input.IsLaterTurn {
		gain.sampleCount = min(gain.sampleCount+1, AffinitySampleWindow)
		gain.hitRate += (hitCount - gain.hitRate) / float64(gain.sampleCount)
		gain.promptTokenCount += (float64(job.PromptTokenCount) - gain.promptTokenCount) / float64(gain.sampleCount)
	}
}

func (gain *affinityGain) refresh() {
	if gain.sampleCount < AffinitySampleWindow || !gain.miss.HasPrefillSample() {
		gain.perToken = -1
		return
	}
	tokenCount := max(1, int(gain.promptTokenCount))
	// A smaller difference than loadMargin is noise, not a cache.
	saving := (1 - loadMargin) * float64(gain.miss.EstimatePrefill(tokenCount).Mean)
	if gain.hit.HasPrefillSample() {
		saving -= float64(gain.hit.EstimatePrefill(tokenCount).Mean)
	}
	gain.perToken = time.Duration(gain.hitRate * max(0, saving) / float64(tokenCount))
}

// GetAffinityGain returns the expected time per prompt token that a later turn loses in a leased slot, or false if that is unknown.
func (cell *Cell) GetAffinityGain() (time.Duration, bool) {
	return max(0, cell.affinityGain.perToken), cell.affinityGain.perToken >= 0
}
