package simserver

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"math"
	"net/http"
	"strings"
	"unsafe"

	"github.com/tidwall/gjson"

	"lengthwise/internal/base/jsonindex"
	"lengthwise/internal/tools/simtext"
)

const (
	chatPath        = "/v1/chat/completions"
	maxChoiceCount  = 128
	maxNestingDepth = 1024
)

var errUnknownModel = errors.New("unknown model")

// job is a validated generation request.
type job struct {
	chat, stream                  bool
	includeUsage, continuousUsage bool
	logprobs, greedy              bool
	// includesStop and hidesReasoning are vLLM's include_stop_str_in_output=true and include_reasoning=false.
	includesStop, hidesReasoning bool
	// timingsPerToken adds llama.cpp's timings to every chunk.
	timingsPerToken                            bool
	choiceCount, maxTokenCount, tokensPerChunk int
	stops                                      []string
	// objectOpener, if set, starts the JSON object that holds the answer from toolCallIndex on.
	objectOpener string
	// toolName, if set, is the tool whose arguments that object is.
	toolName      string
	toolCallIndex int

	reply           simtext.Reply
	isReplyExplicit bool
	// input is the concatenated text of the prompt and the prefixes.
	input string
	// cacheSalt, unless it is empty, separates input from equal inputs with another salt in the prefix cache.
	cacheSalt string
	// promptTokenCount excludes the prefixes.
	promptTokenCount              int
	prefill                       prefill
	reasoningPrefix, answerPrefix textPrefix
	// hasObjectPrefix is set if the prefill's content starts with objectOpener, and hasObjectSuffix if it also closes that object.
	hasObjectPrefix, hasObjectSuffix bool
}

// requestFields holds the top-level fields of a request body.
type requestFields map[string]gjson.Result

// readFields also returns the field messages, whose index spares another pass over a long prompt.
func readFields(writer http.ResponseWriter, request *http.Request) (requestFields, jsonindex.Value, error) {
	body := bytes.NewBuffer(make([]byte, 0, min(max(request.ContentLength, 0), maxBodyBytes)+bytes.MinRead))
	if _, err := body.ReadFrom(http.MaxBytesReader(writer, request.Body, maxBodyBytes)); err != nil {
		return nil, jsonindex.Value{}, fmt.Errorf("read request body: %w", err)
	}
	root, isValid := jsonindex.Parse(unsafe.String(unsafe.SliceData(body.Bytes()), body.Len()), maxNestingDepth)
	if !isValid {
		return nil, root, errors.New("the request body is not valid JSON")
	}
	fields := requestFields{}
	for key, value := range root.VisitChildren {
		if key.Raw != "" && !fields[key.GetText()].Exists() {
			fields[key.GetText()] = value.BuildResult()
		}
	}
	return fields, root.GetMember("messages"), nil
}

