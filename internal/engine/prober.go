package engine

import (
	"context"
	"errors"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"lengthwise/internal/engine/stall"
	"lengthwise/internal/openai"
	"lengthwise/internal/request"
)

const (
	minProbeRetryDelay = 250 * time.Millisecond
	maxProbeRetryDelay = 30 * time.Second
	// initialProbeWait is the first token timeout of the first probe, so that one hung server of several delays readiness little.
	initialProbeWait = 2 * time.Second
	// maxProbeWait is that timeout for the following requests, during which the pool still takes none from clients.
	maxProbeWait = 10 * time.Second
	// After maxProbeFailureCount failures, the engine counts as not answering the probe until reprobeInterval has passed.
	maxProbeFailureCount = 2
	reprobeInterval      = 5 * time.Minute
	// maxBusyProbeCount is the number of probes that full servers refuse before the pool takes requests anyway.
	maxBusyProbeCount = 5
	// maxNegativeProbeCount is the number of servers that the initial probe tries before it turns continuation off.
	maxNegativeProbeCount = 3
)

// prober decides when to probe. One initial probe gives the pool's profile, which tells whether replies may be
// preempted. Each server is then verified in the slot of its first continuation, so a mixed pool is safe.
type prober struct {
	pool *Pool
	// configured has ContinuationAuto where a probe decides.
	configured Profile
	// profile is the pool's: configured, completed by the first conclusion. Only enableContinuation and
	// disableUnsupportedReasoning change it after that.
	profile        atomic.Pointer[Profile]
	samplerProfile atomic.Pointer[SamplerProfile]
	serversChanged chan struct{}
	// earlyReasoning is the first encoding of reasoning that any server has passed while the initial probe is pending.
	earlyReasoning atomic.Pointer[string]
	// disabledEncoding is the encoding of reasoning that disableUnsupportedReasoning last turned off, or nil.
	disabledEncoding atomic.Pointer[string]

	// pending ends with the initial probe, at resultTime.
	pending       context.Context
	cancelPending context.CancelFunc
	resultTime    atomic.Pointer[time.Time]
	// start closes started, and stop ends the initial probe.
	started     chan struct{}
	start, stop func()

	completionMutex sync.Mutex
	// repeatTime is the time before which repeatFailedProbe sends nothing. completionMutex guards it.
	repeatTime              time.Time
	failureCount, busyCount atomic.Int64
	// wasRefused is set if the last failure was an answer, such as 401. Asking again then costs a continuation little.
	wasRefused atomic.Bool
	// retryTime is the time before which the engine counts as not answering the probe.
	retryTime atomic.Pointer[time.Time]
}

func newProber(pool *Pool, stop func()) *prober {
	configured := Profile{Continuation: pool.options.Continuation, Reasoning: pool.options.ReasoningContinuation}
	prober := &prober{
		pool: pool, configured: configured, serversChanged: make(chan struct{}, 1), started: make(chan struct{}), stop: stop,
	}
	prober.profile.Store(&configured)
	prober.samplerProfile.Store(new(SamplerProfile))
	prober.retryTime.Store(new(time.Time))
	prober.start = sync.OnceFunc(func() { close(prober.started) })
	prober.pending, prober.cancelPending = context.WithCancel(context.Background())
	if configured.isVerified() {
		prober.cancelPending()
	} else if !pool.options.DefersProbe {
		prober.start()
	}
	return prober
}

func (prober *prober) getProfile() Profile { return *prober.profile.Load() }

// getEarlyProfile is getProfile with earlyReasoning. Inherited requests can start before the sampler's probe has ended.
func (prober *prober) getEarlyProfile() Profile {
	if encoding := prober.earlyReasoning.Load(); encoding != nil {
		return prober.getProfile().complete(Profile{Continuation: ContinuationAuto, Reasoning: *encoding})
	}
	return prober.getProfile()
}

func (prober *prober) getSamplerProfile() *SamplerProfile { return prober.samplerProfile.Load() }

func (prober *prober) shouldProbePool() bool {
	return !prober.getProfile().isVerified() && time.Now().After(*prober.retryTime.Load())
}

func (prober *prober) endPending() {
	prober.resultTime.CompareAndSwap(nil, new(time.Now()))
	prober.cancelPending()
}

