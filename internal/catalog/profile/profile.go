// Package profile describes a generation server by everything that determines the text of a reply. Servers with equal
// profiles are interchangeable, even within one reply. The package performs no I/O.
package profile

// Engine is the software of a server. The values are those of the pool key engine.
type Engine string

// The supported engines.
const (
	EngineVLLM     Engine = "vllm"
	EngineSGLang   Engine = "sglang"
	EngineLlamaCpp Engine = "llamacpp"
	// EngineGeneric is any server that was not recognized as one of the others.
	EngineGeneric Engine = "generic"
)

// IsRecognized reports whether the engine's behavior is known beyond OpenAI's API.
func (engine Engine) IsRecognized() bool {
	return engine == EngineVLLM || engine == EngineSGLang || engine == EngineLlamaCpp
}

// Encoding is a way to send committed reasoning back to a server.
type Encoding string

const (
	// EncodingField uses the reasoning_content field of the final assistant message.
	EncodingField Encoding = "field"
	// EncodingMarkers puts the reasoning in the message's content, between the model's markers.
	EncodingMarkers Encoding = "markers"
	// EncodingClosingMarker omits the opening marker, for a template whose generation prompt ends in it.
	EncodingClosingMarker Encoding = "closing_marker"
)

// CacheIsolation is the request field that keeps one caller's prompts out of another's prefix cache.
type CacheIsolation string

const (
	// IsolationNone means that the server is not known to have such a field.
	IsolationNone CacheIsolation = ""
	// IsolationUnproven means that the server accepts its engine's field, and gets it, but may ignore it.
	IsolationUnproven CacheIsolation = "unproven"
	// IsolationSalt means that the server keeps one cache for each value of cache_salt.
	IsolationSalt CacheIsolation = "cache_salt"
	// IsolationNoCache means that the server reads no cache for a request with cache_prompt: false.
	IsolationNoCache CacheIsolation = "cache_prompt"
)

// Profile is a comparable value. The zero Profile permits nothing. Its JSON is part of the stored and the sidecar
// format, so a field keeps its name, and the zero value of a new field must mean what the field's absence meant.
type Profile struct {
	Engine Engine `json:"engine,omitzero"`
	// Model is the name under which the server lists its model, which need not be the pool's. It is empty if the
	// server lists none.
	Model string `json:"model,omitzero"`
	// Revision distinguishes the weights that are served under one name. It is empty if nothing reports one.
	Revision string `json:"revision,omitzero"`
	// IsLabelled is set if Revision includes a source's label, which no server can confirm.
	IsLabelled bool `json:"is_labelled,omitzero"`
	// WeightVersion is the label that SGLang gives its weights, and repeats in each unstreamed response.
	WeightVersion string `json:"weight_version,omitzero"`
	// Fingerprint is that of the server's Identity. A connection must show it before it carries a request.
	Fingerprint string `json:"fingerprint,omitzero"`
	// ContextLength bounds the tokens of a prompt and its reply. It is 0 if the server reports no limit.
	ContextLength int `json:"context_length,omitzero"`
	// DefaultTokenLimit ends the reply to a request without a token limit, and MaxTokenLimit every reply. Each is 0 if
	// the server has none, or does not reveal it.
	DefaultTokenLimit int `json:"default_token_limit,omitzero"`
	MaxTokenLimit     int `json:"max_token_limit,omitzero"`
	// HidesTokenLimit is set if the server may have a MaxTokenLimit that only a generation of that length would reveal,
	// and the operator has not opted in. A TokenLimitBound then tells how long a continued reply may be.
	HidesTokenLimit bool `json:"hides_token_limit,omitzero"`

	// SamplingDefaults lists the sampling parameters that the server reports as its defaults, such as
	// "temperature=0.8 top_k=40". It only distinguishes profiles.
	SamplingDefaults string `json:"sampling_defaults,omitzero"`
	// HasOutputPenalty is set if the server may apply a presence or frequency penalty to a request that sets none,
	// and HasRepetitionPenalty likewise. They are also set if the probe could not rule that out.
	HasOutputPenalty     bool `json:"has_output_penalty,omitzero"`
	HasRepetitionPenalty bool `json:"has_repetition_penalty,omitzero"`

	CacheIsolation CacheIsolation `json:"cache_isolation,omitzero"`

	// CanTokenize and CanDetokenize tell whether /tokenize and /detokenize answer, which a proxy may prevent.
	CanTokenize   bool `json:"can_tokenize,omitzero"`
	CanDetokenize bool `json:"can_detokenize,omitzero"`
	// HasUnstreamedOnlyData is set if an unstreamed response holds data that no stream has.
	HasUnstreamedOnlyData bool `json:"has_unstreamed_only_data,omitzero"`

	// ContinuesText is set if a reply can be continued from its committed text: the server has passed the probe, or
	// the operator vouches for it. Otherwise TextObstacle tells why not, and no reply may be cut.
	ContinuesText bool     `json:"continues_text,omitzero"`
	TextObstacle  Obstacle `json:"text_obstacle,omitzero"`
	// IsProbed is set if the server has passed the probe, so that a doubt about a continuation can repeat it.
	IsProbed bool `json:"is_probed,omitzero"`
	// IsOptedIn is set if the pool's continuation is probed or prefill, with which the operator also vouches for the
	// request fields and defaults that the gateway does not know.
	IsOptedIn bool `json:"is_opted_in,omitzero"`
	// ReasoningEncoding is the way in which reasoning is continued. If it is empty although ContinuesText is set,
	// ReasoningObstacle tells why.
	ReasoningEncoding Encoding `json:"reasoning_encoding,omitzero"`
	ReasoningObstacle Obstacle `json:"reasoning_obstacle,omitzero"`
}

// ContinuesReasoning reports whether a reply can be continued from committed reasoning.
func (profile Profile) ContinuesReasoning() bool {
	return profile.ContinuesText && profile.ReasoningEncoding != ""
}

// DisableContinuation rules out every cut.
func (profile *Profile) DisableContinuation(obstacle Obstacle) {
	profile.ContinuesText, profile.IsProbed, profile.TextObstacle = false, false, obstacle
	profile.ReasoningEncoding, profile.ReasoningObstacle = "", ""
}

// IsolatesCallers reports whether the server can be shared by callers who must not learn each other's prompts.
func (profile Profile) IsolatesCallers() bool {
	return profile.CacheIsolation == IsolationSalt || profile.CacheIsolation == IsolationNoCache
}

// HasSameText reports whether both servers draw replies from the same distribution. They may differ in what the
// gateway can do with them, as one server does after a change of its pool's configuration.
func (profile Profile) HasSameText(other Profile) bool {
	return profile.selectTextFields() == other.selectTextFields()
}

func (profile Profile) selectTextFields() Profile {
	return Profile{
		Model: profile.Model, Revision: profile.Revision, ContextLength: profile.ContextLength,
		DefaultTokenLimit: profile.DefaultTokenLimit, MaxTokenLimit: profile.MaxTokenLimit,
		SamplingDefaults: profile.SamplingDefaults,
		HasOutputPenalty: profile.HasOutputPenalty, HasRepetitionPenalty: profile.HasRepetitionPenalty,
	}
}
