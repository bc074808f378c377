package stall

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"
	"time"

	"lengthwise/internal/scheduling/latency"
)

const (
	// minTimeout is the shortest timeout, and the largest margin on the silence that the latency model predicts.
	minTimeout = 2 * time.Second
	// evidenceDelay is the silence from which a stream is examined. It leaves time to obtain evidence within minTimeout.
	evidenceDelay = minTimeout / 4
	// backoffFactor multiplies a timeout for each backoff level. A healthy prefill should be repeated at most once.
	backoffFactor = 10
	// maxLevel is the backoff level with both mayBeSlow and mayBufferOutput, on a server that progresses.
	maxLevel = 3
	// cacheMissPerToken is the prefill time allowed per prompt token, because every sample may have been a prefix cache hit.
	cacheMissPerToken = time.Millisecond
)

// assessment holds what explains a stream's silence at one tick.
type assessment struct {
	// expected is the silence that the latency model predicts, and baseTimeout adds the margin and a cache miss.
	expected, baseTimeout time.Duration
	// moveTime, if positive, is the silence at which a request that the engine may be queueing moves, to start elsewhere in time.
	moveTime time.Duration
	// mayBeSlow and mayBufferOutput each add one backoff level: the model may underestimate
	// this request, and the engine may work on it without sending.
	mayBeSlow, mayBufferOutput bool
	// isSuspected and isProbeOverdue are evidence against the server.
	isSuspected, isProbeOverdue bool
}

// detectStall returns an error if the stream must be aborted. The rule is: a stream stalls when it and its whole server have
// been silent for its timeout. While the server progresses, the stream's own silence has a separate limit.
func (detector *Detector) detectStall(ctx context.Context, stream *Stream) error {
	if stream.attempt.IsUnstreamed {
		return detector.detectUnstreamedStall(ctx, stream)
	}
	if timeout := detector.getFixedTimeout(stream); timeout > 0 {
		if stream.idleDuration <= timeout {
			return nil
		}
		return fmt.Errorf("%w: no token for %s after %d tokens", ErrStalled, stream.idleDuration, stream.observedTokenCount)
	}
	if stream.waitsForLongPrefill() {
		return nil
	}
	assessment := detector.assessSilence(stream)
	timeout := detector.computeTimeout(stream, &assessment)
	if min(stream.idleDuration, stream.server.idleDuration) > timeout ||
		stream.idleDuration > computeStreamLimit(stream, &assessment, timeout) {
		return buildStallError(stream)
	}
	detector.readDueCounter(ctx, stream)
	detector.startDueProbe(ctx, stream, &assessment)
	return nil
}

// waitsForLongPrefill reports whether an abort would fail the request while a prefill explains its server's silence.
// The evidence lasts for one more timeout, so that it survives a failover of the cell.
func (stream *Stream) waitsForLongPrefill() bool {
	now := stream.detector.now
	if evidence := stream.attempt.Evidence; evidence != nil && stream.isIrreversible() && evidence.HasLongPrefill() {
		stream.prefillWaitEnd = now + minTimeout*backoffFactor
	}
	return now < stream.prefillWaitEnd
}

func (detector *Detector) getFixedTimeout(stream *Stream) time.Duration {
	if stream.isPrefilling() {
		return detector.options.FirstTokenTimeout
	}
	return detector.options.StallTimeout
}

