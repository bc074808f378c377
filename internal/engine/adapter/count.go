package adapter

import (
	"errors"
	"fmt"

	"github.com/tidwall/gjson"

	"lengthwise/internal/base/jsonwrite"
)

// ErrCannotCount reports an engine that has no known way to count a chat's tokens.
var ErrCannotCount = errors.New("the engine does not count tokens")

// CountPromptTokens returns the size of the prompt that the server builds from a chat request. It generates nothing.
func (adapter *Adapter) CountPromptTokens(chatBody []byte, post PostFunc) (int, error) {
	body := []byte{'{'}
	for key, value := range gjson.ParseBytes(chatBody).ForEach {
		switch key.Str {
		case "messages":
			body = appendCountedMessages(jsonwrite.AppendKey(body, key.Raw), value)
		case "add_generation_prompt":
			if adapter != SGLang { // Its chat endpoint ignores that field in a prefill, and its /tokenize rejects it.
				body = jsonwrite.AppendField(body, key.Raw, value.Raw)
			}
		case "model", "tools", "chat_template_kwargs", "continue_final_message":
			body = jsonwrite.AppendField(body, key.Raw, value.Raw)
		}
	}
	body, countPath := append(body, '}'), "count"
	if adapter.rendersTemplate {
		rendered, err := post("/apply-template", body)
		if err != nil {
			return 0, err
		}
		body = fmt.Appendf(nil, `{"content":%s,"add_special":true}`, gjson.GetBytes(rendered, "prompt").Raw)
		countPath = "tokens.#"
	} else if !adapter.tokenizesMessages {
		return 0, ErrCannotCount
	}
	response, err := post(tokenizePath, body)
	if err != nil {
		return 0, err
	}
	if count := gjson.GetBytes(response, countPath).Int(); count > 0 && gjson.ValidBytes(response) {
		return int(count), nil
	}
	return 0, fmt.Errorf("%s returned no complete count in %d bytes", tokenizePath, len(response))
}

// appendCountedMessages gives reasoning both of its names. vLLM's /tokenize ignores reasoning_content.
func appendCountedMessages(data []byte, messages gjson.Result) []byte {
	data = append(data, '[')
	for _, message := range messages.ForEach {
		data = jsonwrite.AppendItem(data, message.Raw)
		if reasoning := message.Get("reasoning_content"); reasoning.Str != "" && !message.Get("reasoning").Exists() {
			data = append(jsonwrite.AppendField(data[:len(data)-1], `"reasoning"`, reasoning.Raw), '}')
		}
	}
	return append(data, ']')
}