func parseJob(writer http.ResponseWriter, request *http.Request, options *Options) (*job, error) {
	fields, messages, err := readFields(writer, request)
	if err != nil {
		return nil, err
	}
	if model := fields["model"].Str; model != "" && model != options.Model {
		return nil, fmt.Errorf("%w: model=%q, expected %q", errUnknownModel, model, options.Model)
	}
	if minimum := fields["min_tokens"].Int(); minimum >= math.MaxInt32 { // The gateway asks vLLM for its limits in this way.
		return nil, fmt.Errorf("min_tokens=%d, expected less than %d", minimum, math.MaxInt32)
	}
	j, quirks := &job{chat: request.URL.Path == chatPath}, &options.Quirks
	parseInput := func() error {
		if j.chat {
			return j.parseMessages(fields, messages, quirks)
		}
		return j.parsePrompt(fields)
	}
	j.parseStreamOptions(fields, quirks)
	if err := cmp.Or(j.parseCacheSalt(fields, quirks.Engine), j.parseLimits(fields), j.parseExplicitReply(fields),
		parseInput()); err != nil {
		return nil, err
	}
	tokenCount := CountPromptTokens(len(j.input))
	if limit := cmp.Or(options.MaxInputTokenCount, options.ContextLength-1); limit > 0 && tokenCount > limit {
		return nil, fmt.Errorf("this model's maximum context length is %d tokens, and the input has %d", limit, tokenCount)
	}
	if options.ContextLength > 0 {
		j.maxTokenCount = min(j.maxTokenCount, options.ContextLength-tokenCount)
	}
	if quirks.Engine == EngineSGLang && fields["ignore_eos"].Bool() && !j.isReplyExplicit && j.maxTokenCount < math.MaxInt32 {
		j.reply.TokenCount = max(j.reply.TokenCount, j.maxTokenCount+1) // The gateway measures a token limit in this way.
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

func (j *job) parseStreamOptions(fields requestFields, quirks *Quirks) {
	j.stream, j.tokensPerChunk = fields["stream"].Bool(), quirks.TokensPerChunk
	j.includeUsage = fields["stream_options"].Get("include_usage").Bool()
	j.continuousUsage = j.includeUsage && fields["stream_options"].Get("continuous_usage_stats").Bool()
	j.logprobs = fields["logprobs"].Type == gjson.True || fields["logprobs"].Type == gjson.Number
	j.greedy = fields["temperature"].Type == gjson.Number && fields["temperature"].Num == 0
	switch quirks.Engine {
	case EngineVLLM:
		j.includesStop, j.hidesReasoning = fields["include_stop_str_in_output"].Bool(), fields["include_reasoning"].Type == gjson.False
		j.tokensPerChunk = max(j.tokensPerChunk, int(fields["stream_interval"].Int()))
	case EngineLlamaCpp:
		j.continuousUsage, j.timingsPerToken = false, fields["timings_per_token"].Bool()
	}
}

func (j *job) parseExplicitReply(fields requestFields) error {
	field := fields[simtext.FieldName]
	if !field.Exists() { // A router that drops unknown fields still forwards a JSON string in metadata.
		field = gjson.Parse(fields["metadata"].Get(simtext.FieldName).Str)
	}
	if j.isReplyExplicit = field.Exists(); !j.isReplyExplicit {
		return nil
	}
	j.reply = simtext.Reply{Nonce: field.Get("nonce").Uint(), TokenCount: int(field.Get("tokens").Int())}
	if j.chat {
		j.reply.ReasoningTokenCount, j.reply.CallTokenCount = int(field.Get("reasoning_tokens").Int()), int(field.Get("call_tokens").Int())
	}
	reply := j.reply
	if min(reply.ReasoningTokenCount, reply.CallTokenCount) < 0 || reply.GetAnswerTokenCount() < max(1, reply.CallTokenCount) {
		return fmt.Errorf("%s.tokens=%d, expected at least 1 and call_tokens=%d more than reasoning_tokens=%d, neither of them negative",
			simtext.FieldName, reply.TokenCount, reply.CallTokenCount, reply.ReasoningTokenCount)
	}
	return nil
}

// parsePrompt reads the input of a legacy completion, at whose end a prefix of the reply may be.
func (j *job) parsePrompt(fields requestFields) error {
	if fields["prompt"].Type != gjson.String {
		return errors.New("prompt: expected a string")
	}
	if j.input = fields["prompt"].Str; j.isReplyExplicit {
		j.answerPrefix.text = findReplyPrefix(j.reply, j.input)
	} else {
		j.reply, j.answerPrefix.text = deriveCompletionReply(j.input)
	}
	j.promptTokenCount = CountPromptTokens(len(j.input) - len(j.answerPrefix.text))
	return nil
}

func (j *job) parseMessages(fields requestFields, messages jsonindex.Value, quirks *Quirks) error {
	closedText, open, err := splitMessages(fields, messages, quirks)
	if err != nil {
		return err
	}
	open.truncateReasoning(fields, closedText)
	j.input, j.promptTokenCount, j.prefill = closedText+open.reasoning+open.content, CountPromptTokens(len(closedText)), open
	if !j.isReplyExplicit {
		j.reply = deriveReply(extractContent(fields["messages"].Get(`@reverse.#(role=="user").content`)))
	}
	effort := fields["reasoning_effort"].Str
	enablesReasoning := effort != "" && effort != "none" || fields["chat_template_kwargs"].Get("enable_thinking").Bool()
	if j.reply.ReasoningTokenCount == 0 && (enablesReasoning || open.isReasoningOpen || open.reasoning != "") {
		j.reply.TokenCount, j.reply.ReasoningTokenCount = j.reply.TokenCount+defaultReasoningTokenCount, defaultReasoningTokenCount
	}
	j.parseFormat(fields)
	j.applyPrefill()
	return nil
}

func (j *job) parseFormat(fields requestFields) {
	toolChoice, format, callIndex := fields["tool_choice"], fields["response_format"], fields["sim_tool_call_after"]
	objectKey := simtext.ObjectKey
	switch {
	case j.reply.CallTokenCount > 0 || toolChoice.Str == "required" || toolChoice.IsObject() || callIndex.Exists():
		j.toolName = cmp.Or(toolChoice.Get("function.name").Str, fields["tools"].Get("0.function.name").Str, "tool")
		if j.toolCallIndex = int(callIndex.Int()); j.reply.CallTokenCount > 0 {
			j.toolCallIndex = j.reply.GetAnswerTokenCount() - j.reply.CallTokenCount
		}
	case strings.HasPrefix(format.Get("type").Str, "json_"):
		objectKey = cmp.Or(format.Get("json_schema.schema.properties.@keys.0").Str, objectKey)
	default:
		return
	}
	j.objectOpener = string(appendJSONString([]byte{'{'}, objectKey)) + `:"`
}
