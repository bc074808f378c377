package simserver

import (
	"fmt"
	"net/http"
	"time"
)

// The engines that a server can imitate.
const (
	EnginePlain    = "plain"
	EngineVLLM     = "vllm"
	EngineSGLang   = "sglang"
	EngineLlamaCpp = "llamacpp"
)

// ContinuationMode is a server's reaction to continue_final_message.
type ContinuationMode string

const (
	// ContinuationHonor continues the final assistant message. It is the default.
	ContinuationHonor ContinuationMode = "honor"
	// ContinuationReject answers with status 400.
	ContinuationReject ContinuationMode = "reject"
	// ContinuationIgnore silently starts a new turn.
	ContinuationIgnore ContinuationMode = "ignore"
)

// PrefillEffect is a server's reaction to one form of reasoning in the message to continue. Every effect has status 200.
type PrefillEffect uint8

const (
	// PrefillExact continues the reply.
	PrefillExact PrefillEffect = iota
	// PrefillAddsBlock continues the reply, after the template has added an empty reasoning block to the prompt.
	PrefillAddsBlock
	// PrefillLeaksReasoning closes the reasoning, so its remainder is sent as content, unless the prompt is truncated.
	PrefillLeaksReasoning
	// PrefillLeaksMarker sends the remaining reasoning and its closing marker as content.
	PrefillLeaksMarker
	// PrefillDropsReasoning ignores the reasoning and generates it again. A started answer continues as reasoning.
	PrefillDropsReasoning
)

// PrefillEffects has one effect per form. The reasoning is in the message's reasoning_content or
// reasoning field, or between <think> markers in its content. It is closed once the answer has started.
type PrefillEffects struct{ OpenField, ClosedField, OpenMarker, ClosedMarker PrefillEffect }

// Quirks are behaviors in which real engines differ.
type Quirks struct {
	// Engine selects owned_by in /v1/models, the load endpoints and the engine's own request and response fields.
	Engine       string
	Continuation ContinuationMode
	Prefill      PrefillEffects
	// RequireBothFlags rejects continue_final_message unless add_generation_prompt is false.
	RequireBothFlags bool
	// ImplicitPrefill continues a final assistant message without continue_final_message.
	ImplicitPrefill bool
	// TrimPrefix drops the prefix's trailing whitespace, as many chat templates do.
	TrimPrefix bool
	// ContinuesGrammar continues the JSON object of a response_format after a prefix, instead of starting a second one.
	ContinuesGrammar bool
	// MarkerLineFeeds streams the line feeds beside the reasoning markers.
	MarkerLineFeeds bool
	// StopLag withholds the last (longest stop string - 1) bytes unless the request sets include_stop_str_in_output,
	// so chunks end inside words. A prefix that ends inside a word is continued with the next word, which corrupts the text.
	StopLag bool
	// BuffersToolCalls sends nothing from the start of a tool call to its end.
	BuffersToolCalls bool
	// TrailingSpaces ends each token with a space instead of starting the next one with it.
	TrailingSpaces bool
	// TokensPerChunk merges that many tokens into each chunk after the first.
	TokensPerChunk int
	// EarlyHeaders sends a stream's headers before the request has a slot.
	EarlyHeaders bool
	// RefusalStatus is the status of RefuseWhenFull. The default is 429.
	RefusalStatus int
	// RefuseInStream reports the refusal as an error frame in a stream with status 200.
	RefuseInStream bool
	// FlatErrors omits the enclosing "error" object from error responses.
	FlatErrors bool
	// ReleaseDelay is how long a slot stays busy after a disconnect. By default
	// it stays busy until the next token is due, for at most one token's time.
	ReleaseDelay time.Duration
	// IdleTimeout, if positive, closes idle keep-alive connections.
	IdleTimeout time.Duration
}

// GetEngineQuirks returns the behavior of engine, as observed with Qwen3's template on vLLM 0.36, SGLang 1.0 and llama.cpp b9222.
func GetEngineQuirks(engine string) (Quirks, error) {
	const idleTimeout = 5 * time.Second
	switch engine {
	case EnginePlain:
		return Quirks{}, nil
	case EngineVLLM:
		return Quirks{
			Engine: engine, Prefill: PrefillEffects{OpenField: PrefillLeaksReasoning, OpenMarker: PrefillAddsBlock},
			RequireBothFlags: true, TrimPrefix: true, MarkerLineFeeds: true, StopLag: true, EarlyHeaders: true,
			RefusalStatus: http.StatusServiceUnavailable, IdleTimeout: idleTimeout,
		}, nil
	case EngineSGLang:
		return Quirks{
			Engine: engine, Prefill: PrefillEffects{OpenField: PrefillDropsReasoning, ClosedField: PrefillDropsReasoning},
			MarkerLineFeeds: true, RefusalStatus: http.StatusServiceUnavailable, RefuseInStream: true, FlatErrors: true, IdleTimeout: idleTimeout,
		}, nil
	case EngineLlamaCpp:
		return Quirks{
			Engine: engine, Prefill: PrefillEffects{OpenMarker: PrefillLeaksMarker, ClosedMarker: PrefillAddsBlock},
			ImplicitPrefill: true, ContinuesGrammar: true, IdleTimeout: idleTimeout,
		}, nil
	}
	return Quirks{}, fmt.Errorf("engine=%q, expected %s, %s, %s or %s", engine, EnginePlain, EngineVLLM, EngineSGLang, EngineLlamaCpp)
}
