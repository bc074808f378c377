package engine

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidwall/gjson"

	"lengthwise/internal/engine/stall"
	"lengthwise/internal/openai"
	"lengthwise/internal/request"
)

const (
	probePrompt     = "Repeat this sentence exactly: The quick brown fox jumps over the lazy dog and runs far into the green forest."
	probeTokenCount = 6

	minProbeRetryDelay = 250 * time.Millisecond
	maxProbeRetryDelay = 30 * time.Second
	// initialProbeWait is the first token timeout of the first probe, so that one hung server of several delays readiness little.
	initialProbeWait = 2 * time.Second
	// maxProbeWait is that timeout for the following probes, during which the pool still takes no request.
	maxProbeWait = 10 * time.Second
	// After maxProbeFailureCount failures, the engine counts as not answering the probe until reprobeInterval has passed.
	maxProbeFailureCount = 2
	reprobeInterval      = 5 * time.Minute
	// maxBusyProbeCount is the number of probes that full servers refuse before the pool takes requests anyway.
	maxBusyProbeCount = 5
	// maxContinuationErrorCount is the number of probes whose continuation alone
	// gets a server error after which the engine counts as rejecting continuations.
	maxContinuationErrorCount = 3
)

// prober determines whether the pool's engine continues a reply. It generates
// a few tokens, asks for a continuation of the first half, and compares the two.
type prober struct {
	pool *Pool
	// mode is ContinuationAuto until a probe concludes.
	mode                   atomic.Pointer[string]
	continuationErrorCount atomic.Int64
	serversChanged         chan struct{}

	// pending ends with the verdict, at verdictTime.
	pending       context.Context
	cancelPending context.CancelFunc
	verdictTime   atomic.Pointer[time.Time]
	// start closes started, and stop ends the initial probe.
	started     chan struct{}
	start, stop func()

	failureCount, busyCount atomic.Int64
	// retryTime is the time before which the engine counts as not answering the probe.
	retryTime atomic.Pointer[time.Time]
}

func newProber(pool *Pool, stop func()) *prober {
	prober := &prober{pool: pool, serversChanged: make(chan struct{}, 1), started: make(chan struct{}), stop: stop}
	prober.mode.Store(&pool.options.Continuation)
	prober.retryTime.Store(new(time.Time))
	prober.start = sync.OnceFunc(func() { close(prober.started) })
	prober.pending, prober.cancelPending = context.WithCancel(context.Background())
	if pool.options.Continuation != ContinuationAuto {
		prober.cancelPending()
	} else if !pool.options.DefersProbe {
		prober.start()
	}
	return prober
}

func (prober *prober) getMode() string { return *prober.mode.Load() }

func (prober *prober) shouldProbe() bool {
	return prober.getMode() == ContinuationAuto && time.Now().After(*prober.retryTime.Load())
}

func (prober *prober) endPending() {
	prober.verdictTime.CompareAndSwap(nil, new(time.Now()))
	prober.cancelPending()
}

func (prober *prober) notifyServersChanged() {
	select {
	case prober.serversChanged <- struct{}{}:
	default:
	}
}

// runInitialProbe tries one server after another, with exponential backoff, until there is a verdict.
// Later probes run in the slot of a request that is to be continued.
func (prober *prober) runInitialProbe(ctx context.Context) {
	select {
	case <-prober.started:
	case <-ctx.Done():
	}
	retryDelay, remainingWait := minProbeRetryDelay, initialProbeWait
	for serverIndex := 0; ctx.Err() == nil && prober.pool.IsProbing(); {
		if servers := *prober.pool.servers.Load(); len(servers) > 0 {
			if len(servers) == 1 {
				remainingWait = maxProbeWait
			}
			outcome := prober.probeServer(ctx, servers[serverIndex%len(servers)], remainingWait)
			if !outcome.Unreached { // A refused connection costs the server nothing.
				retryDelay, remainingWait = min(2*retryDelay, maxProbeRetryDelay), maxProbeWait
			}
			serverIndex += 1 + rand.N(max(1, len(servers)-1)) // Adjacent servers often fail together.
		}
		select {
		case <-ctx.Done():
		case <-prober.serversChanged:
		case <-time.After(retryDelay/2 + rand.N(retryDelay)):
		}
	}
}

