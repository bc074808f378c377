package messages

import (
	"cmp"
	"encoding/json"
	"math"
	"net/http"

	"github.com/tidwall/gjson"

	"lengthwise/internal/api/eventstream"
	"lengthwise/internal/api/translation"
	"lengthwise/internal/base/jsonwrite"
	"lengthwise/internal/openai"
	"lengthwise/internal/request"
)

var errorTypesByStatus = map[int]string{
	http.StatusUnauthorized:          "authentication_error",
	http.StatusForbidden:             "permission_error",
	http.StatusNotFound:              "not_found_error",
	http.StatusRequestEntityTooLarge: "request_too_large",
	http.StatusTooManyRequests:       "rate_limit_error",
	http.StatusServiceUnavailable:    "overloaded_error",
	http.StatusGatewayTimeout:        "timeout_error",
}

type messageObject struct {
	ID      string        `json:"id"`
	Type    string        `json:"type"`
	Role    string        `json:"role"`
	Model   string        `json:"model"`
	Content []blockObject `json:"content"`
	stopObject
	Usage usageObject `json:"usage"`
}

type stopObject struct {
	StopReason   *string `json:"stop_reason"`
	StopSequence *string `json:"stop_sequence"`
}

type usageObject struct {
	InputTokens          int64    `json:"input_tokens"`
	CacheReadInputTokens int64    `json:"cache_read_input_tokens"`
	OutputTokens         int64    `json:"output_tokens"`
	Estimated            []string `json:"estimated,omitempty"`
}

type blockObject struct {
	Type      string          `json:"type"`
	Text      *string         `json:"text,omitzero"`
	Thinking  *string         `json:"thinking,omitzero"`
	Signature *string         `json:"signature,omitzero"`
	ID        string          `json:"id,omitzero"`
	Name      *string         `json:"name,omitzero"`
	Input     json.RawMessage `json:"input,omitzero"`
}

// BuildMessage returns the Message of a completed view.
func BuildMessage(id request.ID, view request.View, presentation Presentation) []byte {
	renderer := NewRenderer(id, view.Spec, presentation)
	eventstream.NewCursor(renderer, math.MaxInt).Advance(nil, view)
	message := renderer.newMessage()
	for _, block := range renderer.blocks {
		text := block.text
		if renderer.isTextOmitted(block) {
			text = nil
		}
		message.Content = append(message.Content, block.buildObject(text, renderer.buildSignature(block)))
	}
	message.stopObject, message.Usage = renderer.buildStop(view.Result), renderer.convertUsage(view.Result.Usage)
	return jsonwrite.Encode(message)
}

// EncodeError returns the response body or SSE data of err. The gateway's code is an additional field.
func EncodeError(err *openai.Error) []byte {
	errorType := "api_error"
	if err.Status >= http.StatusBadRequest && err.Status < http.StatusInternalServerError {
		errorType = "invalid_request_error"
	}
	type errorObject struct {
		Type    string `json:"type"`
		Message string `json:"message"`
		Code    string `json:"code,omitzero"`
	}
	return jsonwrite.Encode(struct {
		Type  string      `json:"type"`
		Error errorObject `json:"error"`
	}{"error", errorObject{cmp.Or(errorTypesByStatus[err.Status], errorType), err.Message, err.Code}})
}

func (renderer *Renderer) newMessage() messageObject {
	return messageObject{ID: renderer.id.String(), Type: "message", Role: "assistant", Model: renderer.model, Content: []blockObject{}}
}

func (renderer *Renderer) buildStop(result *request.Result) stopObject {
	choice := gjson.GetBytes(result.FinalChunk, "choices.0")
	stopSequence := cmp.Or(choice.Get("stop_reason").Str, choice.Get("matched_stop").Str) // vLLM's and SGLang's fields.
	switch ending := translation.ClassifyEnding(result.FinishReason); {
	case renderer.hasNoOutput:
		return stopObject{StopReason: new("max_tokens")}
	case choice.Get(openai.ContextFilledField).Bool() && renderer.presentation.Version >= 3:
		return stopObject{StopReason: new("model_context_window_exceeded")}
	case ending == translation.Truncated:
		return stopObject{StopReason: new("max_tokens")}
	case ending == translation.Filtered || renderer.hasRefusal:
		return stopObject{StopReason: new("refusal")}
	case len(renderer.callBlocks) > 0:
		return stopObject{StopReason: new("tool_use")}
	case stopSequence != "":
		return stopObject{StopReason: new("stop_sequence"), StopSequence: &stopSequence}
	default:
		return stopObject{StopReason: new("end_turn")}
	}
}

// convertUsage counts cached tokens apart from input_tokens, as the API does.
func (renderer *Renderer) convertUsage(stored *request.Usage) usageObject {
	promptCount := int64(stored.GetPromptTokenCount())
	cachedCount := min(gjson.GetBytes(stored.GetDetails(), "prompt_tokens_details.cached_tokens").Int(), promptCount)
	usage := usageObject{
		InputTokens: promptCount - cachedCount, CacheReadInputTokens: cachedCount,
		OutputTokens: int64(stored.GetCompletionTokenCount()),
		Estimated: stored.ListEstimates(request.CountNames{
			Input: "input_tokens", Cached: "cache_read_input_tokens", Output: "output_tokens",
		}),
	}
	if renderer.hasNoOutput {
		usage.OutputTokens = 0
	}
	return usage
}

func (block *block) buildObject(text []byte, signature string) blockObject {
	switch block.channel {
	case translation.Reasoning:
		return blockObject{Type: "thinking", Thinking: new(string(text)), Signature: &signature}
	case translation.ToolArguments:
		return blockObject{Type: "tool_use", ID: block.callID, Name: &block.call.Name, Input: translation.ConvertArguments(text)}
	default:
		return blockObject{Type: "text", Text: new(string(text))}
	}
}
