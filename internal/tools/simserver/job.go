package simserver

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"math"
	"strings"
	"unicode"

	"github.com/tidwall/gjson"

	"lengthwise/internal/tools/simtext"
)

const (
	chatPath       = "/v1/chat/completions"
	maxChoiceCount = 128
)

var errUnknownModel = errors.New("unknown model")

// job is a validated generation request.
type job struct {
	chat, stream                  bool
	includeUsage, continuousUsage bool
	logprobs, reasoning, greedy   bool
	choiceCount, maxTokenCount    int
	stops                         []string
	// jsonKey, if set, wraps the text in a JSON object with this one key.
	jsonKey string
	// toolName, if set, is the tool whose arguments hold the tokens from toolCallIndex on.
	toolName      string
	toolCallIndex int

	// input is the concatenated text of the prompt and the prefix.
	input string
	// prefix is the suffix of input that belongs to reply.
	prefix string
	// needsSeparator is set when the reply starts directly after the caller's own prefill.
	needsSeparator bool
	reply          simtext.Reply
}

func (j *job) getPromptTokenCount() int { return CountPromptTokens(len(j.input) - len(j.prefix)) }

// requestFields holds the top-level fields of a request body.
type requestFields map[string]gjson.Result

func parseJob(body io.Reader, chat bool, options *Options) (*job, error) {
	var text strings.Builder
	if _, err := io.Copy(&text, body); err != nil {
		return nil, fmt.Errorf("read request body: %w", err)
	}
	if !gjson.Valid(text.String()) {
		return nil, errors.New("the request body is not valid JSON")
	}
	fields := requestFields(gjson.Parse(text.String()).Map())
	if model := fields["model"].Str; model != "" && model != options.Model {
		return nil, fmt.Errorf("%w: model=%q, expected %q", errUnknownModel, model, options.Model)
	}
	j := &job{chat: chat}
	if err := cmp.Or(j.parseLimits(fields), j.parseInput(fields, options.Quirks)); err != nil {
		return nil, err
	}
	j.parseFormat(fields)
	if limit, tokenCount := options.MaxInputTokenCount, CountPromptTokens(len(j.input)); limit > 0 && tokenCount > limit {
		return nil, fmt.Errorf("this model's maximum context length is %d tokens, and the input has %d", limit, tokenCount)
	}
	return j, nil
}

// getPositiveInteger returns 0 for an absent or null field.
func (fields requestFields) getPositiveInteger(name string, limit int64) (int, error) {
	field := fields[name]
	if field.Type != gjson.Null && (field.Type != gjson.Number || field.Int() < 1 || field.Int() > limit) {
		return 0, fmt.Errorf("%s=%.40s, expected 1 to %d", name, field.Raw, limit)
	}
	return int(field.Int()), nil
}

func (j *job) parseLimits(fields requestFields) error {
	choiceCount, choiceError := fields.getPositiveInteger("n", maxChoiceCount)
	limit, limitError := fields.getPositiveInteger("max_completion_tokens", math.MaxInt32)
	legacyLimit, legacyLimitError := fields.getPositiveInteger("max_tokens", math.MaxInt32)
	j.choiceCount, j.maxTokenCount = max(choiceCount, 1), cmp.Or(limit, legacyLimit, math.MaxInt)
	for _, stop := range fields["stop"].Array() {
		if stop.Str != "" {
			j.stops = append(j.stops, stop.Str)
		}
	}
	return cmp.Or(choiceError, limitError, legacyLimitError)
}

