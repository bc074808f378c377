package stall

import (
	"cmp"
	"fmt"
	"math"
	"time"
)

const (
	// minTimeout is the shortest timeout, and the largest margin on the silence that the latency model predicts.
	minTimeout = 2 * time.Second
	// backoffFactor multiplies a timeout per backoff level. A healthy prefill should be repeated at most once.
	backoffFactor = 10
	// cacheMissPerToken is the prefill time allowed per prompt token, because every sample may have been a prefix cache hit.
	cacheMissPerToken = time.Millisecond

	// maxLevel is the highest backoff level while the server is silent. maxTimeout, one level higher, bounds every timeout.
	maxLevel   = 2
	maxTimeout = minTimeout * backoffFactor * backoffFactor * backoffFactor
	// evidenceDelay is the silence from which a stream is examined. It leaves time to obtain evidence within minTimeout.
	evidenceDelay = minTimeout / 4
)

// detectStall returns an error if the stream must be aborted. The rule is: a stream stalls when it and its whole server have
// been silent for the timeout of its backoff level. While the server progresses, the stream's own silence has a separate limit.
func (detector *Detector) detectStall(stream *Stream) error {
	if timeout := detector.getFixedTimeout(stream); timeout > 0 {
		if stream.idleDuration <= timeout {
			return nil
		}
		return fmt.Errorf("%w: no token for %s after %d tokens", ErrStalled, stream.idleDuration, stream.observedTokenCount)
	}
	timeout := detector.computeTimeout(stream)
	if min(stream.idleDuration, stream.server.idleDuration) <= timeout && stream.idleDuration <= computeStreamLimit(stream, timeout) {
		return nil
	}
	return buildStallError(stream)
}

func (detector *Detector) getFixedTimeout(stream *Stream) time.Duration {
	if stream.isPrefilling() {
		return cmp.Or(detector.options.FirstTokenTimeout, stream.attempt.FirstTokenTimeout)
	}
	return detector.options.StallTimeout
}

// computeTimeout returns the longest silence of the server that the stream tolerates.
func (detector *Detector) computeTimeout(stream *Stream) time.Duration {
	model, attempt := &detector.model, &stream.attempt
	isSuspected := stream.isServerSuspected()
	level := stream.computeLevel(isSuspected)
	var expected, floor time.Duration
	switch prefill := model.EstimatePrefill(attempt.PromptTokenCount); {
	case !stream.isPrefilling(): // Another request's prefill can suspend decoding.
		expected = model.EstimateTokenInterval(nil).Upper + model.EstimateTypicalPrefill().Mean
	case isSuspected:
		expected = prefill.Mean
	default:
		expected = prefill.Upper
		floor = max(time.Duration(attempt.PromptTokenCount)*cacheMissPerToken, stream.releaseWait+prefill.Upper)
	}
	timeout := applyBackoff(max(minTimeout, expected+min(expected, minTimeout), floor), level)
	if stream.isIrreversible() || stream.isStartingOnOnlyServer() || !model.HasPrefillSample() {
		// A wrong abort fails the request, or the engine's speed is unknown. Allow for an engine on a CPU.
		timeout = max(timeout, applyBackoff(time.Duration(stream.server.largestPromptTokenCount)*cacheMissPerToken, 1))
	}
	if stream.isStartingOnOnlyServer() {
		timeout = max(timeout, attempt.RemainingWait)
	}
	return timeout
}

// computeLevel returns the backoff level, from 0 to maxLevel.
func (stream *Stream) computeLevel(isSuspected bool) int {
	attempt := &stream.attempt
	// One earlier stall is usually a hung server. Only another server's silence before the first token suggests a slow prompt.
	level := max(0, attempt.History.decodeStallCount-1)
	if stream.isPrefilling() {
		level = max(attempt.History.prefillStallCount-1, attempt.History.countOtherServers(attempt.Server))
	}
	if !stream.hasOutput() { // The start deadline is near or past, and the next server may be healthy.
		level = min(level, 1)
	}
	if attempt.MayBuffer && !stream.server.hasStalledStream { // A buffered call does not silence other streams.
		level++
	}
	if stream.isIrreversible() || attempt.MayBuffer && stream.isStartingOnOnlyServer() {
		level = maxLevel
	}
	if level = min(level, maxLevel); isSuspected {
		level = max(0, level-1)
	}
	return level
}

// computeStreamLimit returns the longest silence of the stream while its server progresses.
func computeStreamLimit(stream *Stream, timeout time.Duration) time.Duration {
	switch {
	case stream.isIrreversible() || stream.isStartingOnOnlyServer():
		return maxTimeout
	case stream.isTokenDue() && stream.attempt.AlternativeCount > 0: // The engine has suspended it, and another server can continue it now.
		return timeout
	}
	limit := applyBackoff(timeout, 1)
	// The engine may be queueing it. If no prefill explains the silence, it moves in time to start elsewhere.
	if latestMove := stream.attempt.RemainingWait - evidenceDelay; !stream.hasOutput() && latestMove >= timeout {
		return min(limit, latestMove)
	}
	return limit
}

func applyBackoff(timeout time.Duration, level int) time.Duration {
	return time.Duration(min(float64(timeout)*math.Pow(backoffFactor, float64(level)), float64(maxTimeout)))
}

// isStartingOnOnlyServer reports whether a retry could only repeat the prefill on the same server.
func (stream *Stream) isStartingOnOnlyServer() bool {
	return !stream.hasOutput() && stream.attempt.AlternativeCount == 0
}

// isServerSuspected reports whether there is evidence of a hang other than this stream's silence. Stalled streams are
// no such evidence against a prefill that began when they stopped, since some engines suspend decoding during a prefill.
func (stream *Stream) isServerSuspected() bool {
	server, evidence := stream.server, stream.attempt.Evidence
	switch {
	case server.isProgressing():
		return false
	case server.hasStalledStream:
		return !stream.isPrefilling() || server.idleDuration >= stream.idleDuration+evidenceDelay
	default:
		return evidence != nil && evidence.IsServerSuspected()
	}
}

func (server *serverRecord) isProgressing() bool {
	return server.idleDuration < minTimeout-evidenceDelay
}

// isPoolUnresponsive reports whether a request without output is past its start deadline, and has stalled on every server or on
// one per backoff level. A request that is placed on the same hung server again and again gets the timeout of maxLevel in total.
func (stream *Stream) isPoolUnresponsive() bool {
	attempt := &stream.attempt
	overdueDuration := stream.idleDuration - attempt.RemainingWait
	return overdueDuration >= applyBackoff(minTimeout, maxLevel) ||
		overdueDuration >= 0 && attempt.History.countOtherServers(attempt.Server) >= min(attempt.AlternativeCount, maxLevel)
}

func buildStallError(stream *Stream) error {
	err := fmt.Errorf("%w: no token for %s after %d tokens", ErrStalled, stream.idleDuration, stream.observedTokenCount)
	switch {
	case stream.hasOutput():
		if !stream.isPrefilling() && !stream.isIrreversible() && stream.server.isProgressing() {
			return fmt.Errorf("%w, so %w", err, ErrRelocated)
		}
		return err
	case stream.isPoolUnresponsive():
		return fmt.Errorf("%w, so %w", err, ErrUnresponsive)
	default:
		return fmt.Errorf("%w, so %w", err, ErrRelocated)
	}
}
