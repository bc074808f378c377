// Package stall aborts generations whose server has hung. Silence alone is no failure: a healthy engine sends nothing
// while it prefills, buffers a tool call or has suspended a request. timeout.go holds the rule that tells the two apart,
// and probe.go and counter.go ask a server for evidence.
//
// One periodic scan reads each stream's token counter, so a token costs one atomic store and no timer reset.
package stall

import (
	"context"
	"slices"
	"sync"
	"time"

	"lengthwise/internal/base/timing"
	"lengthwise/internal/scheduling/latency"
)

// tickInterval is the resolution of all durations. The Detector counts ticks instead of
// reading the clock, so a pause of this process counts as one tick against each stream.
const tickInterval = 100 * time.Millisecond

// gapSampleWindow is the approximate number of gaps between tokens that Detector.recentGap covers.
const gapSampleWindow = 16

// Options configures a Detector.
type Options struct {
	// FirstTokenTimeout and StallTimeout, if positive, replace the rule before and after a stream's first token.
	FirstTokenTimeout, StallTimeout time.Duration
	// CheckHealth returns nil if this replica reaches server. It is required if any Attempt has Evidence.
	CheckHealth func(ctx context.Context, server string) error
	// GenerateToken is the probe. It returns nil once server has generated one token for a small prompt, and is required likewise.
	GenerateToken func(ctx context.Context, server string, isChat bool) error
	// FetchTokenCount returns the number of tokens that server has generated. It is required if any Attempt has HasTokenCounter.
	FetchTokenCount func(ctx context.Context, server string) (count int64, isKnown bool)
}

// Status is a snapshot of a Detector's counters.
type Status struct {
	StreamCount int
	StallCount  uint64
	// TokenInterval is the observed mean time per token, or 0 before the first observation.
	TokenInterval time.Duration
}

// Detector supervises the streams that one replica reads from one pool. It is safe for concurrent use.
type Detector struct {
	options Options
	checks  sync.WaitGroup

	mutex sync.Mutex
	// now is tickInterval times the number of ticks.
	now   time.Duration
	model latency.Model
	// hasClientSample is set once the model has a prefill that was no probe's.
	hasClientSample bool
	// hasClientTokenSample is the same for a token interval.
	hasClientTokenSample bool
	// buffersArguments is set once a stream has resumed after a long silence inside a tool call.
	buffersArguments bool
	streams          map[*Stream]struct{}
	servers          map[string]*serverRecord
	stallCount       uint64
	// recentGap is a moving average of the time between two chunks of a stream.
	recentGap time.Duration
}

// serverRecord holds the evidence about a server. It exists while the server has a stream or a releaseWait.
type serverRecord struct {
	streamCount int
	// idleDuration is the time since any of the server's streams progressed, or since the record's creation.
	idleDuration time.Duration
	// streamProgressTime is the Detector.now of a stream's last token. Unlike idleDuration, it ignores the counter.
	streamProgressTime time.Duration
	// hasStalledStream is set if, within idleDuration, a stream whose token was due has been aborted.
	hasStalledStream bool
	// largestPromptTokenCount is the size of the largest prompt that the server is prefilling.
	largestPromptTokenCount int
	// releaseWait is the time for which a new request may still queue in the engine, behind the slot of a disconnected stream.
	releaseWait    time.Duration
	isCheckRunning bool
	probe          serverProbe
	counter        tokenCounter
}

func (server *serverRecord) recordStreamProgress(now time.Duration) {
	server.idleDuration, server.hasStalledStream, server.streamProgressTime = 0, false, now
}

// NewDetector returns a Detector. It detects nothing until Run is called.
func NewDetector(options Options) *Detector {
	return &Detector{options: options, streams: map[*Stream]struct{}{}, servers: map[string]*serverRecord{}}
}

// Run supervises the streams until ctx ends.
func (detector *Detector) Run(ctx context.Context) {
	timing.RunPeriodically(ctx, tickInterval, func() { detector.checkStreams(ctx) })
	detector.checks.Wait()
}

// AddStream starts to supervise an attempt, just before its request is sent. The caller must close the Stream.
func (detector *Detector) AddStream(attempt Attempt) *Stream {
	if attempt.History == nil {
		attempt.History = new(History)
	}
	stream := &Stream{detector: detector, attempt: attempt}
	if attempt.Evidence != nil { // The count may include an earlier attempt's server.
		stream.evidenceCount = attempt.Evidence.GetServerProgressCount()
	}
	detector.mutex.Lock()
	defer detector.mutex.Unlock()
	if stream.server = detector.servers[attempt.Server]; stream.server == nil {
		stream.server = new(serverRecord)
		detector.servers[attempt.Server] = stream.server
	}
	stream.server.streamCount++
	stream.startTime, stream.releaseWait = detector.now, stream.server.releaseWait
	detector.streams[stream] = struct{}{}
	return stream
}

func (detector *Detector) removeStream(stream *Stream) {
	delete(detector.streams, stream)
	stream.server.streamCount--
}

