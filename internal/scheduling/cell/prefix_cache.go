package cell

import (
	"time"

	"lengthwise/internal/scheduling/prefix"
	"lengthwise/internal/scheduling/scheduler"
)

// CachedFraction reports which part of a running job's input its engine found in the prefix cache.
type CachedFraction struct {
	Job      scheduler.JobID
	Fraction float64
}

func (input CachedFraction) applyTo(cell *Cell) {
	cell.scheduler.ReportCachedFraction(input.Job, input.Fraction)
}

// RestoreCache gives a new cell a part of its predecessor's knowledge of the servers' prefix caches.
// Without it, every conversation that is between two turns would repeat its prefill at the same time.
type RestoreCache struct {
	// Gain is the predecessor's GetCacheGain.
	Gain time.Duration
	// Prompts lists recent prompts, oldest first.
	Prompts []CachedPrompt
}

// CachedPrompt is a prompt that Server has received.
type CachedPrompt struct {
	Server string
	Hashes prefix.Hashes
}

func (input RestoreCache) applyTo(cell *Cell) {
	cell.scheduler.RestoreCacheGain(input.Gain)
	for _, prompt := range input.Prompts {
		cell.scheduler.RestorePrefix(prompt.Server, prompt.Hashes)
	}
}

// GetCacheGain returns the time that one cached token has been measured to save, which is 0 without a prefix cache.
func (cell *Cell) GetCacheGain() time.Duration { return cell.scheduler.GetMeasuredCacheGain() }

// GetAffinityGain returns the expected time per prompt token that a request loses in a leased slot.
func (cell *Cell) GetAffinityGain() time.Duration { return cell.scheduler.EstimatePlacementGain() }

// GetShortPromptGain is GetAffinityGain for the prompts below prefix.LongPromptTokenCount.
func (cell *Cell) GetShortPromptGain() time.Duration { return cell.scheduler.EstimateShortPromptGain() }