func (detector *Detector) assessSilence(stream *Stream) assessment {
	model, attempt := &detector.model, &stream.attempt
	result := assessment{isSuspected: stream.isServerSuspected(), isProbeOverdue: detector.isProbeOverdue(stream)}
	prefill := model.EstimatePrefill(attempt.PromptTokenCount)
	switch {
	case !stream.isPrefilling(): // Another request's prefill can suspend decoding.
		chunkInterval := model.EstimateTokenInterval(nil).Upper * time.Duration(max(1, attempt.TokensPerChunk))
		result.expected = chunkInterval + model.EstimateTypicalPrefill().Mean
		result.baseTimeout = addMargin(result.expected)
	case result.isSuspected:
		result.expected, result.baseTimeout = prefill.Mean, addMargin(prefill.Mean)
	default:
		result.expected, result.baseTimeout = prefill.Upper, stream.computePrefillTimeout(prefill.Upper)
	}

	// Probes tell how fast a server answers probes. Clients' prompts may take longer for other reasons than their size.
	isModelUntested := !detector.hasClientSample && !result.isProbeOverdue && !stream.server.isProgressing()
	result.mayBeSlow = stream.hasStalledBefore() || stream.isPrefilling() && (!model.HasPrefillSample() || isModelUntested) ||
		!stream.isPrefilling() && attempt.TokensPerChunk > 1 && !detector.hasClientTokenSample
	// A buffered call stops neither other streams, nor a probe, nor the token counter.
	result.mayBufferOutput = (attempt.MayBuffer || stream.isPrefilling() && stream.hasSlot()) &&
		!stream.server.hasStalledStream && !result.isProbeOverdue && !stream.isCounterStopped(result.expected)

	// The mean decides whether a prefill explains the silence, because other requests' waits in an engine's queue raise the bound.
	usualTimeout := applyBackoff(stream.computePrefillTimeout(prefill.Mean), countTrue(result.mayBeSlow), result.mayBeSlow)
	if !stream.hasOutput() && !stream.hasSlot() && attempt.AlternativeCount > 0 && attempt.RemainingWait > usualTimeout {
		result.moveTime = max(usualTimeout, attempt.RemainingWait-minTimeout) // RemainingWait omits the time of a leader change.
	}
	return result
}

func (stream *Stream) computePrefillTimeout(expected time.Duration) time.Duration {
	return max(addMargin(expected), time.Duration(stream.attempt.PromptTokenCount)*cacheMissPerToken, stream.releaseWait+expected)
}

// computeTimeout returns the longest silence of the server that the stream tolerates.
func (detector *Detector) computeTimeout(stream *Stream, assessment *assessment) time.Duration {
	abortFailsRequest := stream.abortFailsRequest()
	level := countTrue(assessment.mayBeSlow || abortFailsRequest, assessment.mayBufferOutput || abortFailsRequest) -
		countTrue(assessment.isSuspected)
	timeout := applyBackoff(assessment.baseTimeout, max(0, level), assessment.mayBeSlow || abortFailsRequest)
	if abortFailsRequest || stream.isStartingOnOnlyServer() || !detector.model.HasPrefillSample() {
		// A wrong abort fails the request, or the engine's speed is unknown. Allow for an engine on a CPU.
		timeout = max(timeout, time.Duration(stream.server.largestPromptTokenCount)*latency.MaxPrefillPerToken)
	}
	if stream.isStartingOnOnlyServer() {
		timeout = max(timeout, stream.attempt.RemainingWait)
	}
	return timeout
}

// computeStreamLimit returns the longest silence of the stream while its server progresses.
func computeStreamLimit(stream *Stream, assessment *assessment, timeout time.Duration) time.Duration {
	attempt := &stream.attempt
	explained := applyBackoff(assessment.baseTimeout, countTrue(assessment.mayBeSlow), assessment.mayBeSlow)
	limit := max(timeout, applyBackoff(assessment.baseTimeout, 1+countTrue(assessment.mayBeSlow, attempt.MayBuffer), false),
		stream.computeSlowLimit(assessment))
	switch {
	case stream.isIrreversible() && !stream.canRelocateOutput() || stream.isStartingOnOnlyServer():
		return max(timeout, applyBackoff(assessment.baseTimeout, maxLevel, true))
	case stream.isTokenDue() && attempt.AlternativeCount > 0: // The engine has suspended it, and another server can continue it now.
		return explained
	case !stream.hasOutput() && !stream.hasSlot() && assessment.isProbeOverdue: // It queues although the cell counts a free slot.
		limit = explained
	case stream.shouldMoveEarly() && !assessment.mayBeSlow: // The last minTimeout is left for the move.
		limit = applyBackoff(assessment.baseTimeout, 1, false) - minTimeout
	}
	return min(limit, cmp.Or(assessment.moveTime, limit))
}