func (j *job) parseFormat(fields requestFields) {
	j.stream = fields["stream"].Bool()
	j.includeUsage = fields["stream_options"].Get("include_usage").Bool()
	j.continuousUsage = j.includeUsage && fields["stream_options"].Get("continuous_usage_stats").Bool()
	j.logprobs = fields["logprobs"].Type == gjson.True || fields["logprobs"].Type == gjson.Number
	j.greedy = fields["temperature"].Type == gjson.Number && fields["temperature"].Num == 0
	if !j.chat {
		return
	}
	j.reasoning = fields["reasoning_effort"].Str != "" && fields["reasoning_effort"].Str != "none"
	toolChoice, format := fields["tool_choice"], fields["response_format"]
	if callIndex := fields["sim_tool_call_after"]; toolChoice.Str == "required" || toolChoice.IsObject() || callIndex.Exists() {
		j.toolName = cmp.Or(toolChoice.Get("function.name").Str, fields["tools"].Get("0.function.name").Str, "tool")
		j.toolCallIndex, j.jsonKey = int(callIndex.Int()), "text"
	} else if strings.HasPrefix(format.Get("type").Str, "json_") {
		j.jsonKey = cmp.Or(format.Get("json_schema.schema.properties.@keys.0").Str, "text")
	}
}

func (j *job) parseInput(fields requestFields, quirks Quirks) error {
	// The open text is the part of the input at whose end a prefix of the reply may be.
	closedText, openText := "", fields["prompt"].Str
	if j.chat {
		var err error
		if closedText, openText, err = splitMessages(fields, quirks); err != nil {
			return err
		}
	} else if fields["prompt"].Type != gjson.String {
		return errors.New("prompt: expected a string")
	}
	j.input = closedText + openText

	explicitReply := fields[simtext.FieldName]
	if !explicitReply.Exists() { // A router that drops unknown fields still forwards a JSON string in metadata.
		explicitReply = gjson.Parse(fields["metadata"].Get(simtext.FieldName).Str)
	}
	switch {
	case explicitReply.Exists():
		j.reply = simtext.Reply{Nonce: explicitReply.Get("nonce").Uint(), TokenCount: int(explicitReply.Get("tokens").Int())}
		if j.reply.TokenCount < 1 {
			return fmt.Errorf("%s.tokens=%d, expected at least 1", simtext.FieldName, j.reply.TokenCount)
		}
		if j.prefix = openText; !j.chat {
			j.prefix = findReplyPrefix(j.reply, openText)
		}
	case j.chat:
		j.reply = deriveReply(extractContent(fields["messages"].Get(`@reverse.#(role=="user").content`)))
		j.prefix = findReplyPrefix(j.reply, openText)
		j.needsSeparator = j.prefix == "" && openText != "" && !strings.HasSuffix(openText, " ")
	default:
		j.reply, j.prefix = deriveCompletionReply(openText)
	}
	return nil
}

// splitMessages returns the text of the complete messages and that of the message to continue.
func splitMessages(fields requestFields, quirks Quirks) (closedText, openText string, err error) {
	messages := fields["messages"].Array()
	if !fields["messages"].IsArray() || len(messages) == 0 {
		return "", "", errors.New("messages: expected a non-empty array")
	}
	if fields["continue_final_message"].Bool() && quirks.Continuation != ContinuationIgnore {
		if quirks.Continuation == ContinuationReject {
			return "", "", errors.New("continue_final_message is not supported")
		}
		if quirks.RequireBothFlags && fields["add_generation_prompt"].Type != gjson.False {
			return "", "", errors.New("continue_final_message=true requires add_generation_prompt=false")
		}
		lastIndex := len(messages) - 1
		messages, openText = messages[:lastIndex], extractContent(messages[lastIndex].Get("content"))
		if quirks.TrimPrefix {
			openText = strings.TrimRightFunc(openText, unicode.IsSpace)
		}
	}
	var builder strings.Builder
	for _, message := range messages {
		builder.WriteString(extractContent(message.Get("content")))
	}
	return builder.String(), openText, nil
}

// extractContent returns the text of a string or of an array of content parts.
func extractContent(content gjson.Result) string {
	if !content.IsArray() {
		return content.Str
	}
	var builder strings.Builder
	for _, part := range content.Array() {
		builder.WriteString(part.Get("text").Str)
	}
	return builder.String()
}
