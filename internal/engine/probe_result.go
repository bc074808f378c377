package engine

import (
	"cmp"
	"context"
	"fmt"
	"time"
)

// MaxProbeResultAge is the age at which knowledge of a server expires, and from which
// a replica does not adopt the pool's result, so that a replaced engine is detected.
const MaxProbeResultAge = time.Hour

// ProbeResult is the result of the initial probe, which replicas share.
type ProbeResult struct {
	// Profile has ContinuationAuto if the engine does not answer the probe.
	Profile
	Age time.Duration `json:"age"`
	// Prefill is the time to the first token of a small prompt, or 0. It replaces the sample that a probe would give.
	Prefill time.Duration  `json:"prefill"`
	Sampler SamplerProfile `json:"sampler,omitzero"`
}

// ConfirmsReasoning reports whether result names an encoding with which a server continues reasoning.
func (result ProbeResult) ConfirmsReasoning() bool { return result.continuesReasoning() }

// IsProbing reports whether the pool has no probe result yet. It should then get no new requests: the
// initial probe uses a slot that no scheduler has granted, and a preempted request might not be continued.
func (pool *Pool) IsProbing() bool { return pool.prober.pending.Err() == nil }

// WaitForProbe returns false if the pool has no probe result after timeout or when ctx ends.
func (pool *Pool) WaitForProbe(ctx context.Context, timeout time.Duration) bool {
	if pool.IsProbing() {
		select {
		case <-pool.prober.pending.Done():
		case <-ctx.Done():
		case <-time.After(timeout):
		}
	}
	return !pool.IsProbing()
}

// IsProbingReasoning reports whether the pending probe may still allow the continuation of reasoning.
func (pool *Pool) IsProbingReasoning() bool {
	return pool.IsProbing() && pool.prober.getEarlyProfile().getMode(true) == ContinuationAuto
}

// HasFailedProbe reports whether a probe has turned a channel off, which a newer result could turn on.
func (pool *Pool) HasFailedProbe() bool {
	configured, profile := pool.prober.configured, pool.prober.getProfile()
	return configured.mayContinueText() && !profile.mayContinueText() || configured.mayContinueAll() && !profile.mayContinueAll()
}

// DescribeProbeOptions returns the options that shape the requests of a probe.
func (pool *Pool) DescribeProbeOptions() string {
	engineName, markers := "auto", pool.options.ReasoningMarkers
	if configured := pool.options.Adapter; configured != nil {
		engineName = configured.Name
	}
	return fmt.Sprintf("%s %q %q", engineName, markers.Opening, markers.Closing)
}

// StartProbe starts the initial probe of a pool with Options.DefersProbe, unless it has a result.
func (pool *Pool) StartProbe() { pool.prober.start() }

// GetProbeResult returns false while IsProbing is true. What is configured says nothing
// about the engine, so such a result has MaxProbeResultAge or unverified Reasoning.
func (pool *Pool) GetProbeResult() (ProbeResult, bool) {
	hasResult, prober := !pool.IsProbing(), pool.prober
	result := ProbeResult{Profile: prober.getProfile(), Age: MaxProbeResultAge, Sampler: *prober.getSamplerProfile()}
	result.Prefill = pool.stalls.EstimatePrefill(smallPromptTokenCount)
	if prober.configured.Reasoning != ContinuationAuto {
		result.Reasoning = ContinuationAuto
	}
	if resultTime := prober.resultTime.Load(); resultTime != nil {
		result.Age = time.Since(*resultTime)
	}
	return result, hasResult
}

// SetProbeResult takes the result of another replica or a sidecar, or starts the probe if that is too old.
func (pool *Pool) SetProbeResult(result ProbeResult, sender string) {
	result.Reasoning = cmp.Or(result.Reasoning, ContinuationAuto) // Cluster version 1 has no such value.
	switch prober := pool.prober; {
	case result.Age >= MaxProbeResultAge:
		prober.start()
	case !pool.IsProbing():
		prober.enableContinuation(result, sender)
	default:
		prober.stop()
		prober.samplerProfile.Store(&result.Sampler)
		pool.stalls.AddPrefillSample(smallPromptTokenCount, result.Prefill)
		prober.resultTime.CompareAndSwap(nil, new(time.Now().Add(-result.Age)))
		prober.setPoolProfile(result.Profile, "replica "+sender)
	}
}

// SetServerProfile takes what another replica has passed to Options.ShareServerProfile.
// A server that continues reasoning also completes a pool's result that lacks that value.
func (pool *Pool) SetServerProfile(server string, profile Profile) {
	if profile == unverifiedProfile {
		pool.records.forgetServer(server)
	} else if pool.prober.addServerProfile(server, profile); profile.continuesReasoning() && !pool.IsProbing() {
		pool.prober.setPoolProfile(profile, "server "+server)
	}
}

// ReportServerDown makes every replica identify and verify server again, since another engine may start at its address.
func (pool *Pool) ReportServerDown(server string) {
	if pool.records.forgetServer(server) {
		pool.options.ShareServerProfile(server, unverifiedProfile)
	}
}