// checkStreams advances the Detector by one tick.
func (detector *Detector) checkStreams(ctx context.Context) {
	detector.mutex.Lock()
	defer detector.mutex.Unlock()
	detector.now += tickInterval
	for name, server := range detector.servers {
		if server.streamCount == 0 && server.probe.cancel != nil {
			server.probe.cancel()
		}
		if server.releaseWait = max(0, server.releaseWait-tickInterval); server.releaseWait == 0 && server.streamCount == 0 {
			delete(detector.servers, name)
		}
		server.idleDuration += tickInterval
		server.largestPromptTokenCount = 0
	}
	var silentStreams []*Stream
	for stream := range detector.streams {
		detector.observeStream(stream)
		if stream.isPrefilling() {
			stream.server.largestPromptTokenCount = max(stream.server.largestPromptTokenCount, stream.attempt.PromptTokenCount)
		}
		if stream.idleDuration >= evidenceDelay || stream.idleDuration > 0 && detector.getFixedTimeout(stream) > 0 {
			silentStreams = append(silentStreams, stream)
		}
	}
	for _, stream := range silentStreams {
		detector.confirmRemoteProgress(ctx, stream)
		if err := detector.detectStall(ctx, stream); err != nil {
			detector.abortStream(stream, err)
		}
	}
}

// observeStream advances the stream by one tick, and adds its progress to the model.
func (detector *Detector) observeStream(stream *Stream) {
	attempt := &stream.attempt
	stream.idleDuration += tickInterval
	newCount := stream.tokenCount.Load() - stream.observedTokenCount
	switch {
	case newCount <= 0:
		if attempt.IsReadSuspended != nil && attempt.IsReadSuspended() {
			stream.idleDuration = 0
		}
		return
	case attempt.IsUnstreamed, attempt.MayBuffer && stream.idleDuration > minTimeout:
		// Buffered generation is neither prefill nor one token interval.
	case stream.isPrefilling():
		detector.model.AddPrefillSample(nil, attempt.PromptTokenCount, stream.idleDuration, int(newCount))
		detector.hasClientSample = true
	default:
		detector.model.AddTokenSample(nil, stream.idleDuration, int(newCount))
		detector.hasClientTokenSample = true
		detector.recentGap += (stream.idleDuration - detector.recentGap) / gapSampleWindow
	}
	stream.observedTokenCount += newCount
	if stream.observedTokenCount == newCount {
		attempt.History.prefillStallCount, attempt.History.prefillStallServers = 0, nil
	}
	detector.observeBuffering(stream)
	stream.idleDuration = 0
	stream.server.recordStreamProgress(detector.now)
}

// observeBuffering must be called when a token ends the stream's silence.
func (detector *Detector) observeBuffering(stream *Stream) {
	detector.buffersArguments = detector.buffersArguments || stream.wasInToolCall && stream.idleDuration > minTimeout
	stream.wasInToolCall = stream.isInToolCall.Load()
}

// confirmRemoteProgress counts the progress of other replicas' streams once a health check shows that this replica reaches the server.
func (detector *Detector) confirmRemoteProgress(ctx context.Context, stream *Stream) {
	server, evidence := stream.server, stream.attempt.Evidence
	// A silence that is usual in the pool, as between large chunks, needs no evidence.
	if evidence == nil || server.idleDuration < evidenceDelay+min(detector.recentGap, minTimeout/2) || server.isCheckRunning {
		return
	}
	count := evidence.GetServerProgressCount()
	if count == stream.evidenceCount {
		return
	}
	stream.evidenceCount, server.isCheckRunning = count, true
	detector.checks.Go(func() {
		ctx, cancel := context.WithTimeout(ctx, minTimeout)
		defer cancel()
		err := detector.options.CheckHealth(ctx, stream.attempt.Server)
		detector.mutex.Lock()
		defer detector.mutex.Unlock()
		if server.isCheckRunning = false; err == nil {
			server.recordStreamProgress(detector.now)
		}
	})
}

func (detector *Detector) abortStream(stream *Stream, cause error) {
	if history := stream.attempt.History; stream.isPrefilling() {
		history.prefillStallCount++
		if !slices.Contains(history.prefillStallServers, stream.attempt.Server) {
			history.prefillStallServers = append(history.prefillStallServers, stream.attempt.Server)
		}
	} else {
		history.decodeStallCount++
	}
	if stream.isTokenDue() && !stream.server.isProgressing() {
		stream.server.hasStalledStream = true
	}
	detector.stallCount++
	detector.removeStream(stream)
	stream.attempt.Abort(cause)
}

// AddFirstPrefillSample adds a measurement of another process, unless it is 0 or the model has a sample.
func (detector *Detector) AddFirstPrefillSample(promptTokenCount int, elapsed time.Duration) {
	if elapsed <= 0 {
		return
	}
	detector.mutex.Lock()
	defer detector.mutex.Unlock()
	if !detector.model.HasPrefillSample() {
		detector.model.AddPrefillSample(nil, promptTokenCount, elapsed, 1)
	}
}

// GetStatus returns a snapshot of the Detector's counters.
func (detector *Detector) GetStatus() Status {
	detector.mutex.Lock()
	defer detector.mutex.Unlock()
	status := Status{StreamCount: len(detector.streams), StallCount: detector.stallCount}
	if detector.model.HasTokenSample() {
		status.TokenInterval = detector.model.EstimateTokenInterval(nil).Mean
	}
	return status
}