// runInitialProbe tries one server after another, with exponential backoff, until there is a result.
func (prober *prober) runInitialProbe(ctx context.Context) {
	select {
	case <-prober.started:
	case <-ctx.Done():
	}
	retryDelay, remainingWait := minProbeRetryDelay, initialProbeWait
	for serverIndex := 0; ctx.Err() == nil && prober.pool.IsProbing(); {
		if servers := prober.pool.listActiveServers(); len(servers) > 0 {
			if len(servers) == 1 {
				remainingWait = maxProbeWait
			}
			candidates := make([]string, min(len(servers), maxNegativeProbeCount))
			for index := range candidates {
				candidates[index] = servers[(serverIndex+index*len(servers)/len(candidates))%len(servers)]
			}
			if outcome := prober.probePool(ctx, candidates, remainingWait); !outcome.Unreached { // A refused connection costs nothing.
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

// probePool sets the pool's profile from the first of servers, or from another if the first cannot continue.
// If the first gives no conclusion, it records and returns the reason.
func (prober *prober) probePool(ctx context.Context, servers []string, remainingWait time.Duration) Outcome {
	result, failure := prober.probeServer(ctx, servers[0], prober.getProfile(), remainingWait)
	if failure.Reason != request.StopReason_NOT_STOPPED {
		// A reverse proxy answers for an engine that is down, and an engine answers while it loads its model.
		failure.Unreached = failure.Unreached ||
			failure.Err != nil && !errors.Is(failure.Err, stall.ErrStalled) && prober.pool.isUnhealthy(ctx, servers[0])
		if failure.Err != nil && !failure.Unreached && (remainingWait != initialProbeWait || !errors.Is(failure.Err, stall.ErrStalled)) {
			prober.recordFailure(failure)
		}
		return failure
	}
	probedServer := servers[0]
	for _, server := range servers[1:] {
		if result.mayContinueText() {
			break
		}
		other, failure := prober.probeServer(ctx, server, prober.getProfile(), initialProbeWait)
		if failure.Reason == request.StopReason_NOT_STOPPED {
			result, probedServer = other, server
		}
	}
	if result.mayContinueText() && !prober.getSamplerProfile().IsKnown {
		prober.samplerProfile.Store(prober.pool.probeSampler(ctx, probedServer))
	}
	if ctx.Err() == nil {
		prober.setPoolProfile(result, "probe")
	}
	return Outcome{}
}

// isUnhealthy reports whether server refuses a health check. It is false if the check gets no answer.
func (pool *Pool) isUnhealthy(ctx context.Context, server string) bool {
	ctx, cancel := context.WithTimeout(ctx, identifyTimeout)
	defer cancel()
	return pool.checker.CheckHealth(ctx, server, "") != nil && ctx.Err() == nil
}

func (prober *prober) recordFailure(failure Outcome) {
	options := &prober.pool.options
	message := redactKey(failure.Err.Error(), options.GetAPIKey())
	options.Logger.Warn("continuation probe is inconclusive", "model", options.Model, "error", message)
	isBusy := failure.Reason == request.StopReason_SERVER_BUSY
	_, isServerError := errors.AsType[*openai.Error](failure.Err)
	prober.wasRefused.Store(isServerError || errors.Is(failure.Err, errProbeRejected))
	if !isBusy && prober.failureCount.Add(1) >= maxProbeFailureCount {
		prober.retryTime.Store(new(time.Now().Add(reprobeInterval)))
	}
	if !prober.shouldProbePool() || errors.Is(failure.Err, stall.ErrStalled) || isBusy && prober.busyCount.Add(1) >= maxBusyProbeCount {
		prober.endPending()
	}
}

// redactKey removes apiKey from a server's message, which may quote it.
func redactKey(message, apiKey string) string {
	if apiKey == "" {
		return message
	}
	return strings.ReplaceAll(message, apiKey, "[redacted]")
}

// setPoolProfile keeps the first conclusion.
func (prober *prober) setPoolProfile(result Profile, source string) {
	previous := prober.profile.Load()
	profile := prober.getEarlyProfile().complete(result)
	if profile != *previous && prober.profile.CompareAndSwap(previous, &profile) {
		prober.logConclusion(profile, source)
	}
	prober.endPending()
}

func (prober *prober) logConclusion(profile Profile, source string) {
	prober.pool.options.Logger.Info("continuation probe concluded", "model", prober.pool.options.Model,
		"continuation", profile.Continuation, "reasoning_continuation", profile.getMode(true), "source", source)
}

// probeServer verifies the values of known that are unverified, and shares the result.
func (prober *prober) probeServer(ctx context.Context, server string, known Profile, remainingWait time.Duration) (Profile, Outcome) {
	probe := probe{pool: prober.pool, server: server, adapter: prober.pool.identifyServer(ctx, server), remainingWait: remainingWait}
	result := probe.run(ctx, known)
	if probe.failure.Reason == request.StopReason_NOT_STOPPED {
		prober.shareProfile(server, result)
	}
	probe.failure.PromptTokenCount = 0 // The failure may end a client's attempt, whose prompt is not the probe's.
	return result, probe.failure
}

func (prober *prober) addServerProfile(server string, profile Profile) {
	prober.pool.records.addProfile(server, profile)
	if profile.continuesReasoning() && prober.pool.IsProbing() {
		prober.earlyReasoning.CompareAndSwap(nil, &profile.Reasoning)
	}
	prober.disableUnsupportedReasoning("server " + server)
}

func (prober *prober) shareProfile(server string, profile Profile) {
	prober.addServerProfile(server, profile)
	prober.pool.options.ShareServerProfile(server, profile)
}

// verifyServer returns the profile of the server that is about to continue a reply, and probes
// in that reply's slot if it is unverified or needsProbe is set. An Outcome with a Reason replaces the attempt.
func (prober *prober) verifyServer(ctx context.Context, server string, hasReasoning, needsProbe bool) (Profile, Outcome) {
	getServerProfile := func() Profile { return prober.configured.complete(prober.pool.records.getProfile(server)) }
	// A configured encoding says nothing about whether this server continues replies at all.
	isReasoning := hasReasoning && prober.configured.Reasoning == ContinuationAuto
	var failure Outcome
	switch profile := getServerProfile(); {
	case profile.getMode(isReasoning) == ContinuationNone: // The cell's replica may have missed the result.
		prober.pool.options.ShareServerProfile(server, profile)
	case profile.getMode(isReasoning) != ContinuationAuto && !needsProbe:
	case prober.getProfile().getMode(isReasoning) != ContinuationAuto:
		// The engine answers the probe, so only a rejection of its prompt is not a failure of this server.
		if _, failure = prober.probeServer(ctx, server, selectChannel(isReasoning), 0); errors.Is(failure.Err, errProbeRejected) {
			failure = Outcome{}
		}
	case prober.shouldProbePool(), prober.wasRefused.Load():
		if failure = prober.probePool(ctx, []string{server}, 0); failure.Reason == request.StopReason_SERVER_FAILED && !failure.Unreached {
			failure = Outcome{}
		}
	}
	return getServerProfile(), failure
}

// completePoolProfile probes in the slot of a finished reply. The initial probe may have
// given no result for its channel, and then no such reply is ever continued, which would cause a probe.
func (prober *prober) completePoolProfile(ctx context.Context, server string) {
	if prober.shouldProbePool() && prober.completionMutex.TryLock() {
		defer prober.completionMutex.Unlock()
		prober.probePool(ctx, []string{server}, maxProbeWait)
	}
}

// selectChannel returns the profile with which a probe verifies only one channel.
func selectChannel(isReasoning bool) Profile {
	if isReasoning {
		return Profile{Continuation: ContinuationPrefill, Reasoning: ContinuationAuto}
	}
	return Profile{Continuation: ContinuationAuto, Reasoning: ContinuationNone}
}

// recordRestart follows a continuation in which server started the reply again.
func (prober *prober) recordRestart(server string, hasReasoning bool) {
	profile := Profile{Continuation: ContinuationNone, Reasoning: ContinuationNone}
	if hasReasoning {
		profile.Continuation = ContinuationAuto
	}
	prober.shareProfile(server, profile)
	if !prober.pool.records.hasServer(Profile.mayContinueText) || len(*prober.pool.servers.Load()) == 0 {
		prober.setPoolProfile(profile, "a restarted reply")
	}
}