// probeServer sets the mode if the probe concludes. Otherwise it records and returns the reason.
func (prober *prober) probeServer(ctx context.Context, server string, remainingWait time.Duration) Outcome {
	outcome := prober.classifyServer(ctx, server, remainingWait)
	if outcome.Err == nil || outcome.Unreached || remainingWait == initialProbeWait && errors.Is(outcome.Err, stall.ErrStalled) {
		return outcome
	}
	options := &prober.pool.options
	options.Logger.Warn("continuation probe is inconclusive", "model", options.Model, "error", redactKey(outcome.Err.Error(), options.APIKey))
	isBusy := outcome.Reason == request.StopReason_SERVER_BUSY
	if !isBusy && prober.failureCount.Add(1) >= maxProbeFailureCount {
		prober.retryTime.Store(new(time.Now().Add(reprobeInterval)))
	}
	if !prober.shouldProbe() || errors.Is(outcome.Err, stall.ErrStalled) || isBusy && prober.busyCount.Add(1) >= maxBusyProbeCount {
		prober.endPending()
	}
	return outcome
}

// redactKey removes apiKey from a server's message, which may quote it.
func redactKey(message, apiKey string) string {
	if apiKey == "" {
		return message
	}
	return strings.ReplaceAll(message, apiKey, "[redacted]")
}

func (prober *prober) classifyServer(ctx context.Context, server string, remainingWait time.Duration) Outcome {
	original := prober.generateSample(ctx, Attempt{Server: server, RemainingWait: remainingWait}, nil)
	if !original.isUsable() {
		return original.describeFailure()
	}
	prefixLength := (len(original.texts) + 1) / 2
	continued := prober.generateSample(ctx, Attempt{Server: server}, original.texts[:prefixLength])
	_, isServerError := errors.AsType[*openai.Error](continued.outcome.Err)
	isServerError = isServerError && continued.outcome.Reason == request.StopReason_SERVER_FAILED && len(continued.texts) == 0
	switch {
	case isServerError && prober.continuationErrorCount.Add(1) < maxContinuationErrorCount:
		return prober.classifyServer(ctx, server, 0)
	case isServerError, continued.outcome.Result.GetFailure() != nil:
		prober.setMode(ContinuationNone, server, "the server rejects continuations")
	case continued.outcome.Reason != request.StopReason_FINISHED:
		return continued.outcome
	default:
		verdict := compareSamples(original, continued, prefixLength)
		if verdict == verdictNewTurnIfDeterministic {
			repeated := prober.generateSample(ctx, Attempt{Server: server}, nil)
			if !repeated.isUsable() {
				return repeated.describeFailure()
			}
			if repeated.joinText() == original.joinText() {
				verdict = verdictNewTurn
			}
		}
		if verdict == verdictNewTurn {
			prober.setMode(ContinuationNone, server, "the server starts a new turn instead of continuing")
		} else {
			prober.setMode(ContinuationPrefill, server, "the server continues a reply")
		}
	}
	return Outcome{}
}

// setMode keeps the first conclusion.
func (prober *prober) setMode(mode, server, reason string) {
	if options := &prober.pool.options; prober.mode.CompareAndSwap(&options.Continuation, &mode) {
		options.Logger.Info("continuation probe concluded", "model", options.Model, "continuation", mode, "server", server, "reason", reason)
	}
	prober.endPending()
}

func (prober *prober) generateSample(ctx context.Context, attempt Attempt, prefix []string) *probeSample {
	body := fmt.Appendf(nil, `{"model":%s,"messages":[{"role":"user","content":%q}],"temperature":0,"max_tokens":%d}`,
		gjson.AppendJSONString(nil, prober.pool.options.Model), probePrompt, probeTokenCount)
	attempt.Spec, attempt.TokenCount = &request.Spec{Body: body, Continuable: true}, len(prefix)
	for _, text := range prefix {
		attempt.Output = attempt.Output.Append(request.TextEvent, []byte(text))
	}
	sample := &probeSample{}
	sample.outcome = prober.pool.runAttempt(ctx, attempt, sample)
	if len(sample.texts) > probeTokenCount { // The server ignores max_tokens, and Append ended the attempt.
		sample.outcome = newFinishedOutcome(&request.Result{})
	}
	return sample
}
