package batch

import (
	"math"
	"time"
)

const (
	// minBacklog lines wait even while none runs, so that a slot which becomes idle finds work.
	minBacklog = 8
	// runningPerBacklog is the number of running lines for each further one that waits.
	runningPerBacklog = 4
	// A batch that idle slots do not advance gets normal priority, at a pace that starts after agingStart of its window
	// and reaches the last line at agingEnd.
	agingStart, agingEnd = 0.25, 0.9
)

// Pace decides when a batch submits its next line, and at which priority.
type Pace struct {
	// WaitingCount includes the lines that are being submitted, and the paused ones.
	WaitingCount, RunningCount int
	// DueCount is the result of CountDueLines.
	DueCount int
	// CoveredCount counts the lines that are finished or have normal priority.
	CoveredCount int
}

// MaySubmit keeps the batch's part of the durable queue short, whatever the size of the pool. The other lines cost
// nothing, a cancellation has little to stop, and other batches get their turns.
func (pace Pace) MaySubmit() bool {
	return pace.WaitingCount < minBacklog+pace.RunningCount/runningPerBacklog
}

// TryPromote reports whether a line that is not running gets normal priority, and then counts it as covered.
func (pace *Pace) TryPromote() bool {
	if pace.CoveredCount >= pace.DueCount {
		return false
	}
	pace.CoveredCount++
	return true
}

// CountDueLines returns the number of lines that should be covered when remaining of the window is left.
func CountDueLines(lineCount int, window, remaining time.Duration) int {
	elapsedFraction := 1 - remaining.Seconds()/window.Seconds()
	dueFraction := min(max((elapsedFraction-agingStart)/(agingEnd-agingStart), 0), 1)
	return int(math.Ceil(dueFraction * float64(lineCount)))
}
