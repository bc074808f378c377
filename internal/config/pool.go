package config

import (
	"cmp"
	"math"
	"regexp"
	"strconv"
	"strings"
	"time"

	"lengthwise/internal/catalog/profile"
	"lengthwise/internal/request"
)

// Pool is the set of generation servers of one model.
type Pool struct {
	Model string `yaml:"model"`
	// Type is generation, embedding or rerank. Empty means generation.
	Type string `yaml:"type,omitempty"`
	// UpstreamModel, if set, is the name that the servers receive in place of Model.
	UpstreamModel string `yaml:"upstream_model,omitempty"`
	// HealthPath, if set, replaces /health.
	HealthPath string `yaml:"health_path,omitempty"`
	// Adapters are further names that every server knows, such as those of LoRA adapters.
	Adapters []string `yaml:"adapters,omitempty"`
	// Slots is the number of concurrent generations of each server that does not set its own.
	Slots int `yaml:"slots,omitempty"`
	// Engine is auto, vllm, sglang, llamacpp or generic.
	Engine string `yaml:"engine,omitempty"`
	// Continuation is auto, probed, prefill or none.
	Continuation string `yaml:"continuation,omitempty"`
	// ReasoningContinuation is auto, field, markers or none. If it is empty, it is auto with continuation: auto or
	// probed, and otherwise none.
	ReasoningContinuation string `yaml:"reasoning_continuation,omitempty"`
	// ReasoningMarkers is empty, or the texts that open and close the model's reasoning.
	ReasoningMarkers []string `yaml:"reasoning_markers,omitempty"`
	// CacheIsolation is require or assume. See NeedsCacheIsolation.
	CacheIsolation string `yaml:"cache_isolation,omitempty"`
	// ServerTokenLimit is auto, none, or the number of tokens after which the servers end every reply. See GetTokenLimit.
	ServerTokenLimit string `yaml:"server_token_limit,omitempty"`
	// StreamToolCalls relays tool calls as they are generated, so that their replies cannot be continued.
	StreamToolCalls bool `yaml:"stream_tool_calls,omitempty"`
	// StreamInterval is the number of tokens per chunk that long replies request from the server.
	StreamInterval int `yaml:"stream_interval,omitempty"`
	// NativePriority lets SGLang pause long replies that the gateway cannot preempt.
	NativePriority bool     `yaml:"native_priority,omitempty"`
	Servers        []Server `yaml:"servers,omitempty"`
	// ServersFile and ServersDNS are short forms of Sources. See ListSources.
	ServersFile string   `yaml:"servers_file,omitempty"`
	ServersDNS  string   `yaml:"servers_dns,omitempty"`
	Sources     []Source `yaml:"sources,omitempty"`
	// ServedModels lists the names that the servers may report for their model. By default that is the first one reported.
	ServedModels []string `yaml:"served_models,omitempty"`
	// APIKeyEnv names the environment variable that holds the servers' bearer key.
	APIKeyEnv         string        `yaml:"api_key_env,omitempty"`
	TLS               UpstreamTLS   `yaml:"tls,omitempty"`
	FirstTokenTimeout time.Duration `yaml:"first_token_timeout,omitempty"`
	StallTimeout      time.Duration `yaml:"stall_timeout,omitempty"`
	MaxAttempts       int           `yaml:"max_attempts,omitempty"`
	// ResumeTimeout bounds the wait of a reply that has begun for another slot, and GenerationTimeout a request's duration.
	ResumeTimeout     time.Duration `yaml:"resume_timeout,omitempty"`
	GenerationTimeout time.Duration `yaml:"generation_timeout,omitempty"`
	// Scheduler overrides the top-level section. After parsing it holds the pool's effective settings.
	Scheduler Scheduler `yaml:"scheduler,omitempty"`
}

// maxStreamInterval keeps the gap between chunks within seconds.
const maxStreamInterval = 64

