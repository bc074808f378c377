package lifecycle

import (
	"time"

	"lengthwise/internal/engine/interruption"
	"lengthwise/internal/request"
)

// A server that a request has crashed looks like one that its provider has reclaimed. So a loss without notice counts
// against every request on that server, and the limit stops a harmful one however many tokens it generates in between.
// Reclamations come in waves, which a harmless reply sits out before its last attempt.

const (
	// minHeldLossCount is the lowest number of failures after which a reply waits for the end of a wave.
	minHeldLossCount = 3
	// maxRegenerationCount lets a reply end while servers leave more often than it takes.
	maxRegenerationCount = 2
)

// ServerLeaving reports that the server of the granted slot has announced its end.
type ServerLeaving struct {
	// CanMove tells that another server could run the request.
	CanMove bool
}

// LossesEnded answers Machine.IsAwaitingEndOfLosses once the pool has lost no server for a while.
type LossesEnded struct{}

func (event ServerLeaving) applyTo(machine *Machine, _ time.Duration) {
	slot := &machine.slot
	if slot.server == "" || slot.isEvicted {
		return
	}
	if slot.isLeaving, slot.isEvicted = true, event.CanMove; slot.isEvicted && machine.state == Running {
		machine.interruptAttempt()
	}
}

func (LossesEnded) applyTo(machine *Machine, now time.Duration) {
	if machine.IsAwaitingEndOfLosses() {
		machine.history.isServerLost = false
		machine.proceed(now)
	}
}

// IsStrandedOnLeavingServer reports whether the request waits for a ServerLeaving with CanMove.
func (machine *Machine) IsStrandedOnLeavingServer() bool {
	return machine.slot.isLeaving && !machine.slot.isEvicted
}

// IsAwaitingEndOfLosses reports whether the request claims no slot until LossesEnded.
func (machine *Machine) IsAwaitingEndOfLosses() bool {
	return machine.state == Suspended && machine.shouldAwaitEndOfLosses()
}

func (machine *Machine) shouldAwaitEndOfLosses() bool {
	count := CountBlamedFailures(machine.view)
	return machine.history.isServerLost && machine.view.FirstTokenTime != 0 && count >= minHeldLossCount &&
		count+1 >= machine.pool.GetLimits().MaxAttemptCount
}

// shouldRegenerate reports whether an evicted attempt is stopped although that discards its withheld output.
func (machine *Machine) shouldRegenerate() bool {
	return machine.slot.isEvicted && machine.history.regenerationCount < maxRegenerationCount &&
		machine.decidePolicy() == interruption.Regenerate
}

// isServerLost reports whether the attempt's server, which has taken the request, no longer answers.
func (event AttemptEnded) isServerLost() bool {
	end := event.End
	isFailed := end.Reason == request.StopReason_SERVER_FAILED
	return !end.IsUnreached && !end.IsUnanswered && end.Rejection == nil &&
		(end.HasServerCrashed || isFailed && end.IsRunnerLost ||
			event.IsServerSuspected && (isFailed || end.Reason == request.StopReason_PREEMPTED))
}

// CountBlamedFailures returns the count that ends a request at Limits.MaxAttemptCount.
func CountBlamedFailures(view request.View) int {
	return max(view.CountSuspectFailures(), int(view.LossCount))
}

// countPrefillCrashes returns the number of servers that have crashed on a prompt. It is 0 once a server has generated
// a token for it, which shows that the prompt itself is harmless.
func countPrefillCrashes(view request.View) int {
	if view.FirstTokenTime != 0 {
		return 0
	}
	servers := map[string]bool{}
	for _, attempt := range view.Attempts {
		if attempt.HasServerCrashed {
			servers[attempt.Server] = true
		}
	}
	return len(servers)
}
