package scheduler

import (
	"math"
	"time"
)

// A queue absorbs a brief overload, and only lengthens every wait of a lasting one. So at the start of an overload the
// queue may use the whole of max_wait and all slots, and replies past their first quantum wait for its end.
// Later the queue keeps a safety factor, and those replies get their share. journal/brief-overload.md has the figures.

// briefOverloadFraction is the part of max_pause for which an overload counts as brief.
// The replies that it pauses are not yet near max_pause when its queue has drained.
const briefOverloadFraction = 0.5

// isOverloadBrief reports whether the cell had no waiting job within the brief period and extension.
func (scheduler *Scheduler) isOverloadBrief(extension time.Duration) bool {
	duration := scheduler.now - scheduler.overloadStartTime
	return duration < scaleDuration(scheduler.options.MaxPause, briefOverloadFraction)+extension
}

// canAbsorbArrival reports whether an arrival starts within horizon if turns go on ending at the observed rate.
// If they do not, it preempts a protected job, which is why a turn is never counted as shorter than minTurn.
// A job that is likely to be long keeps the safety factor, so it is refused first.
func (scheduler *Scheduler) canAbsorbArrival(
	queuedCount, slotCount, longProbability float64, minTurn, horizon time.Duration,
) bool {
	if !scheduler.isOverloadBrief(0) || slotCount <= 0 {
		return false
	}
	turn := max(scheduler.evidence.estimateTurn(), minTurn)
	// The margin keeps first quanta from being cut. It is one standard deviation of a Poisson
	// count of turns, and at least a short turn, because those of equal replies end together.
	margin := max(minTurn, scaleDuration(turn, math.Sqrt(queuedCount)/slotCount))
	wait := scaleDuration(turn, queuedCount/slotCount) + margin
	return scaleDuration(wait, 1+(safetyFactor-1)*longProbability) <= horizon
}
