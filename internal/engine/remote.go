package engine

import (
	"time"

	"lengthwise/internal/engine/adapter"
	"lengthwise/internal/request"
)

// remotePrefillStep rounds RemoteState.Prefill, which each prefill on a plain server would otherwise change.
const remotePrefillStep = 100 * time.Millisecond

// RemoteSettings is what a sidecar needs to run attempts as a replica's Pool would. Its JSON is part of the sidecar
// format.
type RemoteSettings struct {
	Options RemoteOptions `json:"options"`
	State   RemoteState   `json:"state"`
}

// RemoteOptions holds the Options that never change and that do not concern the replica's own process.
type RemoteOptions struct {
	Model                 string        `json:"model"`
	Continuation          string        `json:"continuation"`
	ReasoningContinuation string        `json:"reasoning_continuation"`
	OpeningMarker         string        `json:"opening_marker"`
	ClosingMarker         string        `json:"closing_marker"`
	Adapter               string        `json:"adapter"`
	StreamsToolCalls      bool          `json:"streams_tool_calls"`
	StreamInterval        int           `json:"stream_interval"`
	UsesNativePriority    bool          `json:"uses_native_priority"`
	FirstTokenTimeout     time.Duration `json:"first_token_timeout"`
	StallTimeout          time.Duration `json:"stall_timeout"`
	MaxOutputBytes        int           `json:"max_output_bytes"`
	MaxEventBytes         int           `json:"max_event_bytes"`
}

// RemoteState holds what a replica knows about a pool as a whole. A sidecar verifies its own server itself.
type RemoteState struct {
	APIKey      string  `json:"api_key"`
	PoolProfile Profile `json:"pool_profile"`
	// BestProfile allows whatever the profile of some server allows.
	BestProfile Profile `json:"best_profile"`
	// LacksContinuingServer is the negation of the replica's HasContinuingServer, which knows the servers in service.
	LacksContinuingServer bool           `json:"lacks_continuing_server,omitempty"`
	Sampler               SamplerProfile `json:"sampler"`
	CommonAdapter         string         `json:"common_adapter"`
	// Prefill is ProbeResult.Prefill.
	Prefill time.Duration `json:"prefill"`
}

// GetRemoteSettings returns the pool's options and present state.
func (pool *Pool) GetRemoteSettings() RemoteSettings {
	options := &pool.options
	settings := RemoteSettings{
		Options: RemoteOptions{
			Model: options.Model, Continuation: options.Continuation, ReasoningContinuation: options.ReasoningContinuation,
			OpeningMarker: options.ReasoningMarkers.Opening, ClosingMarker: options.ReasoningMarkers.Closing,
			StreamsToolCalls: options.StreamsToolCalls, StreamInterval: options.StreamInterval,
			UsesNativePriority: options.UsesNativePriority,
			FirstTokenTimeout:  options.FirstTokenTimeout, StallTimeout: options.StallTimeout,
			MaxOutputBytes: options.MaxOutputBytes, MaxEventBytes: options.MaxEventBytes,
		},
		State: RemoteState{
			APIKey:      options.GetAPIKey(),
			PoolProfile: pool.prober.getEarlyProfile(), BestProfile: unverifiedProfile,
			CommonAdapter: pool.records.getCommonAdapter().Name, Sampler: *pool.prober.getSamplerProfile(),
			LacksContinuingServer: !pool.HasContinuingServer(),
		},
	}
	if prefill := pool.stalls.EstimatePrefill(smallPromptTokenCount); prefill > 0 {
		settings.State.Prefill = prefill.Truncate(remotePrefillStep) + remotePrefillStep
	}
	if options.Adapter != nil {
		settings.Options.Adapter = options.Adapter.Name
	}
	if !pool.records.hasServer(Profile.mayContinueAll) {
		settings.State.BestProfile.Reasoning = ContinuationNone
		if !pool.records.hasServer(Profile.mayContinueText) {
			settings.State.BestProfile.Continuation = ContinuationNone
		}
	}
	return settings
}

// NewRemotePool returns the Pool of a sidecar, which the replicas know as server. It takes from
// local what concerns the process: Dial, Logger and the Share functions. It runs no initial probe.
func NewRemotePool(server string, settings *RemoteSettings, local Options) *Pool {
	remote := &settings.Options
	local.Model, local.DefersProbe = remote.Model, true
	local.Continuation, local.ReasoningContinuation = remote.Continuation, remote.ReasoningContinuation
	local.ReasoningMarkers = adapter.Markers{Opening: remote.OpeningMarker, Closing: remote.ClosingMarker}
	local.Adapter, local.UsesNativePriority = adapter.Find(remote.Adapter), remote.UsesNativePriority
	local.StreamsToolCalls, local.StreamInterval = remote.StreamsToolCalls, remote.StreamInterval
	local.FirstTokenTimeout, local.StallTimeout = remote.FirstTokenTimeout, remote.StallTimeout
	local.MaxOutputBytes, local.MaxEventBytes = remote.MaxOutputBytes, remote.MaxEventBytes
	var pool *Pool
	local.GetAPIKey = func() string { return pool.records.remote.Load().APIKey }
	pool = NewPool(local) // It sends nothing before SetServers.
	pool.SetRemoteState(settings.State)
	pool.SetServers([]string{server})
	return pool
}

// SetRemoteState gives the Pool of a sidecar the state of the replica whose attempt is about to start.
func (pool *Pool) SetRemoteState(given RemoteState) {
	records := pool.records
	if previous := records.remote.Load(); previous != nil && *previous == given {
		return
	}
	state := new(given)
	records.remote.Store(state)
	pool.prober.profile.Store(new(state.PoolProfile.complete(pool.prober.getProfile())))
	pool.prober.samplerProfile.Store(&state.Sampler)
	pool.prober.endPending()
	if pool.stalls.EstimatePrefill(smallPromptTokenCount) == 0 {
		pool.stalls.AddPrefillSample(smallPromptTokenCount, state.Prefill)
	}
	if records.configured == nil {
		records.mutex.Lock()
		defer records.mutex.Unlock()
		records.updateCommonAdapter()
	}
}

// BuildTraceparent returns the W3C trace context that the server receives with an attempt.
func (pool *Pool) BuildTraceparent(id request.ID, attemptNumber int, spec *request.Spec) string {
	if build := pool.options.BuildTraceparent; build != nil {
		return build(id, attemptNumber, spec.Traceparent)
	}
	return spec.Traceparent
}