// computeSlowLimit returns the allowance for an engine that is backoffFactor times slower than predicted. Before a first
// move, it omits a prefill's extrapolation, which has already multiplied the fixed cost of the smaller prompts.
func (stream *Stream) computeSlowLimit(assessment *assessment) time.Duration {
	timeout := assessment.baseTimeout
	isFirstMove := stream.countEarlierStalls() == 0 && stream.attempt.AlternativeCount > 0 && stream.attempt.MaxAttemptCount != 1
	if stream.isPrefilling() && !assessment.mayBeSlow && isFirstMove {
		measured := stream.detector.model.EstimateMeasuredPrefill(stream.attempt.PromptTokenCount)
		timeout = min(timeout, stream.computePrefillTimeout(measured))
	}
	return timeout * backoffFactor
}

// shouldMoveEarly reports whether a stream that may be buffered moves before the limit for buffered output. On a
// server that serves other streams, nothing tells a buffered call from a hang. The request therefore moves early once,
// which costs a buffered call that much repeated work. A pool that is known to buffer arguments is spared that.
func (stream *Stream) shouldMoveEarly() bool {
	attempt, detector, progressTime := &stream.attempt, stream.detector, stream.server.streamProgressTime
	servesOthers := progressTime > 0 && detector.now-progressTime < minTimeout
	isUsualPause := stream.wasInToolCall && detector.buffersArguments
	return attempt.MayBuffer && !attempt.IsAbortCostly && servesOthers && stream.countEarlierStalls() == 0 &&
		!isUsualPause
}

func addMargin(expected time.Duration) time.Duration {
	return max(minTimeout, expected+min(expected, minTimeout))
}

// applyBackoff multiplies the minTimeout within baseTimeout by backoffFactor per level. The rest is prefill
// time. Hidden output does not lengthen that, and a slow engine does so once.
func applyBackoff(baseTimeout time.Duration, level int, mayBeSlow bool) time.Duration {
	timeout := baseTimeout - minTimeout + minTimeout*time.Duration(math.Pow(backoffFactor, float64(level)))
	if mayBeSlow && level > 0 {
		return max(timeout, baseTimeout*backoffFactor)
	}
	return timeout
}

func countTrue(conditions ...bool) (count int) {
	for _, condition := range conditions {
		if condition {
			count++
		}
	}
	return count
}

// hasStalledBefore reports whether earlier stalls point to the request. One stall is usually a hung
// server, and only another server's silence before the first token suggests a slow prompt.
func (stream *Stream) hasStalledBefore() bool {
	history := stream.attempt.History
	return stream.countEarlierStalls() > 1 || stream.isPrefilling() && history.countOtherServers(stream.attempt.Server) > 0
}

// abortFailsRequest reports whether an abort would fail a request on which the engine may be working.
func (stream *Stream) abortFailsRequest() bool {
	return stream.isIrreversible() || stream.isStartingOnOnlyServer() && (stream.attempt.MayBuffer || stream.hasSlot())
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
// MaxAttemptCount of them. A request that is placed on the same hung server again and again gets the timeout for both reasons in total.
func (stream *Stream) isPoolUnresponsive() bool {
	attempt := &stream.attempt
	overdueDuration := stream.idleDuration - attempt.RemainingWait
	serverLimit := min(attempt.AlternativeCount+1, cmp.Or(attempt.MaxAttemptCount, math.MaxInt))
	isRepeated := slices.Contains(attempt.History.prefillStallServers, attempt.Server)
	return isRepeated && overdueDuration >= minTimeout*backoffFactor*backoffFactor ||
		overdueDuration >= 0 && attempt.History.countOtherServers(attempt.Server)+1 >= serverLimit
}

func buildStallError(stream *Stream) error {
	err := fmt.Errorf("%w: no token for %s after %d tokens", ErrStalled, stream.idleDuration, stream.observedTokenCount)
	switch {
	case stream.hasOutput():
		if stream.canRelocateOutput() {
			return fmt.Errorf("%w, so %w", err, ErrRelocated)
		}
		return err
	case stream.isPoolUnresponsive():
		return fmt.Errorf("%w, so %w", err, ErrUnresponsive)
	default:
		return fmt.Errorf("%w, so %w", err, ErrRelocated)
	}
}
