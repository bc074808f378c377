package engine

import (
	"slices"
	"strconv"

	"github.com/tidwall/gjson"

	"lengthwise/internal/openai"
	"lengthwise/internal/request"
)

// addedFieldBytes covers the fields that buildRequestBody adds to the client's.
const addedFieldBytes = 256

// requestBody is the JSON sent to the server, and the parameters that affect how its reply is read.
type requestBody struct {
	data []byte
	// prefix is the committed reply text.
	prefix      string
	stops       []string
	offersTools bool
	// hasSeveralChoices is set for n above 1 or several prompts.
	hasSeveralChoices bool
	// keepsTimings is set if the client itself asked for llama.cpp's timings in every chunk.
	keepsTimings bool
}

// buildRequestBody copies the client's fields, turns streaming and usage on and,
// after an earlier attempt, appends the committed text and reduces the token limits.
func buildRequestBody(attempt Attempt, continuable, isLlamaCpp bool) requestBody {
	root := gjson.ParseBytes(attempt.Spec.Body)
	prefix := openai.ExtractText(attempt.Output)
	isChat := attempt.Spec.Endpoint == request.Endpoint_CHAT
	continuesChat := prefix != "" && isChat
	body := requestBody{prefix: prefix}
	var streamOptions gjson.Result
	data := append(make([]byte, 0, len(root.Raw)+len(prefix)+len(prefix)/8+addedFieldBytes), '{')
	for key, value := range root.ForEach {
		body.noteParameter(key.Str, value)
		switch name := key.Str; {
		case name == "stream", name == "timings_per_token":
		case name == "stream_options":
			streamOptions = value
		case continuesChat && (name == "continue_final_message" || name == "add_generation_prompt"):
		case continuesChat && name == "messages":
			// llama.cpp treats a final assistant message as a prefill even without the flag.
			data = appendContinuedMessages(appendKey(data, key.Raw), value, prefix, isLlamaCpp || root.Get("continue_final_message").Bool())
		case prefix != "" && !isChat && name == "prompt":
			data = appendContinuedPrompt(appendKey(data, key.Raw), value, prefix)
		case isTokenLimit(name) && value.Int() > 0:
			data = strconv.AppendInt(appendKey(data, key.Raw), reduceTokenLimit(name, value.Int(), attempt.TokenCount), 10)
		default:
			data = appendField(data, key.Raw, value.Raw)
		}
	}
	if continuesChat {
		data = append(data, `,"continue_final_message":true,"add_generation_prompt":false`...)
	}
	if body.keepsTimings || continuable && isLlamaCpp {
		data = append(data, `,"timings_per_token":true`...)
	}
	body.data = append(appendStreamFields(data, streamOptions, continuable), '}')
	return body
}

func (body *requestBody) noteParameter(name string, value gjson.Result) {
	switch name {
	case "stop":
		for _, stop := range value.ForEach {
			if stop.Str != "" {
				body.stops = append(body.stops, stop.Str)
			}
		}
	case "tools", "functions":
		body.offersTools = body.offersTools || !isEmptyValue(value)
	case "n":
		body.hasSeveralChoices = body.hasSeveralChoices || value.Int() > 1
	case "prompt":
		body.hasSeveralChoices = body.hasSeveralChoices || value.IsArray() && value.Get("1").Exists() && value.Get("1").Type != gjson.Number
	case "timings_per_token":
		body.keepsTimings = value.Bool()
	}
}

func isTokenLimit(name string) bool {
	return slices.Contains([]string{"max_tokens", "max_completion_tokens", "n_predict", "min_tokens"}, name)
}

func reduceTokenLimit(name string, limit int64, tokenCount int) int64 {
	if name == "min_tokens" {
		return max(0, limit-int64(tokenCount))
	}
	return max(1, limit-int64(tokenCount))
}

// appendStreamFields asks for a running token count if the reply may be cut, because one chunk can hold several tokens.
func appendStreamFields(data []byte, clientOptions gjson.Result, continuable bool) []byte {
	data = append(data, `,"stream":true,"stream_options":{"include_usage":true`...)
	if continuable {
		data = append(data, `,"continuous_usage_stats":true`...)
	}
	for key, value := range clientOptions.ForEach {
		if key.Str != "" && key.Str != "include_usage" && key.Str != "continuous_usage_stats" {
			data = appendField(data, key.Raw, value.Raw)
		}
	}
	return append(data, '}')
}

// appendContinuedMessages adds prefix as a final assistant message, or to the client's own prefill.
func appendContinuedMessages(data []byte, messages gjson.Result, prefix string, allowsPrefill bool) []byte {
	elements := messages.Array()
	final := gjson.Parse(`{"role":"assistant"}`)
	if last := len(elements) - 1; allowsPrefill && elements[last].Get("role").Str == "assistant" {
		elements, final = elements[:last], elements[last]
	}
	data = append(data, '[')
	for _, message := range elements {
		data = append(append(data, message.Raw...), ',')
	}
	data = append(data, '{')
	for key, value := range final.ForEach {
		if key.Str != "content" {
			data = appendField(data, key.Raw, value.Raw)
		}
	}
	data = appendContinuedContent(appendKey(data, `"content"`), final.Get("content"), prefix)
	return append(data, "}]"...)
}

// appendContinuedContent extends the last text part, because engines join separate parts with a line feed.
func appendContinuedContent(data []byte, content gjson.Result, prefix string) []byte {
	if !content.IsArray() {
		return gjson.AppendJSONString(data, content.Str+prefix)
	}
	parts := content.Array()
	if last := len(parts) - 1; last >= 0 && parts[last].Get("type").Str == "text" {
		parts, prefix = parts[:last], parts[last].Get("text").Str+prefix
	}
	data = append(data, '[')
	for _, part := range parts {
		data = append(append(data, part.Raw...), ',')
	}
	return append(gjson.AppendJSONString(append(data, `{"type":"text","text":`...), prefix), "}]"...)
}

func appendContinuedPrompt(data []byte, prompt gjson.Result, prefix string) []byte {
	if prompt.IsArray() {
		prompt = prompt.Get("0")
	}
	return gjson.AppendJSONString(data, prompt.Str+prefix)
}
