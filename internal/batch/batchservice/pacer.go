package batchservice

import (
	"context"
	"sync"
	"time"

	"lengthwise/internal/base/wakeup"
	"lengthwise/internal/batch"
)

// maxEndingCount is the number of lines that an interrupted batch ends at a time.
const maxEndingCount = 128

// phase is how a line counts toward its batch's pace.
type phase int

const (
	// phaseUncounted is a line that has ended or whose partition does not answer. The latter must not block the others.
	phaseUncounted phase = iota
	phaseWaiting
	phaseRunning
)

// pacer shares a batch.Pace among the lines of a run. It is safe for concurrent use.
type pacer struct {
	changes chan struct{}
	// interrupted is closed once reason and interruptTime are set.
	interrupted   chan struct{}
	reason        *batch.Interruption
	interruptTime time.Time

	mutex sync.Mutex
	pace  batch.Pace
}

// ticket is one line's part of a pacer. Its fields are guarded by the pacer's mutex.
type ticket struct {
	pacer      *pacer
	phase      phase
	isPromoted bool
}

func newPacer(finishedCount int) *pacer {
	return &pacer{
		changes: make(chan struct{}, 1), interrupted: make(chan struct{}), pace: batch.Pace{CoveredCount: finishedCount},
	}
}

func (pacer *pacer) setDueCount(dueCount int) {
	pacer.mutex.Lock()
	defer pacer.mutex.Unlock()
	pacer.pace.DueCount = dueCount
}

// interrupt keeps the first reason. It must not be called concurrently.
func (pacer *pacer) interrupt(reason *batch.Interruption) {
	if pacer.reason == nil {
		pacer.reason, pacer.interruptTime = reason, time.Now()
		close(pacer.interrupted)
		wakeup.Send(pacer.changes)
	}
}

func (pacer *pacer) isInterrupted() bool {
	select {
	case <-pacer.interrupted:
		return true
	default:
		return false
	}
}

// waitForTurn returns the ticket of the next line, or nil if ctx ends first. It must not be called concurrently.
func (pacer *pacer) waitForTurn(ctx context.Context) *ticket {
	for ctx.Err() == nil {
		pacer.mutex.Lock()
		pace := pacer.pace
		pacer.mutex.Unlock()
		if pace.MaySubmit() || pacer.isInterrupted() && pace.WaitingCount < maxEndingCount {
			next := &ticket{pacer: pacer}
			next.setPhase(phaseWaiting)
			return next
		}
		select {
		case <-pacer.changes:
		case <-ctx.Done():
		}
	}
	return nil
}

func (ticket *ticket) setPhase(next phase) {
	pacer := ticket.pacer
	pacer.mutex.Lock()
	defer pacer.mutex.Unlock()
	counts := [...]*int{phaseUncounted: new(int), phaseWaiting: &pacer.pace.WaitingCount, phaseRunning: &pacer.pace.RunningCount}
	*counts[ticket.phase]--
	*counts[next]++
	ticket.phase = next
	wakeup.Send(pacer.changes)
}

// tryPromote reports whether the line has normal priority, from now on or already.
func (ticket *ticket) tryPromote() bool {
	ticket.pacer.mutex.Lock()
	defer ticket.pacer.mutex.Unlock()
	ticket.isPromoted = ticket.isPromoted || ticket.pacer.pace.TryPromote()
	return ticket.isPromoted
}

// release counts the line as finished.
func (ticket *ticket) release() {
	ticket.setPhase(phaseUncounted)
	ticket.pacer.mutex.Lock()
	defer ticket.pacer.mutex.Unlock()
	if !ticket.isPromoted {
		ticket.pacer.pace.CoveredCount++
	}
}
