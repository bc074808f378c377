package engine

import (
	"errors"
	"maps"
	"slices"
	"sort"
	"strings"
	"unicode"

	"github.com/tidwall/gjson"

	"lengthwise/internal/engine/adapter"
	"lengthwise/internal/openai"
	"lengthwise/internal/request"
)

// reasoningEndTokenCount covers the closing marker of reasoning and the whitespace after it, which parsers remove.
const reasoningEndTokenCount = 2

// errHiddenAnswer reports a finished reply whose answer the server has counted but not sent, and that is not restored.
var errHiddenAnswer = errors.New("the server has generated an answer but not sent it")

// hiddenAnswerFilter restores from token IDs the answers that vLLM's streaming tool parsers hide. Parsers such as
// llama3_json take a leading bracket for a call, even in a request without tools. A nil filter restores nothing.
type hiddenAnswerFilter struct {
	model   string
	markers adapter.Markers
	spec    *request.Spec
	// ownsTokenIDs is set if the gateway, and not the client, has asked for token IDs.
	ownsTokenIDs bool
	// start is nil unless a hidden start must be restored although text follows it. The server's own stream lacks that
	// start too, but its unstreamed response has it.
	start *hiddenStart

	choices map[int64]*unansweredChoice
	// hasAnswer is set once any choice has more than reasoning, whitespace and metadata.
	hasAnswer bool
	// hasFinishedHiddenChoice is set once a choice has ended in hidden tokens.
	hasFinishedHiddenChoice bool
	// isRestored is set once restoreAnswers has examined all hidden tokens.
	isRestored bool
}

// unansweredChoice follows a choice of a chat's stream, until it has visible text or a call.
type unansweredChoice struct {
	// rawTokenIDs lacks a final stop token.
	rawTokenIDs []string
	// hiddenCount is the number of rawTokenIDs after the last chunk with output.
	hiddenCount                            int
	matchedStop                            string
	hasReasoning, hasWhitespace, hasAnswer bool
}

func newHiddenAnswerFilter(model string, attempt *Attempt, plan *attemptPlan, body *adapter.Body) *hiddenAnswerFilter {
	if attempt.Spec.Endpoint != request.Endpoint_CHAT || !plan.adapter.MayHideFirstTokens || plan.prefix.HasAnswer() ||
		plan.omitsStream {
		return nil
	}
	filter := &hiddenAnswerFilter{
		model: model, markers: plan.prefix.Markers, spec: attempt.Spec, ownsTokenIDs: body.AddedEventBytes > 0,
		choices: map[int64]*unansweredChoice{},
	}
	if plan.rules.IsUnstreamed() {
		filter.start = &hiddenStart{isDelayed: !body.OmitsStops && openai.GetParameter(body.Data, "stop").Exists()}
	}
	return filter
}

// recordChoice receives each choice of a chunk that the parser reads in full.
func (filter *hiddenAnswerFilter) recordChoice(choice choice) {
	state := filter.choices[choice.index]
	if state == nil {
		state = new(unansweredChoice)
		filter.choices[choice.index] = state
	}
	if state.hasAnswer {
		return
	}
	tokenIDs := choice.tokenIDs.Array()
	if !filter.ownsTokenIDs { // The client may have asked for them.
		tokenIDs = gjson.Get("{"+string(choice.extraFields)+"}", "token_ids").Array()
	}
	if choice.hasAnswer() {
		filter.start.recordFirstText(*state, &choice, tokenIDs)
		*state, filter.hasAnswer = unansweredChoice{hasAnswer: true}, true
		return
	}
	state.matchedStop = gjson.Get("{"+string(choice.stopFields)+"}", "stop_reason").Str
	if choice.finishReason != "" && choice.finishReason != "length" && state.matchedStop == "" {
		tokenIDs = tokenIDs[:max(0, len(tokenIDs)-1)]
	}
	for _, tokenID := range tokenIDs {
		state.rawTokenIDs = append(state.rawTokenIDs, strings.Clone(tokenID.Raw))
	}
	if state.hiddenCount += len(tokenIDs); choice.reasoning.Exists() && choice.finishReason != "stop" {
		state.hiddenCount = 0
	}
	state.hasReasoning = state.hasReasoning || choice.reasoning.Exists()
	state.hasWhitespace = state.hasWhitespace || choice.text.Exists()
	if choice.finishReason != "" && state.hiddenCount > 0 {
		filter.hasFinishedHiddenChoice = true
	}
}

