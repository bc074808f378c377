package stall

import (
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"lengthwise/internal/scheduling/latency"
)

var (
	// ErrStalled is wrapped by every error that a Detector passes to Attempt.Abort.
	ErrStalled = errors.New("generation stalled")
	// ErrRelocated is wrapped too if the stall must not count toward the request's attempt limit:
	// either the request has no output and max_wait bounds it, or the server is serving its other streams.
	ErrRelocated = errors.New("the request moves to another server")
	// ErrUnresponsive is wrapped too if the request has no output, its start deadline has passed,
	// and no prefill explains the silence. The executor decides the request's result.
	ErrUnresponsive = errors.New("the pool is unresponsive")
)

// History holds a request's backoff state between attempts. The zero value is that of a new request.
// The Detector accesses it between AddStream and Stream.Close.
type History struct {
	// prefillStallCount counts the consecutive attempts that stalled before their first token.
	prefillStallCount int
	// prefillStallServers lists those attempts' distinct servers.
	prefillStallServers []string
	decodeStallCount    int
	// hasResetFailures overrides Attempt.IsLast.
	hasResetFailures atomic.Bool
}

// countOtherServers returns the number of prefillStallServers other than server.
func (history *History) countOtherServers(server string) int {
	if slices.Contains(history.prefillStallServers, server) {
		return len(history.prefillStallServers) - 1
	}
	return len(history.prefillStallServers)
}

// Evidence is what the cell knows about an attempt's server. The methods must not block.
type Evidence interface {
	// GetServerProgressCount returns a counter that changes when another stream of the server, on any replica, has progressed.
	GetServerProgressCount() uint64
	// IsServerSuspected reports whether the server fails its health checks, or other streams have stalled on it.
	// For a prefill, it excludes streams that stopped when the prefill began.
	IsServerSuspected() bool
	// HasFreeSlot reports whether the server has a slot for a probe.
	HasFreeSlot() bool
	// HasLongPrefill reports whether a prefill, of any replica, explains the server's silence.
	HasLongPrefill() bool
}

// Attempt describes the stream of one attempt. Server and Abort are required.
type Attempt struct {
	Server string
	// PromptTokenCount includes the output of earlier attempts.
	PromptTokenCount int
	// HasOutput is set if an earlier attempt produced output. Otherwise RemainingWait is the time to the start deadline.
	HasOutput     bool
	RemainingWait time.Duration
	// AlternativeCount is the number of the pool's other servers.
	AlternativeCount int
	// MaxAttemptCount is the number of failures that end the request, or 0. IsLast is set if the next one would.
	MaxAttemptCount int
	IsLast          bool
	IsChat          bool
	// IsUnstreamed is set if the server sends nothing before the end of the reply.
	IsUnstreamed bool
	// TokensPerChunk, if above 1, is the number of tokens that the server was asked to send together.
	TokensPerChunk int
	// MayBuffer is set if the engine may generate without sending, as for a tool call or hidden reasoning.
	MayBuffer bool
	// IsAbortCostly is set, together with MayBuffer, if an abort would restart the reply or reset its sampler's state.
	IsAbortCostly bool
	// HasTokenCounter is set if the engine exports a count that grows with every generated token.
	HasTokenCounter bool
	History         *History
	Evidence        Evidence
	// IsReadSuspended reports whether the gateway does not read the stream at present. It must not block.
	IsReadSuspended func() bool
	// Abort is called at most once, under the Detector's mutex.
	Abort func(cause error)
}

// Stream is the Detector's record of one attempt. Its methods are safe for concurrent use.
type Stream struct {
	tokenCount                              atomic.Int64
	isPinned, hasOpeningEvent, isInToolCall atomic.Bool

	// The detector's mutex guards the remaining fields.
	detector           *Detector
	attempt            Attempt
	server             *serverRecord
	observedTokenCount int64
	// wasInToolCall is the value of isInToolCall at the last observed token.
	wasInToolCall bool
	// startTime is a value of Detector.now.
	startTime time.Duration
	// idleDuration is the time since the last token, or since the start.
	idleDuration time.Duration
	// releaseWait is the server's releaseWait at the start.
	releaseWait time.Duration
	// evidenceCount is the last value of Evidence.GetServerProgressCount.
	evidenceCount uint64
	// prefillWaitEnd is the Detector.now until which Evidence.HasLongPrefill defers an abort.
	prefillWaitEnd time.Duration
}

// SetTokenCount sets the number of tokens that this attempt has received. It is one atomic store.
func (stream *Stream) SetTokenCount(tokenCount int) { stream.tokenCount.Store(int64(tokenCount)) }

// RecordOpeningEvent records an event without a token, such as the role. Engines send it once the request has a slot.
func (stream *Stream) RecordOpeningEvent() { stream.hasOpeningEvent.Store(true) }

// RecordToolCall records that the server has begun to send a tool call.
func (stream *Stream) RecordToolCall() { stream.isInToolCall.Store(true) }

// Pin records that, once the request has output, an abort ends it in an error.
func (stream *Stream) Pin() { stream.isPinned.Store(true) }

// Close ends the stream's supervision. Attempt.Abort is not called afterwards.
// isDisconnect is set if the gateway closed the connection before the reply's end.
func (stream *Stream) Close(isDisconnect bool) {
	detector := stream.detector
	detector.mutex.Lock()
	defer detector.mutex.Unlock()
	if _, isSupervised := detector.streams[stream]; !isSupervised {
		return
	}
	if newCount := stream.tokenCount.Load() - stream.observedTokenCount; newCount > 0 {
		stream.server.recordStreamProgress(detector.now)
		detector.observeBuffering(stream)
		if stream.isPrefilling() { // The reply ended within one tick.
			detector.observeStream(stream)
		}
	}
	if isDisconnect && stream.idleDuration < evidenceDelay && !stream.isPrefilling() {
		stream.server.releaseWait = latency.MaxReleaseTime
	}
	detector.removeStream(stream)
}

func (stream *Stream) isPrefilling() bool { return stream.observedTokenCount == 0 }

func (stream *Stream) hasOutput() bool { return stream.attempt.HasOutput || !stream.isPrefilling() }

// countEarlierStalls returns the number of the request's stalls in the stream's present phase.
func (stream *Stream) countEarlierStalls() int {
	if stream.isPrefilling() {
		return stream.attempt.History.prefillStallCount
	}
	return stream.attempt.History.decodeStallCount
}

// isIrreversible reports whether an abort would fail a request that has output, unless canRelocateOutput.
func (stream *Stream) isIrreversible() bool {
	isLast := stream.attempt.IsLast && !stream.attempt.History.hasResetFailures.Load()
	return stream.hasOutput() && (stream.isPinned.Load() || isLast)
}

// canRelocateOutput reports whether an abort moves a request that has output without counting as a failure.
func (stream *Stream) canRelocateOutput() bool {
	return !stream.isPrefilling() && !stream.isPinned.Load() && stream.server.isProgressing()
}

// isTokenDue reports whether a healthy server sends this stream a token at each step.
func (stream *Stream) isTokenDue() bool { return !stream.isPrefilling() && !stream.attempt.MayBuffer }
