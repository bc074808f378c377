package engine

import (
	"context"
	"slices"
	"time"

	"lengthwise/internal/request"
)

// repeatFailedProbe probes server in the slot of a finished reply whose channel the pool's probe has turned off, unless
// server has a current negative result or was removed. Such a pool has no continuation in which it could notice a repaired
// server.
func (prober *prober) repeatFailedProbe(ctx context.Context, server string, outcome *Outcome) {
	pool := prober.pool
	isOff := func(profile Profile) bool { return profile.getMode(outcome.hasReasoning) == ContinuationNone }
	current, known := prober.getProfile(), prober.configured
	if current.mayContinueText() {
		known.Continuation = current.Continuation
	}
	if !isOff(current) || known.isVerified() || outcome.Result.GetFinishReason() == "" || outcome.Interrupted ||
		!prober.completionMutex.TryLock() {
		return
	}
	defer prober.completionMutex.Unlock()
	isNegative := func(profile Profile) bool {
		return !profile.mayContinueText() || current.mayContinueText() && isOff(profile)
	}
	if isNegative(pool.records.getProfile(server)) || !pool.IsListed(server) || time.Now().Before(prober.repeatTime) {
		return
	}
	profile, failure := prober.probeServer(ctx, server, known, maxProbeWait)
	isConclusive := failure.Reason == request.StopReason_NOT_STOPPED
	if isConclusive && isNegative(profile) { // The server's record defers its next probe.
		return
	}
	prober.repeatTime = time.Now().Add(reprobeInterval)
	if !isConclusive {
		return
	}
	result := ProbeResult{Profile: profile, Sampler: *prober.getSamplerProfile()}
	if !current.mayContinueText() {
		result.Sampler = *pool.probeSampler(ctx, server)
	} else if prober.configured.Continuation == ContinuationAuto { // A replica that is starting may adopt the whole result.
		result.Continuation = current.Continuation
	}
	switch {
	case ctx.Err() != nil, !pool.IsListed(server):
	case pool.records.remote.Load() != nil: // A sidecar follows the profile of its replicas.
		pool.options.ShareProbeResult(result)
	default:
		prober.enableContinuation(result, "server "+server)
	}
}

// disableUnsupportedReasoning turns the continuation of reasoning off if every server that may continue text has failed
// the probe for reasoning. repeatFailedProbe or restoreReasoning turns it on again. A sidecar follows the profile of its
// replicas instead.
func (prober *prober) disableUnsupportedReasoning(source string) {
	previous, records := prober.profile.Load(), prober.pool.records
	if prober.configured.Reasoning != ContinuationAuto || !previous.continuesReasoning() || records.remote.Load() != nil ||
		records.hasServer(Profile.mayContinueAll) || !records.hasServer(Profile.mayContinueText) {
		return
	}
	prober.disabledEncoding.Store(&previous.Reasoning)
	prober.resultTime.Store(new(time.Now())) // From here on, enableContinuation ignores a peer's earlier result.
	if profile := (Profile{Continuation: previous.Continuation, Reasoning: ContinuationNone}); prober.profile.CompareAndSwap(previous, &profile) {
		prober.logConclusion(profile, source)
	}
}

// restoreReasoning undoes disableUnsupportedReasoning if a listed server that previousServers lacks may continue reasoning.
func (prober *prober) restoreReasoning(previousServers []string) {
	encoding, profile, pool := prober.disabledEncoding.Load(), prober.getProfile(), prober.pool
	if encoding == nil || profile.mayContinueAll() {
		return
	}
	for _, server := range *pool.servers.Load() {
		if !slices.Contains(previousServers, server) && pool.records.getProfile(server).mayContinueAll() {
			profile.Reasoning = *encoding
			prober.enableContinuation(ProbeResult{Profile: profile, Sampler: *prober.getSamplerProfile()}, "the server list")
			return
		}
	}
}

// enableContinuation turns on the channels that an earlier probe than result has turned off, and tells the other replicas.
func (prober *prober) enableContinuation(result ProbeResult, source string) {
	previous, previousTime, resultTime := prober.profile.Load(), prober.resultTime.Load(), time.Now().Add(-result.Age)
	profile := prober.configured.complete(result.Profile)
	enablesText := !previous.mayContinueText()
	enablesReasoning := !previous.mayContinueAll() && profile.continuesReasoning()
	if profile.Continuation != ContinuationPrefill || !enablesText && !enablesReasoning ||
		previousTime != nil && resultTime.Before(*previousTime) {
		return
	}
	if previous.Continuation != ContinuationPrefill { // No reply may be cut before its penalties are known.
		prober.samplerProfile.Store(&result.Sampler)
	}
	if options := &prober.pool.options; prober.profile.CompareAndSwap(previous, &profile) {
		prober.resultTime.Store(&resultTime)
		prober.logConclusion(profile, source)
		options.ShareProbeResult(result)
	}
}