// filterPayload precedes the buffer. It returns true if the reply must be withheld from payload on.
func (filter *hiddenAnswerFilter) filterPayload(payload *payload, buffer *outputBuffer) bool {
	if filter == nil {
		return false
	}
	if !filter.hasAnswer && !isBlank(payload.text) { // The parser's fast path has no choice.
		filter.choices[0], filter.hasAnswer = &unansweredChoice{hasAnswer: true}, true
	}
	// A restored answer must precede its choice's finish_reason.
	buffer.holdsAll = buffer.holdsAll || filter.hasFinishedHiddenChoice
	return filter.start.locateText(buffer)
}

// restoreAnswers adds to a finished stream the text that the server has sent only as token IDs.
func (filter *hiddenAnswerFilter) restoreAnswers(stream *stream, post adapter.PostFunc) {
	if filter == nil || !filter.hasFinishedHiddenChoice && !filter.start.isPending() ||
		!stream.parser.isFinished() {
		return
	}
	buffer, isComplete := &stream.buffer, true
	if filter.start.isPending() && !filter.restoreStart(buffer, post) {
		return
	}
	for _, index := range slices.Sorted(maps.Keys(filter.choices)) {
		state := filter.choices[index]
		if state.hiddenCount == 0 || buffer.matchedStop != nil {
			continue
		}
		output, ok := filter.detokenizeChoice(state, len(state.rawTokenIDs), post)
		if !ok {
			return
		}
		switch text := filter.extractAnswer(state, output); {
		case text == "": // Without tools, the server's parser for whole replies may take markup for text.
			isEmpty := state.matchedStop != "" || strings.TrimSpace(strings.TrimRight(output, "\uFFFD")) == ""
			isComplete = isComplete && (isEmpty || filter.spec.OffersTools)
		case index == 0:
			filter.addAnswer(stream, text, post)
		default:
			buffer.releaseAll()
			buffer.events = insertTextBeforeCall(buffer.events, index, text)
			buffer.releasedLength = len(buffer.events)
		}
	}
	filter.isRestored = isComplete
}

// addAnswer relays the whole answer of choice 0, up to its stop string.
func (filter *hiddenAnswerFilter) addAnswer(stream *stream, text string, post adapter.PostFunc) {
	tokenCount := stream.parser.reportedTokenCount - stream.tokenCount
	if state := filter.choices[0]; stream.buffer.containsStop(text) {
		surplusCount := filter.countTokensAfterStop(state, &stream.buffer, post)
		if stream.parser.finishReason != "length" && state.matchedStop == "" {
			surplusCount++ // The final stop token.
		}
		tokenCount -= surplusCount
		discardLastLogprobs(&stream.parser, &stream.buffer, surplusCount)
	}
	stream.tokenCount += max(1, tokenCount)
	if stream.addPayload(&payload{text: []byte(text)}, max(1, tokenCount)); stream.buffer.matchedStop != nil {
		_ = stream.endAtStop() // The server has already ended the reply.
	}
}

// detokenizeChoice returns what follows the reasoning in a choice's first tokenCount tokens, or false after an error.
func (filter *hiddenAnswerFilter) detokenizeChoice(
	state *unansweredChoice, tokenCount int, post adapter.PostFunc,
) (string, bool) {
	output := adapter.Detokenize(filter.model, "["+strings.Join(state.rawTokenIDs[:tokenCount], ",")+"]", post)
	return removeReasoning(output, state.hasReasoning, filter.markers), output != ""
}

