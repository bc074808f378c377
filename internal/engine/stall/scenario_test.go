package stall

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

const (
	second        = time.Second
	forever       = 24 * time.Hour
	fastPrefill   = 100 * time.Millisecond
	tokenInterval = 25 * time.Millisecond
)

// timeline describes what a server sends for one stream: nothing during prefill, tokens during decode,
// nothing during gap, and tokens for one more second.
type timeline struct{ start, prefill, decode, gap time.Duration }

func (timeline timeline) countTokens(now time.Duration) int {
	decoding := now - timeline.start - cmp.Or(timeline.prefill, fastPrefill)
	if decoding < 0 {
		return 0
	}
	return 1 + int((min(decoding, timeline.decode)+max(0, decoding-timeline.decode-timeline.gap))/tokenInterval)
}

func (timeline timeline) isComplete(now time.Duration) bool {
	return now >= timeline.start+cmp.Or(timeline.prefill, fastPrefill)+timeline.decode+timeline.gap+second
}

// neighbor is another stream of the first attempt's server.
type neighbor struct {
	timeline
	promptTokenCount int
	mayBuffer        bool
	isInToolCall     bool
	// disconnectTime, if positive, is when the gateway closes the stream.
	disconnectTime time.Duration
}

// scenario follows one request through its attempts.
type scenario struct {
	name    string
	options Options
	// samplePrefill is the duration of the 64 earlier prefills, which had the request's size. The default is fastPrefill.
	samplePrefill time.Duration
	// sampleTokenCount, if positive, is their size instead.
	sampleTokenCount int
	// outlierPrefill, if positive, is the duration of one more.
	outlierPrefill time.Duration
	// sampleInterval, if positive, is the token interval of earlier replies.
	sampleInterval time.Duration
	// maxWait is the time from the first attempt's start to the start deadline. The default is 10 s.
	maxWait      time.Duration
	isCold       bool
	attempt      Attempt
	isOnlyServer bool
	isPinned     bool
	// attempts has each attempt's timeline. Later attempts are healthy. Each runs on a new server, unless isOnlyServer or keepsServer.
	keepsServer bool
	attempts    []timeline
	neighbors   []neighbor
	// The cell reports other replicas' progress until remoteProgressEnd, or a suspected server from the start.
	remoteProgressEnd time.Duration
	isSuspected       bool
	isUnreachable     bool
	suspensionEnd     time.Duration
	// hasOnlyProbeSamples tells that the earlier prefills were the continuation probe's.
	hasOnlyProbeSamples bool
	// The cell reports a free slot until freeSlotEnd. The server answers probes that are sent before probeAnswerEnd.
	freeSlotEnd, probeAnswerEnd time.Duration
	// The server's token counter grows until counterEnd, and with each answered probe.
	counterEnd                       time.Duration
	rejectsProbes, sendsOpeningEvent bool
	// isInToolCall tells that the request's tokens belong to a tool call.
	isInToolCall bool
	probeCount   int
	expected     string
}

// scenarioRun holds the clock and the streams of one scenario. It implements Evidence.
type scenarioRun struct {
	scenario
	detector        *Detector
	now             time.Duration
	neighborStreams []*Stream
	sentProbeCount  atomic.Int64
}

func (run *scenarioRun) GetServerProgressCount() uint64 {
	return uint64(min(run.now, run.remoteProgressEnd) / second)
}

func (run *scenarioRun) IsServerSuspected() bool { return run.isSuspected }

func (run *scenarioRun) HasLongPrefill() bool { return false }

func (run *scenarioRun) HasFreeSlot() bool { return run.now < run.freeSlotEnd }

func (run *scenarioRun) generateToken(ctx context.Context, _ string, _ bool) error {
	if run.sentProbeCount.Add(1); run.rejectsProbes {
		return errors.New("status 429")
	}
	if run.now >= run.probeAnswerEnd {
		<-ctx.Done()
	}
	return ctx.Err()
}

func (run *scenarioRun) advanceTick(ctx context.Context, stream *Stream, timeline timeline) {
	for index, neighbor := range run.neighbors {
		if run.now == neighbor.start {
			run.neighborStreams[index] = run.detector.AddStream(Attempt{
				Server: "server0", PromptTokenCount: neighbor.promptTokenCount, MayBuffer: neighbor.mayBuffer,
				AlternativeCount: 1, Abort: func(error) {},
			})
			if neighbor.isInToolCall {
				run.neighborStreams[index].RecordToolCall()
			}
		}
	}
	run.now += tickInterval
	for index, neighbor := range run.neighbors {
		if other := run.neighborStreams[index]; other != nil {
			other.SetTokenCount(neighbor.countTokens(run.now))
			if neighbor.isComplete(run.now) || run.now == neighbor.disconnectTime {
				other.Close(run.now == neighbor.disconnectTime)
			}
		}
	}
	if stream != nil && run.now > run.suspensionEnd {
		stream.SetTokenCount(timeline.countTokens(run.now))
	}
	run.detector.checkStreams(ctx)
	synctest.Wait()
}

