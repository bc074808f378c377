package engine

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sort"
	"strings"
	"unicode"

	"github.com/tidwall/gjson"

	"lengthwise/internal/engine/adapter"
	"lengthwise/internal/request"
)

// reasoningEndTokenCount covers the closing marker of reasoning and the whitespace after it, which parsers remove.
const reasoningEndTokenCount = 2

// errHiddenAnswer reports a finished reply whose whole answer the server has counted but not sent. vLLM's streaming tool
// parsers, such as llama3_json, take a leading bracket for a call even in a request without tools.
var errHiddenAnswer = errors.New("the server has generated an answer but not sent it")

// unansweredChoice follows a choice of a chat's stream, until it has visible text or a call.
type unansweredChoice struct {
	// rawTokenIDs lacks a final stop token.
	rawTokenIDs []string
	// hiddenCount is the number of rawTokenIDs after the last chunk with output.
	hiddenCount                            int
	matchedStop                            string
	hasReasoning, hasWhitespace, hasAnswer bool
	// hasRunningCount is set if the server has reported a token count before the choice's last chunk.
	hasRunningCount bool
}

// newUnansweredChoices returns chunkParser.unanswered.
func newUnansweredChoices(attempt *Attempt, plan *attemptPlan) map[int64]*unansweredChoice {
	if attempt.Spec.Endpoint != request.Endpoint_CHAT || !plan.adapter.MayHideFirstTokens || plan.prefix.HasAnswer() ||
		plan.omitsStream || attempt.isProbe() {
		return nil
	}
	return map[int64]*unansweredChoice{}
}

func (parser *chunkParser) recordTokenIDs(choice *choice) {
	state := parser.unanswered[choice.index]
	if state == nil {
		state = new(unansweredChoice)
		parser.unanswered[choice.index] = state
	}
	if state.hasAnswer || choice.hasAnswer() {
		*state = unansweredChoice{hasAnswer: true}
		return
	}
	tokenIDs := choice.tokenIDs.Array()
	if !parser.omitsTokenIDs { // The client may have asked for them.
		tokenIDs = gjson.Get("{"+string(choice.extraFields)+"}", "token_ids").Array()
	}
	state.hasRunningCount = parser.reportedTokenCount > 0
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
	parser.hasFinishedHiddenChoice = parser.hasFinishedHiddenChoice || choice.finishReason != "" && state.hiddenCount > 0
}

// restoreHiddenAnswers adds the answers that the server has sent only as token IDs.
func (stream *stream) restoreHiddenAnswers(ctx context.Context) {
	if !stream.parser.hasFinishedHiddenChoice || !stream.parser.isFinished() {
		return
	}
	post, isComplete := stream.pool.newFinalPostFunc(ctx, stream.attempt.Server), true
	for _, index := range slices.Sorted(maps.Keys(stream.parser.unanswered)) {
		state, buffer := stream.parser.unanswered[index], &stream.buffer
		if state.hiddenCount == 0 || buffer.matchedStop != nil {
			continue
		}
		output, ok := stream.detokenizeChoice(state, len(state.rawTokenIDs), post)
		if !ok {
			return
		}
		switch text := stream.extractHiddenAnswer(state, output); {
		case text == "": // Without tools, the server's parser for whole replies may take markup for text.
			isEmpty := state.matchedStop != "" || strings.TrimSpace(strings.TrimRight(output, "\uFFFD")) == ""
			isComplete = isComplete && (isEmpty || stream.attempt.Spec.OffersTools)
		case index == 0:
			tokenCount := stream.parser.reportedTokenCount - stream.tokenCount
			if stream.containsStop(text) {
				surplusCount := stream.countTokensAfterStop(state, post)
				tokenCount -= surplusCount
				stream.discardLastLogprobs(surplusCount)
			}
			stream.tokenCount += max(1, tokenCount)
			if stream.addPayload(&payload{text: []byte(text)}, max(1, tokenCount)); buffer.matchedStop != nil {
				_ = stream.endAtStop() // The server has already ended the reply.
			}
		default:
			buffer.releaseAll()
			buffer.events = insertTextBeforeCall(buffer.events, index, text)
			buffer.releasedLength = len(buffer.events)
		}
	}
	stream.hasRestoredAnswers = isComplete
}

// detokenizeChoice returns what follows the reasoning in the first tokenCount tokens of a choice, or false after an error.
func (stream *stream) detokenizeChoice(state *unansweredChoice, tokenCount int, post adapter.PostFunc) (string, bool) {
	output := adapter.Detokenize(stream.pool.options.Model, "["+strings.Join(state.rawTokenIDs[:tokenCount], ",")+"]", post)
	return removeReasoning(output, state.hasReasoning, stream.plan.prefix.Markers), output != ""
}

