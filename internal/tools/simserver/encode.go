package simserver

import (
	"fmt"
	"strconv"
	"time"

	"lengthwise/internal/tools/simtext"
)

const (
	doneFrame = "data: [DONE]\n\n"
	// tokenLogprob is ln(1/4): simtext picks one of four words.
	tokenLogprob = "-1.386294"
)

// encoder renders the chunks or the single response of an attempt into a reused buffer.
type encoder struct {
	job    *job
	engine string
	// envelope is the JSON that precedes the first choice of every chunk or response.
	envelope []byte
	buffer   []byte

	inputTokenCount, cachedTokenCount, outputTokenCount int
	hasFinished                                         bool
}

func newEncoder(j *job, engine string, attemptID uint64, modelJSON []byte) encoder {
	idPrefix, object := "cmpl", "text_completion"
	if j.chat {
		if idPrefix, object = "chatcmpl", "chat.completion"; j.stream {
			object += ".chunk"
		}
	}
	return encoder{job: j, engine: engine, envelope: fmt.Appendf(nil, `{"id":"%s-%016x","object":%q,"created":%d,"model":%s,"choices":[`,
		idPrefix, attemptID, object, time.Now().Unix(), modelJSON)}
}

func (e *encoder) appendText(text string) { e.buffer = append(e.buffer, text...) }

func (e *encoder) appendInteger(prefix string, value int) {
	e.buffer = strconv.AppendInt(append(e.buffer, prefix...), int64(value), 10)
}

// appendMember starts an object member or array element, after a comma unless it is the first.
func (e *encoder) appendMember(text string) {
	if last := e.buffer[len(e.buffer)-1]; last != '{' && last != '[' {
		e.buffer = append(e.buffer, ',')
	}
	e.appendText(text)
}

func (e *encoder) openChunk() { e.buffer = append(append(e.buffer, "data: "...), e.envelope...) }

func (e *encoder) closeChunk(includeUsage bool) {
	e.closeEnvelope(includeUsage)
	e.appendText("\n\n")
}

func (e *encoder) closeEnvelope(includeUsage bool) {
	e.appendText("]")
	if includeUsage {
		e.appendInteger(`,"usage":{"prompt_tokens":`, e.inputTokenCount)
		e.appendInteger(`,"completion_tokens":`, e.outputTokenCount)
		e.appendInteger(`,"total_tokens":`, e.inputTokenCount+e.outputTokenCount)
		if e.cachedTokenCount > 0 {
			e.appendInteger(`,"prompt_tokens_details":{"cached_tokens":`, e.cachedTokenCount)
			e.appendText("}")
		}
		e.appendText("}")
	}
	if e.engine == EngineLlamaCpp && (e.job.timingsPerToken || e.hasFinished) {
		e.appendInteger(`,"timings":{"cache_n":`, e.cachedTokenCount)
		e.appendInteger(`,"prompt_n":`, e.inputTokenCount-e.cachedTokenCount)
		e.appendInteger(`,"predicted_n":`, e.outputTokenCount)
		e.appendText("}")
	}
	e.appendText("}")
}

func (e *encoder) appendRoleChunks() {
	for index := range e.job.choiceCount {
		e.openChunk()
		e.appendInteger(`{"index":`, index)
		e.appendText(`,"delta":{"role":"assistant","content":""},"logprobs":null,"finish_reason":null}`)
		e.closeChunk(e.job.continuousUsage)
	}
}

// appendChunks renders one chunk for each choice whose end has not been rendered.
func (e *encoder) appendChunks(choices []choice) {
	for index := range choices {
		if c := &choices[index]; !c.finishEncoded {
			e.openChunk()
			e.appendChoice(c)
			e.closeChunk(e.job.continuousUsage)
		}
	}
}

func (e *encoder) appendStreamEnd() {
	if e.job.includeUsage {
		e.openChunk()
		e.closeChunk(true)
	}
	e.appendText(doneFrame)
}

func (e *encoder) appendErrorFrame(status int, message string) {
	e.buffer = fmt.Appendf(e.buffer, "data: %s\n\n%s", encodeError(status, message, false), doneFrame)
}

