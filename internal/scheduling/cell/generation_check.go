package cell

import (
	"slices"
	"time"

	"lengthwise/internal/scheduling/capacity"
	"lengthwise/internal/scheduling/scheduler"
)

const (
	// generationTimeout is the silence that the stall detector allows a small prompt on a slow engine.
	generationTimeout = 20 * time.Second
	// repeatedGenerationTimeout is the longest such silence, so that an engine of any speed can return to service.
	repeatedGenerationTimeout = 10 * generationTimeout
)

// generationState is the record of a server's checks with Check.GenerationTokenCount.
type generationState struct {
	// isObsolete is set if the result of the running check must be ignored.
	isRunning, isObsolete bool
	// holdsSlot is set while a slot is withheld for the running check.
	holdsSlot bool
	startTime time.Time
	// tokenCount is that of the running check. isPartial is set if the last result is the failure of a reply of several
	// tokens. Accepted requests may still complete there, in several attempts.
	tokenCount int
	isPartial  bool
	// status and cause are the last result.
	status capacity.CheckStatus
	cause  string
}

// reset discards the evidence of earlier checks, after a token or an outage of the server.
func (state *generationState) reset() {
	state.status, state.isPartial, state.isObsolete = capacity.CheckPassed, false, true
}

func (state *generationState) allowsAttempts() bool {
	return state.status == capacity.CheckPassed || state.isPartial
}

// findGenerationRefusal refuses new requests if every server with slots breaks its replies.
func (cell *Cell) findGenerationRefusal() *scheduler.Refusal {
	if cell.usableSlotCount == 0 || slices.ContainsFunc(cell.servers, func(server *server) bool {
		return server.limit+server.leasedCount > 0 && !server.generation.isPartial
	}) {
		return nil
	}
	return scheduler.NewRefusal(scheduler.ReasonNoCapacity, CheckInterval)
}

// applyGenerationEvidence fails the passed health check of a server that does not generate. Running attempts may
// explain a silence, and would get shorter timeouts on a server that is down.
func (cell *Cell) applyGenerationEvidence(server *server, health *CheckResult) {
	state := &server.generation
	if health.Status == capacity.CheckPassed {
		cell.requestDueGeneration(server)
		isNeeded := state.isPartial && len(cell.jobs) > 0 && server.state != capacity.StateDown ||
			state.status == capacity.CheckUnanswered && len(server.jobs) > 0
		if state.status != capacity.CheckPassed && !isNeeded {
			health.Status, health.Cause = capacity.CheckFailed, state.cause
		}
	} else if health.Status != capacity.CheckUnanswered {
		state.reset()
	}
}

func (cell *Cell) requestDueGeneration(server *server) {
	state := &server.generation
	if state.isRunning || state.status == capacity.CheckPassed && !cell.needsGeneration(server) {
		return
	}
	cell.requestGeneration(server, server.capacity.CountProofTokens())
}

func (cell *Cell) requestGeneration(server *server, tokenCount int) {
	state := &server.generation
	check := Check{Server: server.URL, GenerationTokenCount: tokenCount, Timeout: generationTimeout}
	if state.status != capacity.CheckPassed {
		check.Timeout = repeatedGenerationTimeout
	}
	state.isRunning, state.isObsolete, state.startTime, state.tokenCount = true, false, cell.now, check.GenerationTokenCount
	cell.output.Checks = append(cell.output.Checks, check)
}

// needsGeneration reports whether only a prompt of the gateway can show that the requests did not cause the failures
// or refusals of checked. While a server without either is in service, their next attempts show that.
func (cell *Cell) needsGeneration(checked *server) bool {
	// Among several servers, the failures of the others confirm a single one, which may have taken a long timeout.
	isConfirmed := checked.capacity.HasFailedSince(cell.now.Add(-CheckInterval)) ||
		cell.usableSlotCount > checked.limit && checked.capacity.IsSuspect() &&
			cell.now.Sub(checked.failureTime) >= CheckInterval
	// A server that fails only new attempts must finish its replies, but one that breaks them generates too.
	hasFailed := isConfirmed && checked.failureTime.After(checked.generation.startTime) &&
		(!checked.capacity.IsGenerating(cell.now) || checked.capacity.CountProofTokens() > 1)
	isRefusing := checked.capacity.IsRefusing(cell.now) && !checked.capacity.HasHeldSlots() &&
		cell.now.Sub(checked.capacity.GetProgressTime()) >= capacity.MinSilence
	return (hasFailed || isRefusing) && cell.now.Sub(checked.generation.startTime) >= CheckInterval &&
		!slices.ContainsFunc(cell.servers, func(other *server) bool {
			return other.isActive() && other.state == capacity.StateClosed && !other.capacity.IsSuspect() &&
				!other.capacity.IsRefusing(cell.now) && other.generation.status == capacity.CheckPassed
		})
}

func (cell *Cell) recordGeneration(server *server, result *CheckResult) {
	state := &server.generation
	if state.isRunning, state.holdsSlot = false, false; result.Status == capacity.CheckPassed {
		cell.recordProof()
	}
	cell.publishServer(server)
	hasProgressed := server.capacity.GetProgressTime().After(state.startTime)
	if state.isObsolete || result.Status == state.status || result.Status == capacity.CheckUnanswered && hasProgressed {
		return
	}
	state.status, state.cause = result.Status, result.Cause
	state.isPartial = state.status == capacity.CheckFailed && state.tokenCount > 1
	cell.publishServer(server)
	if server.isMonitored() && !server.isCheckRunning {
		cell.requestCheck(server, true)
	}
}