func (stream *stream) containsStop(text string) bool {
	return slices.ContainsFunc(stream.buffer.stops, func(stop []byte) bool { return strings.Contains(text, string(stop)) })
}

// countTokensAfterStop returns the number of tokens that the server generated after the one that completes the stop
// string of a restored answer. After an error it may return fewer.
func (stream *stream) countTokensAfterStop(state *unansweredChoice, post adapter.PostFunc) int {
	ok := true
	surplusCount := sort.Search(state.hiddenCount-1, func(removedCount int) bool {
		var answer string
		if ok {
			answer, ok = stream.detokenizeChoice(state, len(state.rawTokenIDs)-removedCount-1, post)
		}
		return !stream.containsStop(answer)
	})
	if stream.parser.finishReason != "length" && state.matchedStop == "" {
		surplusCount++ // The final stop token.
	}
	return surplusCount
}

// mayFollowHiddenStop reports whether payload has only the logprobs of tokens that a hidden stop string may precede.
func (stream *stream) mayFollowHiddenStop(payload *payload) bool {
	return stream.parser.omitsTokenIDs && stream.parser.unanswered != nil && !stream.parser.hasAnswer &&
		stream.buffer.isOnlyMatcher && payload.isMetadata() && payload.hasUnsentToken()
}

// discardLastLogprobs removes the held chunks that have only the logprobs of the reply's last tokenCount tokens.
func (stream *stream) discardLastLogprobs(tokenCount int) {
	buffer, parser := &stream.buffer, &stream.parser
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

// extractHiddenAnswer returns "" unless output, which follows the reasoning, starts with a bracket that is no markup.
func (stream *stream) extractHiddenAnswer(state *unansweredChoice, output string) string {
	start := strings.TrimLeftFunc(output, unicode.IsSpace)
	if match := markupPattern.FindStringIndex(start); !hiddenStartPattern.MatchString(start) || match != nil && match[0] == 0 {
		return ""
	}
	if state.hasWhitespace {
		output = start
	}
	if state.matchedStop != "" {
		output, _, _ = strings.Cut(output, state.matchedStop)
		if gjson.GetBytes(stream.attempt.Spec.Body, "include_stop_str_in_output").Bool() {
			output += state.matchedStop
		}
	}
	return output
}

// hasHiddenAnswer reports whether a finished chat lacks an answer, although it has more tokens than its reasoning and
// its final token.
func (stream *stream) hasHiddenAnswer() bool {
	parser := &stream.parser
	var hasTokenIDs, hasOutput, hasRunningCount bool
	for _, state := range parser.unanswered {
		hasTokenIDs = hasTokenIDs || len(state.rawTokenIDs) > 0
		hasOutput = hasOutput || state.hasReasoning || state.hasWhitespace
		hasRunningCount = state.hasRunningCount && !stream.hasSeveralChoices
	}
	reasoningCount := int(parser.usage.Get("completion_tokens_details.reasoning_tokens").Int())
	switch {
	case parser.unanswered == nil, parser.hasAnswer, stream.hasRestoredAnswers, stream.buffer.matchedStop != nil:
		return false
	case hasTokenIDs && !parser.hasFinishedHiddenChoice, parser.finishReason != "stop" && parser.finishReason != "length":
		return false
	case parser.finishReason == "length" && stream.attempt.Spec.OffersTools: // The tokens may be a truncated call.
		return false
	case stream.tokenCount > 0: // Without a running count, merged chunks would look like hidden tokens.
		isCountExact := stream.plan.adapter.CountsTokens || hasRunningCount || !hasOutput && reasoningCount == 0
		return isCountExact && stream.hasUnexplainedTokens(stream.tokenCount)
	case stream.outputBytes > len(stream.attempt.Output): // After committed logprobs, a wrong guess fails the attempt.
		return stream.hasUnexplainedTokens(reasoningCount)
	case parser.finishReason == "length":
		return parser.reportedTokenCount > reasoningCount
	default:
		return parser.reportedTokenCount > reasoningCount+1
	}
}

// hasUnexplainedTokens reports whether the server has counted more tokens after the first knownCount than empty answers
// can have: for each choice, its markup, its final token and one for each byte of a stop string that the server matches.
func (stream *stream) hasUnexplainedTokens(knownCount int) bool {
	countPerChoice := reasoningEndTokenCount + 1 + stream.getMaxServerStopLength()
	return stream.parser.reportedTokenCount-knownCount > len(stream.parser.unanswered)*countPerChoice
}

// getMaxServerStopLength returns the length of the longest stop string that the server has received, or 0.
func (stream *stream) getMaxServerStopLength() (length int) {
	if !stream.buffer.isOnlyMatcher {
		for _, stop := range gjson.GetBytes(stream.attempt.Spec.Body, "stop").ForEach {
			length = max(length, len(stop.Str))
		}
	}
	return length
}
