package probe

import (
	"errors"
	"fmt"
	"math"
	"regexp"

	"github.com/tidwall/gjson"

	"lengthwise/internal/base/jsonwrite"
	"lengthwise/internal/catalog/profile"
	"lengthwise/internal/engine/adapter"
	"lengthwise/internal/openai"
)

var (
	// effectiveLimitPattern matches vLLM's rejection of a min_tokens above the token limit that it has computed.
	effectiveLimitPattern = regexp.MustCompile(`min_tokens must be less than or equal to max_tokens=(\d+)`)
	// contextLengthPattern matches the rejections of a token limit that exceeds the context, by vLLM and SGLang.
	contextLengthPattern = regexp.MustCompile(
		`(?:max_model_len=|maximum context length (?:is|of) |supports at most )(\d+)`)
)

// describeTokenLimits obtains the limits from the answers to requests, because no engine lists them.
func (session *session) describeTokenLimits() {
	described, model := &session.profile, jsonwrite.Quote(session.options.Model)
	switch described.Engine {
	case profile.EngineLlamaCpp: // The grammar ends the reply after one character.
		const field = "generation_settings/n_predict"
		response := session.fetchJSON("/completion", fmt.Appendf(nil,
			`{"model":%s,"prompt":"Hi","grammar":"root ::= \"a\"","response_fields":[%q]}`, model, field))
		described.DefaultTokenLimit = readCount(response.Get(field))
	case profile.EngineVLLM:
		unreachableMinimum := fmt.Sprintf(`,"stream":true,"min_tokens":%d`, math.MaxInt32)
		findChatLimit := func(prompt string) int {
			body := session.buildBody(adapter.ChatPath, prompt, unreachableMinimum)
			return session.findInRejection(adapter.ChatPath, body, effectiveLimitPattern)
		}
		// A limit that depends on the prompt's size is the end of the context.
		if limit := findChatLimit("Hi"); limit > 0 && limit == findChatLimit("Hi to you all") {
			described.DefaultTokenLimit = limit
		}
		if requested := described.ContextLength - 1; requested > 0 {
			const format = `{"model":%s,"prompt":[1],"max_tokens":%d%s}`
			body := fmt.Appendf(nil, format, model, requested, unreachableMinimum)
			if limit := session.findInRejection(completionsPath, body, effectiveLimitPattern); limit < requested {
				described.MaxTokenLimit = limit
			}
		}
	}
}

// findContextLength returns the length by which a proxied engine rejects tokenLimit, or 0.
func (session *session) findContextLength(tokenLimit int) int {
	if !session.isProxied {
		return 0
	}
	body := session.buildBody(adapter.ChatPath, "Hi", fmt.Sprintf(`,"stream":true,"max_tokens":%d`, tokenLimit))
	return session.findInRejection(adapter.ChatPath, body, contextLengthPattern)
}

// findInRejection returns the number that pattern captures in the server's rejection of a streamed request, or 0.
func (session *session) findInRejection(path string, body []byte, pattern *regexp.Regexp) int {
	if rejection, ok := errors.AsType[*openai.Error](session.generateSample(path, body).rejection); ok {
		if match := pattern.FindStringSubmatch(rejection.Message); match != nil {
			return readCount(gjson.Parse(match[1]))
		}
	}
	return 0
}
