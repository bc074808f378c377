// Package completion renders a request's committed state in the chat and legacy
// completion formats, as a stream or as one result. It performs no I/O.
package completion

import (
	"fmt"

	"lengthwise/internal/api/eventstream"
	"lengthwise/internal/base/jsonwrite"
	"lengthwise/internal/openai"
	"lengthwise/internal/request"
)

// dialect holds the JSON fragments in which the two endpoints differ.
type dialect struct {
	chunkObject, resultObject string
	// openingChunk is choice 0 before any output, in the form of a ChunkEvent.
	openingChunk           string
	textPrefix, textSuffix string
	emptyDelta             string
}

var (
	chatDialect = dialect{
		chunkObject: "chat.completion.chunk", resultObject: "chat.completion",
		openingChunk: `{"choices":[{"index":0,"delta":{"role":"assistant","content":""},"finish_reason":null}]}`,
		textPrefix:   `"choices":[{"index":0,"delta":{"content":`, textSuffix: `},"finish_reason":null}]}`,
		emptyDelta: `"delta":{}`,
	}
	legacyDialect = dialect{
		chunkObject: "text_completion", resultObject: "text_completion",
		textPrefix: `"choices":[{"index":0,"text":`, textSuffix: `,"finish_reason":null}]}`,
		emptyDelta: `"text":""`,
	}
)

func selectDialect(spec *request.Spec) *dialect {
	if spec.GetEndpoint() == request.Endpoint_CHAT {
		return &chatDialect
	}
	return &legacyDialect
}

var reasoningPrefixes = map[request.EventKind]string{
	request.ReasoningContentEvent: `"choices":[{"index":0,"delta":{"reasoning_content":`,
	request.ReasoningEvent:        `"choices":[{"index":0,"delta":{"reasoning":`,
}

// getPlainPrefix returns what precedes the quoted data of an event that is not a ChunkEvent.
func (dialect *dialect) getPlainPrefix(kind request.EventKind) string {
	if kind == request.TextEvent {
		return dialect.textPrefix
	}
	return reasoningPrefixes[kind]
}

// buildFinishChunk returns choice 0's last chunk, in the form of a ChunkEvent.
func (dialect *dialect) buildFinishChunk(result *request.Result) []byte {
	if len(result.FinalChunk) > 0 {
		return result.FinalChunk
	}
	return fmt.Appendf(nil, `{"choices":[{"index":0,%s,"finish_reason":%s}]}`, dialect.emptyDelta, jsonwrite.Encode(result.FinishReason))
}

// buildEnvelope returns the fields that open every chunk and result, and a comma.
func buildEnvelope(id request.ID, object string, spec *request.Spec) []byte {
	envelope := fmt.Appendf(nil, `{"id":"%s","object":"%s","created":%d,"model":%s,`,
		id, object, id.Time().Unix(), jsonwrite.Encode(spec.GetServedModel()))
	if tier := spec.GetServiceTier(); tier != "" {
		return fmt.Appendf(envelope, `"service_tier":%s,`, jsonwrite.Encode(tier))
	}
	return envelope
}

var countNames = request.CountNames{
	Input: "prompt_tokens", Cached: "cached_tokens", Output: "completion_tokens", Reasoning: "reasoning_tokens",
}

// EncodeUsage returns the OpenAI usage object.
func EncodeUsage(usage *request.Usage) []byte {
	promptCount, completionCount := int64(usage.GetPromptTokenCount()), int64(usage.GetCompletionTokenCount())
	encoded := fmt.Appendf(nil, `{"prompt_tokens":%d,"completion_tokens":%d,"total_tokens":%d`, promptCount, completionCount,
		promptCount+completionCount)
	if estimates := usage.ListEstimates(countNames); len(estimates) > 0 {
		encoded = append(append(encoded, `,"estimated":`...), jsonwrite.Encode(estimates)...)
	}
	if details := usage.GetDetails(); len(details) > len("{}") {
		return append(append(encoded, ','), details[1:]...)
	}
	return append(encoded, '}')
}

// Renderer is the eventstream.Renderer of chat and legacy completion chunks.
type Renderer struct {
	dialect      *dialect
	envelope     []byte
	includeUsage bool
	// envelopeBuffer holds envelope, unless the model's name is long. That saves a cache miss for each update.
	envelopeBuffer [176]byte
}

// NewRenderer returns a renderer that does not retain spec.
func NewRenderer(id request.ID, spec *request.Spec, includeUsage bool) *Renderer {
	dialect := selectDialect(spec)
	envelope := buildEnvelope(id, dialect.chunkObject, spec)
	renderer := &Renderer{dialect: dialect, includeUsage: includeUsage}
	renderer.envelope = append(renderer.envelopeBuffer[:0], envelope...)
	return renderer
}

// GetFirstNumber returns 1, so that Last-Event-ID 0 means the whole stream.
func (renderer *Renderer) GetFirstNumber() int { return 1 }

// RenderStart emits the role chunk of a chat completion.
func (renderer *Renderer) RenderStart(encoder *eventstream.Encoder) {
	if chunk := renderer.dialect.openingChunk; chunk != "" {
		renderer.renderChunk(encoder, []byte(chunk))
	}
}

// RenderEvent emits one chunk. It does not allocate.
func (renderer *Renderer) RenderEvent(encoder *eventstream.Encoder, event request.Event) {
	if event.Kind == request.ChunkEvent {
		renderer.renderChunk(encoder, event.Data)
		return
	}
	encoder.BeginEvent("")
	encoder.AppendBytes(renderer.envelope)
	encoder.AppendString(renderer.dialect.getPlainPrefix(event.Kind))
	encoder.AppendQuoted(event.Data)
	encoder.AppendString(renderer.dialect.textSuffix)
	encoder.EndEvent()
}

// RenderEnd emits one error event, or the finish chunk, the usage chunk if requested, and [DONE].
func (renderer *Renderer) RenderEnd(encoder *eventstream.Encoder, view request.View) bool {
	lastData := []byte("[DONE]")
	if failure := view.Result.Failure; failure != nil {
		lastData = openai.ConvertFailure(failure).EncodeBody()
	} else {
		renderer.renderChunk(encoder, renderer.dialect.buildFinishChunk(view.Result))
		if renderer.includeUsage {
			renderer.renderChunk(encoder, fmt.Appendf(nil, `{"choices":[],"usage":%s}`, EncodeUsage(view.Result.Usage)))
		}
	}
	encoder.BeginEvent("")
	encoder.AppendBytes(lastData)
	encoder.EndEvent()
	return false
}

func (renderer *Renderer) renderChunk(encoder *eventstream.Encoder, chunk []byte) {
	encoder.BeginEvent("")
	encoder.AppendBytes(renderer.envelope)
	encoder.AppendBytes(chunk[1:])
	encoder.EndEvent()
}