// runAttempt returns the attempt's abort cause, or nil if it completes.
func (run *scenarioRun) runAttempt(ctx context.Context, attempt *Attempt, timeline timeline) (cause error) {
	attempt.Abort = func(err error) { cause = err }
	stream := run.detector.AddStream(*attempt)
	defer stream.Close(false)
	if run.isPinned {
		stream.Pin()
	}
	if run.isInToolCall {
		stream.RecordToolCall()
	}
	if run.sendsOpeningEvent {
		stream.RecordOpeningEvent()
	}
	for cause == nil && (!timeline.isComplete(run.now) || run.now <= run.suspensionEnd) {
		run.advanceTick(ctx, stream, timeline)
	}
	attempt.HasOutput = stream.hasOutput()
	return cause
}

// listOutcomes returns each attempt's outcome and duration.
func (run *scenarioRun) listOutcomes(ctx context.Context) (outcomes []string) {
	for run.now < run.attempts[0].start {
		run.advanceTick(ctx, nil, timeline{})
	}
	attempt, deadline := run.attempt, run.now+cmp.Or(run.maxWait, 10*second)
	attempt.Server, attempt.History, attempt.Evidence = "server0", new(History), run
	if !run.isOnlyServer {
		attempt.AlternativeCount = max(1, attempt.AlternativeCount)
	}
	attempt.IsReadSuspended = func() bool { return run.now <= run.suspensionEnd }
	for index := 0; ; index++ {
		var timeline timeline
		if index < len(run.attempts) {
			timeline = run.attempts[index]
		}
		timeline.start, attempt.RemainingWait = run.now, deadline-run.now
		cause := run.runAttempt(ctx, &attempt, timeline)
		switch elapsed := run.now - timeline.start; {
		case cause == nil:
			return append(outcomes, "completed")
		case errors.Is(cause, ErrUnresponsive):
			return append(outcomes, fmt.Sprint("unresponsive ", elapsed))
		case errors.Is(cause, ErrRelocated):
			outcomes = append(outcomes, fmt.Sprint("relocated ", elapsed))
		case attempt.HasOutput && (run.isPinned || attempt.IsLast):
			return append(outcomes, fmt.Sprint("lost ", elapsed))
		default:
			outcomes = append(outcomes, fmt.Sprint("failed ", elapsed))
		}
		if !run.isOnlyServer && !run.keepsServer {
			attempt.Server, attempt.Evidence = fmt.Sprint("server", index+1), nil
		}
	}
}

func (scenario scenario) newRun() *scenarioRun {
	run := &scenarioRun{scenario: scenario, neighborStreams: make([]*Stream, len(scenario.neighbors))}
	run.options.GenerateToken = run.generateToken
	run.options.FetchTokenCount = func(context.Context, string) (int64, bool) {
		return int64(min(run.now, run.counterEnd)/cmp.Or(run.sampleInterval, tokenInterval)) + run.sentProbeCount.Load(), run.counterEnd > 0
	}
	run.options.CheckHealth = func(context.Context, string) error {
		if scenario.isUnreachable {
			return context.DeadlineExceeded
		}
		return nil
	}
	run.detector = NewDetector(run.options)
	run.detector.hasClientSample = !scenario.isCold && !scenario.hasOnlyProbeSamples
	for index := 0; index < 64 && !scenario.isCold; index++ {
		sampleTokenCount := cmp.Or(scenario.sampleTokenCount, scenario.attempt.PromptTokenCount)
		run.detector.model.AddPrefillSample(nil, sampleTokenCount, cmp.Or(scenario.samplePrefill, fastPrefill), 1)
		if scenario.sampleInterval > 0 {
			run.detector.model.AddTokenSample(nil, scenario.sampleInterval, 1)
		}
	}
	if scenario.outlierPrefill > 0 {
		run.detector.model.AddPrefillSample(nil, scenario.attempt.PromptTokenCount, scenario.outlierPrefill, 1)
	}
	return run
}

func (scenario scenario) run(t *testing.T) {
	run := scenario.newRun()
	if actual := strings.Join(run.listOutcomes(t.Context()), ", "); actual != scenario.expected {
		t.Errorf("attempts: expected %q, actual %q", scenario.expected, actual)
	}
	if actual := int(run.sentProbeCount.Load()); actual != scenario.probeCount {
		t.Errorf("probes: expected %d, actual %d", scenario.probeCount, actual)
	}
}

func runScenarios(t *testing.T, scenarios []scenario) {
	for _, scenario := range scenarios {
		t.Run(scenario.name, func(t *testing.T) { synctest.Test(t, scenario.run) })
	}
}