// appendResponse renders the body of a non-streaming response.
func (e *encoder) appendResponse(choices []choice) {
	e.buffer = append(e.buffer, e.envelope...)
	for index := range choices {
		e.appendMember("")
		e.appendChoice(&choices[index])
	}
	e.closeEnvelope(true)
}

func (e *encoder) appendChoice(c *choice) {
	e.appendInteger(`{"index":`, c.index)
	if e.job.chat {
		e.appendMessage(c)
	} else {
		e.appendText(`,"text":`)
		e.buffer = c.appendPending(e.buffer, simtext.ChannelContent)
	}
	e.appendLogprobs(c.logprobTokens)
	c.logprobTokens = c.logprobTokens[:0]
	if c.finishEncoded = c.finishReason != ""; c.finishEncoded {
		e.hasFinished = true
		e.appendText(`,"finish_reason":"` + c.finishReason + `"}`)
	} else {
		e.appendText(`,"finish_reason":null}`)
	}
}

func (e *encoder) appendMessage(c *choice) {
	if e.job.stream {
		e.appendText(`,"delta":{`)
	} else {
		e.appendText(`,"message":{"role":"assistant"`)
	}
	hasReasoning, hasArguments := len(c.pending[simtext.ChannelReasoning]) > 0, len(c.pending[simtext.ChannelArguments]) > 0
	if hasReasoning {
		key := `"reasoning_content":`
		if e.engine == EngineVLLM {
			key = `"reasoning":`
		}
		e.appendMember(key)
		e.buffer = c.appendPending(e.buffer, simtext.ChannelReasoning)
	}
	if len(c.pending[simtext.ChannelContent]) > 0 || !hasReasoning && !hasArguments {
		e.appendMember(`"content":`)
		e.buffer = c.appendPending(e.buffer, simtext.ChannelContent)
	}
	if hasArguments {
		e.appendToolCall(c)
	}
	e.appendText("}")
}

func (e *encoder) appendToolCall(c *choice) {
	e.appendMember(`"tool_calls":[{`)
	if e.job.stream {
		e.appendText(`"index":0`)
	}
	if c.toolCallEncoded {
		e.appendMember(`"function":{`)
	} else {
		e.appendMember(fmt.Sprintf(`"id":"call_%016x","type":"function","function":{"name":`, c.answer.GetChecksum()))
		e.buffer = appendJSONString(e.buffer, e.job.toolName)
		c.toolCallEncoded = true
	}
	e.appendMember(`"arguments":`)
	e.buffer = c.appendPending(e.buffer, simtext.ChannelArguments)
	e.appendText("}}]")
}

func (e *encoder) appendLogprobs(tokens []string) {
	switch {
	case len(tokens) == 0:
		e.appendText(`,"logprobs":null`)
		return
	case e.job.chat:
		e.appendText(`,"logprobs":{"content":[`)
		for _, token := range tokens {
			e.appendMember(`{"token":"` + token + `","logprob":` + tokenLogprob + `,"bytes":null,"top_logprobs":[]}`)
		}
	default:
		e.appendText(`,"logprobs":{"tokens":[`)
		for _, token := range tokens {
			e.appendMember(`"` + token + `"`)
		}
		e.appendText(`],"token_logprobs":[`)
		for range tokens {
			e.appendMember(tokenLogprob)
		}
	}
	e.appendText("]}")
}

// appendJSONString quotes text without the allocations of encoding/json.
func appendJSONString[Text string | []byte](buffer []byte, text Text) []byte {
	buffer = append(buffer, '"')
	for index := range len(text) {
		switch character := text[index]; {
		case character == '"' || character == '\\':
			buffer = append(buffer, '\\', character)
		case character == '\n':
			buffer = append(buffer, `\n`...)
		case character < ' ':
			buffer = fmt.Appendf(buffer, `\u%04x`, character)
		default:
			buffer = append(buffer, character)
		}
	}
	return append(buffer, '"')
}