// pathPattern matches a path and a query that need no escaping.
var pathPattern = regexp.MustCompile(`^/([\w./~:@=&?+,-]|%[[:xdigit:]]{2})*$`)

// GetUpstreamModel returns the name under which the servers know the pool's model.
func (p *Pool) GetUpstreamModel() string { return cmp.Or(p.UpstreamModel, p.Model) }

// GetEndpoint returns the only endpoint of an embedding or rerank pool, and otherwise request.Endpoint_CHAT.
func (p *Pool) GetEndpoint() request.Endpoint {
	switch p.Type {
	case "embedding":
		return request.Endpoint_EMBEDDINGS
	case "rerank":
		return request.Endpoint_RERANK
	default:
		return request.Endpoint_CHAT
	}
}

// GetTokenLimit returns the declared token limit of the servers, or the zero value if the gateway must find it.
func (p *Pool) GetTokenLimit() profile.TokenLimitBound {
	if p.ServerTokenLimit == "none" {
		return profile.TokenLimitBound{Minimum: math.MaxInt32}
	}
	if limit, err := strconv.ParseInt(strings.ReplaceAll(p.ServerTokenLimit, "_", ""), 10, 32); err == nil && limit > 0 {
		return profile.TokenLimitBound{Minimum: int(limit), IsExact: true}
	}
	return profile.TokenLimitBound{}
}

// validateEngineKeys checks the keys that select how the pool's servers are addressed.
func (d *document) validateEngineKeys(key string, pool *Pool) {
	pool.Engine, pool.Continuation = cmp.Or(pool.Engine, "auto"), cmp.Or(pool.Continuation, "auto")
	d.normalizeChoice(key+".engine", &pool.Engine, "auto", "vllm", "sglang", "llamacpp", "generic")
	d.normalizeChoice(key+".continuation", &pool.Continuation, "auto", "probed", "prefill", "none")
	if pool.Type != "" {
		d.normalizeChoice(key+".type", &pool.Type, "generation", "embedding", "rerank")
	}
	if pool.GetEndpoint().IsForwarded() { // The probe and the engines' adapters concern only generations.
		pool.Engine, pool.Continuation = "generic", "none"
	}
	pool.CacheIsolation = cmp.Or(pool.CacheIsolation, "require")
	d.normalizeChoice(key+".cache_isolation", &pool.CacheIsolation, "require", "assume")
	if pool.ReasoningContinuation != "" {
		d.normalizeChoice(key+".reasoning_continuation", &pool.ReasoningContinuation, "auto", "field", "markers", "none")
	}
	if markers := pool.ReasoningMarkers; len(markers) > 0 && (len(markers) != 2 || markers[1] == "") {
		d.reportError(key+".reasoning_markers", `expected an opening and a closing marker, such as ["<think>", "</think>"], found %q`, markers)
	}
	limit := strings.ToLower(strings.TrimSpace(pool.ServerTokenLimit))
	if pool.ServerTokenLimit = limit; limit != "" && limit != "auto" && pool.GetTokenLimit().Minimum == 0 {
		d.reportError(key+".server_token_limit", "expected auto, none or 1 to %d tokens, found %q", math.MaxInt32, limit)
	}
	if pool.UpstreamModel = strings.TrimSpace(pool.UpstreamModel); len(pool.UpstreamModel) > maxModelNameBytes {
		d.reportError(key+".upstream_model", "expected at most %d bytes, found %d", maxModelNameBytes, len(pool.UpstreamModel))
	}
	if pool.HealthPath = strings.TrimSpace(pool.HealthPath); pool.HealthPath != "" && !pathPattern.MatchString(pool.HealthPath) {
		d.reportError(key+".health_path", `expected a URL path such as "/v1/models", found %q`, pool.HealthPath)
	}
	if pool.StreamInterval > maxStreamInterval {
		d.reportError(key+".stream_interval", "expected 1 to %d tokens, found %d", maxStreamInterval, pool.StreamInterval)
	}
}
