package engine

import (
	"cmp"
	"time"

	"lengthwise/internal/catalog/profile"
	"lengthwise/internal/engine/adapter"
	"lengthwise/internal/engine/probe"
	"lengthwise/internal/openai"
	"lengthwise/internal/request"
)

// RemoteSettings is what a sidecar needs, beside the profile, to run attempts as a replica's Pool would. Its JSON is
// part of the sidecar format.
type RemoteSettings struct {
	Options RemoteOptions `json:"options"`
	State   RemoteState   `json:"state"`
}

// RemoteOptions holds the Options that never change and that do not concern the replica's own process.
type RemoteOptions struct {
	Model              string        `json:"model"`
	HealthPath         string        `json:"health_path,omitempty"`
	OpeningMarker      string        `json:"opening_marker"`
	ClosingMarker      string        `json:"closing_marker"`
	StreamsToolCalls   bool          `json:"streams_tool_calls"`
	StreamInterval     int           `json:"stream_interval"`
	UsesNativePriority bool          `json:"uses_native_priority"`
	FirstTokenTimeout  time.Duration `json:"first_token_timeout"`
	StallTimeout       time.Duration `json:"stall_timeout"`
	MaxOutputBytes     int           `json:"max_output_bytes"`
	MaxEventBytes      int           `json:"max_event_bytes"`

	// A sidecar of release 0.4 reads the remaining fields instead of a profile.
	Adapter               string `json:"adapter"`
	Continuation          string `json:"continuation"`
	ReasoningContinuation string `json:"reasoning_continuation"`
}

// RemoteState holds the values that may change from one attempt to the next.
type RemoteState struct {
	APIKey string `json:"api_key"`

	// A sidecar of release 0.4 reads the remaining fields instead of a profile.
	PoolProfile remoteContinuation `json:"pool_profile"`
	BestProfile remoteContinuation `json:"best_profile"`
	Sampler     remoteSampler      `json:"sampler"`
	Prefill     time.Duration      `json:"prefill"`
}

type remoteContinuation struct {
	Continuation string `json:"continuation"`
	Reasoning    string `json:"reasoning"`
}

type remoteSampler struct {
	IsKnown       bool          `json:"is_known"`
	DefaultTraits openai.Traits `json:"default_traits"`
	CanTokenize   bool          `json:"can_tokenize"`
}

// BuildRemoteSettings returns the settings for an attempt on a sidecar whose engine has the given description.
func (pool *Pool) BuildRemoteSettings(described profile.Description) RemoteSettings {
	options := &pool.options
	settings := RemoteSettings{
		Options: RemoteOptions{
			Model: options.Model, HealthPath: options.HealthPath, OpeningMarker: options.ReasoningMarkers.Opening,
			ClosingMarker: options.ReasoningMarkers.Closing, StreamsToolCalls: options.StreamsToolCalls,
			StreamInterval: options.StreamInterval, UsesNativePriority: options.UsesNativePriority,
			FirstTokenTimeout: options.FirstTokenTimeout, StallTimeout: options.StallTimeout,
			MaxOutputBytes: options.MaxOutputBytes, MaxEventBytes: options.MaxEventBytes,
		},
		State: RemoteState{APIKey: options.GetAPIKey(), Prefill: described.Prefill},
	}
	settings.translateProfile(described.Profile)
	return settings
}

// translateProfile sets the fields for release 0.4. As configured values, they keep such a sidecar from guessing.
func (settings *RemoteSettings) translateProfile(described profile.Profile) {
	options, state := &settings.Options, &settings.State
	modes := remoteContinuation{Continuation: probe.ContinuationNone, Reasoning: probe.ContinuationNone}
	if described.ContinuesText {
		modes = remoteContinuation{
			probe.ContinuationPrefill,
			cmp.Or(string(described.ReasoningEncoding), modes.Reasoning),
		}
	}
	state.PoolProfile, state.BestProfile = modes, modes
	options.Adapter = adapter.FindForProfile(described).Name
	options.Continuation, options.ReasoningContinuation = modes.Continuation, modes.Reasoning
	if described.IsProbed { // Only then does it watch for a continuation that starts a new turn.
		options.Continuation = probe.ContinuationAuto
	}
	state.Sampler = remoteSampler{IsKnown: true, CanTokenize: described.CanTokenize}
	if described.HasOutputPenalty {
		state.Sampler.DefaultTraits |= openai.TraitOutputPenalty
	}
	if described.HasRepetitionPenalty {
		state.Sampler.DefaultTraits |= openai.TraitRepetitionPenalty
	}
}

// NewRemotePool returns the Pool of a sidecar. It takes from local what concerns the process, and GetAPIKey.
func NewRemotePool(remote RemoteOptions, local Options) *Pool {
	local.Model, local.HealthPath, local.UsesNativePriority = remote.Model, remote.HealthPath, remote.UsesNativePriority
	local.ReasoningMarkers = adapter.Markers{Opening: remote.OpeningMarker, Closing: remote.ClosingMarker}
	local.StreamsToolCalls, local.StreamInterval = remote.StreamsToolCalls, remote.StreamInterval
	local.FirstTokenTimeout, local.StallTimeout = remote.FirstTokenTimeout, remote.StallTimeout
	local.MaxOutputBytes, local.MaxEventBytes = remote.MaxOutputBytes, remote.MaxEventBytes
	return NewPool(local)
}

// BuildTraceparent returns the W3C trace context that the server receives with an attempt.
func (pool *Pool) BuildTraceparent(id request.ID, attemptNumber int, spec *request.Spec) string {
	if build := pool.options.BuildTraceparent; build != nil {
		return build(id, attemptNumber, spec.Traceparent)
	}
	return spec.Traceparent
}
