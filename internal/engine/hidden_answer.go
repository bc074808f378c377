package engine

import (
	"context"
	"errors"
	"maps"
	"slices"
	"strings"
	"unicode"

	"github.com/tidwall/gjson"

	"lengthwise/internal/engine/adapter"
)

// reasoningEndTokenCount covers the closing marker of reasoning and the whitespace after it, which parsers remove.
const reasoningEndTokenCount = 2

// errHiddenAnswer reports a finished reply whose whole answer the server has counted but not sent. vLLM's streaming tool
// parsers, such as llama3_json, take a leading bracket for a call even in a request without tools.
var errHiddenAnswer = errors.New("the server has generated an answer but not sent it")

// unansweredChoice follows a choice of a stream with token IDs, until it has visible text or a call.
type unansweredChoice struct {
	// rawTokenIDs lacks a final stop token.
	rawTokenIDs []string
	// hiddenCount is the number of rawTokenIDs after the last chunk with output.
	hiddenCount                            int
	matchedStop                            string
	hasReasoning, hasWhitespace, hasAnswer bool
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
	post := stream.pool.newFinalPostFunc(ctx, stream.attempt.Server)
	for _, index := range slices.Sorted(maps.Keys(stream.parser.unanswered)) {
		state, buffer := stream.parser.unanswered[index], &stream.buffer
		if state.hiddenCount == 0 || buffer.matchedStop != nil {
			continue
		}
		output := adapter.Detokenize(stream.pool.options.Model, "["+strings.Join(state.rawTokenIDs, ",")+"]", post)
		if output == "" {
			return
		}
		switch text := stream.extractHiddenAnswer(state, output); {
		case text == "":
		case index == 0:
			tokenCount := max(1, stream.parser.reportedTokenCount-stream.tokenCount)
			stream.tokenCount += tokenCount
			stream.addPayload(&payload{text: []byte(text)}, tokenCount)
		default:
			buffer.releaseAll()
			buffer.events = insertTextBeforeCall(buffer.events, index, text)
			buffer.releasedLength = len(buffer.events)
		}
	}
	stream.hasRestoredAnswers = true
}

// extractHiddenAnswer returns "" unless the answer in a choice's raw output starts with a bracket that is no markup.
func (stream *stream) extractHiddenAnswer(state *unansweredChoice, output string) string {
	output = removeReasoning(output, state.hasReasoning, stream.plan.prefix.Markers)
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
	parser, plan := &stream.parser, &stream.plan
	switch {
	case !parser.isChat, !plan.adapter.MayHideFirstTokens, plan.prefix.HasAnswer(), plan.omitsStream,
		stream.attempt.isProbe(), stream.hasRestoredAnswers, stream.buffer.matchedStop != nil:
		return false
	case parser.hasAnswer, parser.finishReason != "stop" && parser.finishReason != "length":
		return false
	case parser.finishReason == "length" && stream.attempt.Spec.OffersTools: // The tokens may be a truncated call.
		return false
	case stream.tokenCount > 0: // Without a running count, merged chunks would look like hidden tokens.
		return plan.adapter.CountsTokens && parser.reportedTokenCount-stream.tokenCount > reasoningEndTokenCount+1
	default:
		return int64(parser.reportedTokenCount)-parser.usage.Get("completion_tokens_details.reasoning_tokens").Int() > 1
	}
}
