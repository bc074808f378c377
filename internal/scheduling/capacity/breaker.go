package capacity

import "time"

const (
	// failureThreshold is the number of consecutive failures from which a breaker opens. With one,
	// a low error rate on every server would keep much of the pool out of service.
	failureThreshold = 2
	// maxProofTokenCount bounds the tokens that an attempt needs to refute a failure.
	maxProofTokenCount = 64
)

// State is the state of a circuit breaker.
type State uint8

const (
	// StateClosed is in service.
	StateClosed State = iota
	// StateOpen failed requests that another server then served, or is slow. It waits for its backoff.
	StateOpen
	// StateHalfOpen takes one new attempt at a time, whose outcome closes or opens the breaker.
	StateHalfOpen
	// StateDown fails its health check.
	StateDown
)

// CheckStatus is the result of a health check.
type CheckStatus uint8

const (
	// CheckPassed got status 200.
	CheckPassed CheckStatus = iota
	// CheckFailed got another status, or a refused or closed connection.
	CheckFailed
	// CheckUnreachable got no connection in time.
	CheckUnreachable
	// CheckUnanswered got a connection but no answer in time, as from an engine that is busy with a long prefill.
	CheckUnanswered
)

type breaker struct {
	state            State
	backoff          backoff
	hasProbe, isSlow bool
	// failureCount counts the failures since firstFailureTime, which no attempt has refuted.
	failureCount     int
	firstFailureTime time.Time
	// An attempt refutes the failures if it was granted at or after proofGrantTime,
	// and completes or gets further than they did: beyond proofTokenCount tokens.
	proofGrantTime  time.Time
	proofTokenCount int
}

// GetState returns the state of the server's circuit breaker.
func (server *Server) GetState() State { return server.breaker.state }

// IsSuspect reports whether an attempt has failed and no other has refuted that.
func (server *Server) IsSuspect() bool { return server.breaker.failureCount > 0 }

// HasFailedSince reports whether several attempts have failed unrefuted, the first at or before startTime.
func (server *Server) HasFailedSince(startTime time.Time) bool {
	return server.breaker.failureCount >= failureThreshold && !server.breaker.firstFailureTime.After(startTime)
}

// CountProofTokens returns the number of tokens that gets further than the attempts that have failed.
func (server *Server) CountProofTokens() int {
	if !server.IsSuspect() {
		return 1
	}
	return server.breaker.proofTokenCount + 1
}

// RecordFailure records that attempt failed. The prompt or the leader may be the cause, so a
// server in service keeps its capacity until ConfirmFailure.
func (server *Server) RecordFailure(attempt *Attempt, now time.Time) {
	breaker := &server.breaker
	if server.MayBeQueued(attempt) && !attempt.isProbe {
		server.RecordQueueing(now)
		return
	}
	if breaker.failureCount++; breaker.failureCount == 1 {
		breaker.firstFailureTime, breaker.proofGrantTime, breaker.proofTokenCount = now, time.Time{}, maxProofTokenCount
	}
	breaker.proofTokenCount = min(breaker.proofTokenCount, 2*attempt.tokenCount)
	if !attempt.HasProgressed() || attempt.isProbe {
		// A server may continue its replies and fail every new one, as after a change of its key.
		breaker.proofGrantTime = now
	}
	if attempt.isProbe && breaker.state == StateHalfOpen {
		breaker.open(now)
	}
}

// ConfirmFailure records that a request that failed here at failureTime has since produced a token on another server.
func (server *Server) ConfirmFailure(failureTime, now time.Time) {
	breaker := &server.breaker
	if breaker.state == StateClosed && breaker.failureCount >= failureThreshold && !failureTime.Before(breaker.firstFailureTime) {
		breaker.open(now)
	}
}

// RecordSpeed records whether the server is much slower than the others.
func (server *Server) RecordSpeed(isSlow bool, now time.Time) {
	breaker := &server.breaker
	switch breaker.isSlow = isSlow; {
	case isSlow && (breaker.state == StateClosed || breaker.state == StateHalfOpen && breaker.hasProbe):
		breaker.open(now)
	case !isSlow:
		breaker.closeIfRecovered()
	}
}

// RecordCheck records a health check. A timeout is no evidence against a server that works on attempts.
func (server *Server) RecordCheck(status CheckStatus, now time.Time) {
	switch {
	case status == CheckPassed:
		if server.breaker.state == StateDown {
			server.breaker = breaker{}
		}
	case status != CheckFailed && server.IsGenerating(now):
	case status == CheckUnanswered && server.runningCount > 0 && !server.IsSuspect():
	default:
		server.breaker.state = StateDown
	}
}

// Eject opens a closed breaker on evidence from elsewhere. Any token of a later attempt refutes that.
func (server *Server) Eject(now time.Time) {
	if server.breaker.state == StateClosed {
		server.breaker = breaker{failureCount: 1, firstFailureTime: now, proofGrantTime: now}
		server.breaker.open(now)
	}
}

// ResetBreaker discards all evidence against the server, for a new process at its address.
func (server *Server) ResetBreaker() { server.breaker, server.condition = breaker{}, condition{} }

// EndBackoff lets an open breaker take a probe now.
func (server *Server) EndBackoff() {
	if server.breaker.state == StateOpen {
		server.breaker.state = StateHalfOpen
	}
}

func (breaker *breaker) open(now time.Time) {
	breaker.state = StateOpen
	breaker.backoff.start(now, maxBackoff)
}

func (breaker *breaker) recordProgress(attempt *Attempt, isComplete bool) {
	if !attempt.GrantTime.Before(breaker.proofGrantTime) && (isComplete || attempt.tokenCount > breaker.proofTokenCount) {
		breaker.failureCount = 0
	}
	breaker.closeIfRecovered()
}

func (breaker *breaker) closeIfRecovered() {
	if (breaker.state == StateOpen || breaker.state == StateHalfOpen) && breaker.failureCount == 0 && !breaker.isSlow {
		breaker.state, breaker.backoff = StateClosed, backoff{}
	}
}
