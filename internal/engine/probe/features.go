package probe

import (
	"crypto/rand"
	"fmt"

	"github.com/tidwall/gjson"

	"lengthwise/internal/base/jsonwrite"
	"lengthwise/internal/catalog/profile"
	"lengthwise/internal/engine/adapter"
)

const (
	usageFields      = `,"stream_options":{"include_usage":true}`
	invalidSaltField = `,"cache_salt":{"probe":1}`
)

// recognizeEngine asks a server that lists no engine for each engine's own response fields. A proxy that passes those
// on also passes the fields on which a continuation depends.
func (session *session) recognizeEngine(listed profile.Engine) profile.Engine {
	options := session.options
	switch {
	case options.Engine != "auto":
		return profile.Engine(options.Engine)
	case listed.IsRecognized():
		return listed
	case !options.isProbed():
		return profile.EngineGeneric
	}
	generateWith := func(fields string) *sample {
		body := session.buildBody(adapter.ChatPath, "Hi", oneTokenFields+fields)
		return session.generateSample(adapter.ChatPath, body)
	}
	switch reply := generateWith(usageFields + `,"timings_per_token":true,"return_output_ids_in_sglext":true`); {
	case reply.hasChunkWith("sglext.output_ids"):
		return profile.EngineSGLang
	case reply.hasChunkWith("timings.predicted_n"):
		return profile.EngineLlamaCpp
	case generateWith(`,"return_token_ids":true`).hasChunkWith("prompt_token_ids.0"): // SGLang rejects that field.
		return profile.EngineVLLM
	default:
		return profile.EngineGeneric
	}
}

func (session *session) describeEndpoints() {
	described := &session.profile
	tokenIDs := session.tokenizeRepeatedWord()
	described.CanTokenize = tokenIDs.Get("0").Type == gjson.Number
	// A proxy may pass only the second path, and every vocabulary has this token.
	text := session.fetchJSON("/detokenize", fmt.Appendf(nil, `{"model":%s,"tokens":[%d]}`,
		jsonwrite.Quote(session.options.Model), fallbackTokenID))
	described.CanDetokenize = len(text.Get("[prompt,text,content]").Array()) > 0
	if described.Engine == profile.EngineVLLM {
		reply := session.fetchJSON(adapter.ChatPath, session.buildBody(adapter.ChatPath, "Hi", `,"max_tokens":1`))
		described.HasUnstreamedOnlyData = reply.Get("choices.0.routed_experts").Type != gjson.Null
	}
}

// tokenizeRepeatedWord returns an array of token IDs, or an empty result. llama.cpp reads content instead of prompt.
func (session *session) tokenizeRepeatedWord() gjson.Result {
	return session.fetchJSON("/tokenize", fmt.Appendf(nil,
		`{"model":%s,"prompt":%[2]q,"content":%[2]q,"add_special_tokens":false}`,
		jsonwrite.Quote(session.options.Model), repeatedWord)).Get("tokens")
}

// describeCacheIsolation sends the engine's field with a prompt that is cached unless the field takes effect. No
// report of a cache hit proves nothing, because vLLM and SGLang report none by default.
func (session *session) describeCacheIsolation() {
	isolation, field := profile.IsolationSalt, fmt.Sprintf(`,"cache_salt":%q`, rand.Text())
	if session.profile.Engine == profile.EngineLlamaCpp {
		isolation, field = profile.IsolationNoCache, `,"cache_prompt":false`
	}
	generateWith := func(path, fields string) *sample {
		return session.generateSample(path, session.buildBody(path, probePrompt, oneTokenFields+usageFields+fields))
	}
	path, previous := adapter.ChatPath, session.original
	if previous == nil {
		previous = generateWith(path, "")
	}
	if previous.rejection != nil { // A base model has no chat template.
		if path = completionsPath; generateWith(path, "").rejection != nil {
			return
		}
	}
	switch reply := generateWith(path, previous.parameters+field); {
	case reply.rejection != nil || reply.cachedTokenCount > 0:
	case isolation == profile.IsolationNoCache && reply.hasCachedTokenCount(),
		// An engine that lacks the field, or a proxy that drops it, accepts any value.
		isolation == profile.IsolationSalt &&
			isContentRejection(getStatus(generateWith(path, previous.parameters+invalidSaltField).rejection)),
		generateWith(path, previous.parameters).cachedTokenCount > 0:
		session.profile.CacheIsolation = isolation
	default:
		session.profile.CacheIsolation = profile.IsolationUnproven
	}
}