// countTokensAfterStop returns the number of hidden tokens after the one that completes the stop string of a restored
// answer. After an error it may return fewer.
func (filter *hiddenAnswerFilter) countTokensAfterStop(
	state *unansweredChoice, buffer *outputBuffer, post adapter.PostFunc,
) int {
	ok := true
	return sort.Search(state.hiddenCount-1, func(removedCount int) bool {
		var answer string
		if ok {
			answer, ok = filter.detokenizeChoice(state, len(state.rawTokenIDs)-removedCount-1, post)
		}
		return !buffer.containsStop(answer)
	})
}

// mayFollowHiddenStop reports whether payload has only the logprobs of tokens that a hidden stop string may precede.
func (filter *hiddenAnswerFilter) mayFollowHiddenStop(payload *payload, buffer *outputBuffer) bool {
	return filter != nil && filter.ownsTokenIDs && !filter.hasAnswer && buffer.isOnlyMatcher &&
		payload.isMetadata() && payload.hasUnsentToken()
}

// discardLastLogprobs removes the held chunks that have only the logprobs of the reply's last tokenCount tokens.
func discardLastLogprobs(parser *chunkParser, buffer *outputBuffer, tokenCount int) {
	if tokenCount -= int(gjson.Get("{"+string(parser.finalChoiceFields)+"}", "logprobs.content.#").Int()); tokenCount < 0 {
		return
	}
	parser.finalChoiceFields = nil
	for index, held := range slices.Backward(buffer.held) {
		start := len(buffer.events) - held.encodedLength
		event, _ := buffer.events[start:].DecodeEvent()
		entryCount := int(gjson.GetBytes(event.Data, "choices.0.logprobs.content.#").Int())
		if tokenCount -= entryCount; held.tokenCount > 0 || entryCount == 0 || tokenCount < 0 {
			return
		}
		buffer.held, buffer.events = buffer.held[:index], buffer.events[:start]
	}
}

// extractAnswer returns "" unless output, which follows the reasoning, starts with a bracket that is no markup.
func (filter *hiddenAnswerFilter) extractAnswer(state *unansweredChoice, output string) string {
	start := strings.TrimLeftFunc(output, unicode.IsSpace)
	if match := markupPattern.FindStringIndex(start); !hiddenStartPattern.MatchString(start) || match != nil && match[0] == 0 {
		return ""
	}
	if state.hasWhitespace {
		output = start
	}
	if state.matchedStop != "" {
		output, _, _ = strings.Cut(output, state.matchedStop)
		if openai.GetParameter(filter.spec.Body, "include_stop_str_in_output").Bool() {
			output += state.matchedStop
		}
	}
	return output
}

// lacksAnswer reports whether a finished stream still lacks a hidden answer or start. Without token IDs, the server's
// count shows an answer if it exceeds, for each choice, its markup, its final token and its stop string.
func (filter *hiddenAnswerFilter) lacksAnswer(stream *stream) bool {
	if filter == nil || filter.start.isPending() {
		return filter != nil
	}
	parser, hasTokenIDs := &stream.parser, false
	for _, state := range filter.choices {
		hasTokenIDs = hasTokenIDs || len(state.rawTokenIDs) > 0
	}
	switch reason := parser.finishReason; {
	case filter.hasAnswer, filter.isRestored, stream.buffer.matchedStop != nil:
		return false
	case reason != "stop" && (reason != "length" || filter.spec.OffersTools): // The tokens may be a truncated call.
		return false
	case hasTokenIDs && stream.tokenCount == 0:
		return filter.hasFinishedHiddenChoice
	case hasTokenIDs && !filter.hasFinishedHiddenChoice:
		return false
	}
	countPerChoice := 1
	if !stream.buffer.isOnlyMatcher {
		for _, stop := range openai.GetParameter(filter.spec.Body, "stop").ForEach {
			countPerChoice = max(countPerChoice, 1+len(stop.Str))
		}
	}
	if stream.tokenCount > 0 || len(filter.choices) > 1 {
		countPerChoice += reasoningEndTokenCount
	}
	reasoningCount := int(parser.usage.Get("completion_tokens_details.reasoning_tokens").Int())
	return parser.reportedTokenCount-max(stream.tokenCount, reasoningCount) > max(1, len(filter.choices))*countPerChoice
}
