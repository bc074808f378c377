package upstream

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync/atomic"
	"time"

	"github.com/tidwall/gjson"

	"lengthwise/internal/openai"
	"lengthwise/internal/request"
)

const (
	probePrompt     = "Repeat this sentence exactly: The quick brown fox jumps over the lazy dog and runs far into the green forest."
	probeTokenCount = 6

	// probeSpacing separates the probes of replicas that share a server.
	probeSpacing       = 500 * time.Millisecond
	maxProbeRetryDelay = 30 * time.Second
	// maxReadinessDelay bounds the time for which Pool.IsProbing is true.
	maxReadinessDelay = 3 * time.Second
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
	firstProbeEnded        atomic.Bool
	continuationErrorCount atomic.Int64
	serversChanged         chan struct{}
}

func newProber(pool *Pool) *prober {
	prober := &prober{pool: pool, serversChanged: make(chan struct{}, 1)}
	prober.mode.Store(&pool.options.Continuation)
	return prober
}

func (prober *prober) getMode() string { return *prober.mode.Load() }

func (prober *prober) isFirstProbePending() bool {
	return prober.getMode() == ContinuationAuto && !prober.firstProbeEnded.Load() && time.Since(prober.pool.startTime) < maxReadinessDelay
}

func (prober *prober) notifyServersChanged() {
	select {
	case prober.serversChanged <- struct{}{}:
	default:
	}
}

// probeUntilConclusive tries one server after another, with exponential backoff.
func (prober *prober) probeUntilConclusive(ctx context.Context) {
	options := &prober.pool.options
	retryDelay := probeSpacing
	var due <-chan time.Time
	for serverIndex := options.ReplicaIndex; prober.getMode() == ContinuationAuto; {
		select {
		case <-ctx.Done():
			return
		case <-prober.serversChanged:
			if serverCount := len(*prober.pool.servers.Load()); serverCount > 0 && due == nil {
				due = time.After(time.Duration(options.ReplicaIndex/serverCount) * probeSpacing)
			}
		case <-due:
			if servers := *prober.pool.servers.Load(); len(servers) > 0 && prober.getMode() == ContinuationAuto {
				outcome := prober.probeServer(ctx, servers[serverIndex%len(servers)])
				if outcome.Err != nil && !outcome.Unreached { // A refused connection costs the server nothing.
					options.Logger.Warn("continuation probe is inconclusive", "model", options.Model, "error", redactKey(outcome.Err.Error(), options.APIKey))
					retryDelay = min(2*retryDelay, maxProbeRetryDelay)
				}
			}
			prober.firstProbeEnded.Store(true)
			serverIndex++
			due = time.After(retryDelay/2 + rand.N(retryDelay))
		}
	}
}

// redactKey removes apiKey from a server's message, which may quote it.
func redactKey(message, apiKey string) string {
	if apiKey == "" {
		return message
	}
	return strings.ReplaceAll(message, apiKey, "[redacted]")
}

// probeServer sets the mode if the probe concludes. Otherwise its outcome tells why it did not.
func (prober *prober) probeServer(ctx context.Context, server string) Outcome {
	original := prober.generateSample(ctx, server, nil)
	if !original.isUsable() {
		return original.describeFailure()
	}
	prefixLength := (len(original.texts) + 1) / 2
	continued := prober.generateSample(ctx, server, original.texts[:prefixLength])
	_, isServerError := errors.AsType[*openai.Error](continued.outcome.Err)
	switch {
	case continued.outcome.Result.GetFailure() != nil,
		isServerError && continued.outcome.Reason == request.StopReason_SERVER_FAILED && len(continued.texts) == 0 &&
			prober.continuationErrorCount.Add(1) >= maxContinuationErrorCount:
		prober.setMode(ContinuationNone, server, "the server rejects continuations")
	case continued.outcome.Reason != request.StopReason_FINISHED:
		return continued.outcome
	default:
		verdict := compareSamples(original, continued, prefixLength)
		if verdict == verdictNewTurnIfDeterministic {
			repeated := prober.generateSample(ctx, server, nil)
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
}

func (prober *prober) generateSample(ctx context.Context, server string, prefix []string) *probeSample {
	body := fmt.Appendf(nil, `{"model":%s,"messages":[{"role":"user","content":%q}],"temperature":0,"max_tokens":%d}`,
		gjson.AppendJSONString(nil, prober.pool.options.Model), probePrompt, probeTokenCount)
	attempt := Attempt{Server: server, Spec: &request.Spec{Body: body, Continuable: true}, TokenCount: len(prefix)}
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
