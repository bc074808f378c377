package engine

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/tidwall/gjson"

	"lengthwise/internal/base/jsonwrite"
	"lengthwise/internal/base/sse"
	"lengthwise/internal/engine/adapter"
	"lengthwise/internal/engine/interruption"
	"lengthwise/internal/engine/stall"
	"lengthwise/internal/openai"
	"lengthwise/internal/request"
)

// sampleTokenCount is enough to pass whitespace or the start of a stop string, and reach a position for a cut.
const sampleTokenCount = 8

var (
	// hiddenStartPattern matches the output that vLLM's parsers treat specially at the start of an attempt. Tool parsers
	// such as llama3_json, pythonic and xlam take a bracket for a call, and some reasoning parsers remove line feeds.
	hiddenStartPattern = regexp.MustCompile(`^(\n|\s*[{\[])`)
	// markupPattern matches a token that a parser may need at any position, such as <tool_call> or [TOOL_CALLS].
	markupPattern = regexp.MustCompile(`^\s*<|\[/?[A-Z_]+\]`)
)

var errNoSample = errors.New("the server gives no logprobs for the tokens that its parser may have removed")

// sampledToken is one token of a continuation, which no parser has removed.
type sampledToken struct{ text, rawLogprobs string }

// commitNextTokens moves a cut past the tokens that a parser removes from the start of an attempt. It commits them as
// text, adds them to attempt and plan, and returns them. The text is empty if plain text, markup or the reply's end
// follows the cut. An Outcome with a Reason ends the attempt.
func (pool *Pool) commitNextTokens(
	ctx context.Context, attempt *Attempt, plan *attemptPlan, sink Sink,
) (string, Outcome) {
	samplePlan := *plan
	samplePlan.startChecks, samplePlan.omitsStream, samplePlan.sampleTokenCount = startChecks{}, true, sampleTokenCount
	if limit := plan.adapter.GetTokenLimit(attempt.Spec); limit > 0 {
		samplePlan.sampleTokenCount = min(sampleTokenCount, limit-attempt.TokenCount)
	}
	samplePlan.ignoresTokenLimit = false
	body, response, err := pool.fetchSample(ctx, attempt, &samplePlan)
	keepsLogprobs := openai.GetParameter(attempt.Spec.Body, "logprobs").Bool()
	tokens, hasLogprobs := readSampledTokens(response)
	switch failure := pool.classifyError(attempt, err, false); {
	case ctx.Err() != nil:
		return "", Outcome{Reason: request.StopReason_PREEMPTED}
	case err != nil && !failure.IsRejected && !errors.Is(failure.Err, errContinuationRejected):
		return "", failure
	case !hasLogprobs:
		if !keepsLogprobs {
			tokens = pool.resampleFromEarlierEvent(ctx, attempt, samplePlan)
		}
		if len(tokens) == 0 { // A rejection of the gateway's own request is not the client's result.
			return "", newFailedOutcome(errors.Join(errNoSample, err))
		}
	}

	// This stream only finds a position for the next cut. Nothing flushes or supervises it.
	scanner := newStream(pool, *attempt, samplePlan, body, new(stall.Stream), nil)
	scanner.words, scanner.cuts.splitsTokens = nil, false
	for _, token := range tokens {
		err := scanner.consumeEvent(&sse.Event{Data: token.encodeChunk(keepsLogprobs)})
		events, tokenCount := scanner.buffer.getReleased()
		switch {
		case scanner.buffer.matchedStop != nil:
			return "", scanner.finishReply()
		case err != nil, scanner.cuts.policy != interruption.Continue:
			return "", Outcome{}
		case len(events) == 0:
			continue
		case !isBlank([]byte(tokens[0].text)) && !hiddenStartPattern.MatchString(openai.ExtractText(events)):
			return "", Outcome{} // The next request repeats this harmless start. Nothing is known about a later one.
		case !sink.Append(events, tokenCount, false):
			return "", Outcome{Reason: request.StopReason_PREEMPTED}
		}
		text := openai.ExtractText(events)
		attempt.Output, attempt.TokenCount = slices.Concat(attempt.Output, events), attempt.TokenCount+tokenCount
		plan.prefix.Text, plan.prefix.TokenCount = plan.prefix.Text+text, attempt.TokenCount
		if attempt.TokenCount == plan.adapter.GetTokenLimit(attempt.Spec) {
			return text, pool.endAtPrefix(ctx, attempt, plan)
		}
		return text, Outcome{}
	}
	return "", Outcome{}
}

func (pool *Pool) fetchSample(ctx context.Context, attempt *Attempt, plan *attemptPlan) (adapter.Body, []byte, error) {
	body, err := pool.buildBody(ctx, attempt, plan)
	if err != nil {
		return body, nil, err
	}
	response, err := pool.fetchShortReply(ctx, attempt, *plan, body.Data)
	if rejection, ok := errors.AsType[*openai.Error](err); ok && adapter.IsContextError(rejection) && !plan.ignoresTokenLimit {
		plan.ignoresTokenLimit = true // The context has room for fewer tokens.
		return pool.fetchSample(ctx, attempt, plan)
	}
	if err != nil && plan.avoidRejection(attempt, new(pool.classifyError(attempt, err, false))) {
		return pool.fetchSample(ctx, attempt, plan)
	}
	return body, response, err
}

func (token sampledToken) encodeChunk(keepsLogprobs bool) []byte {
	data := fmt.Appendf(nil, `{"choices":[{"delta":{"content":%s}`, jsonwrite.Quote(token.text))
	if keepsLogprobs {
		data = fmt.Appendf(data, `,"logprobs":{"content":[%s]}`, token.rawLogprobs)
	}
	return append(data, "}]}"...)
}

// readSampledTokens returns the first tokens of a response that are known to be text. Logprobs bypass the parsers, but
// a server may decode each of their tokens alone, so they are used only as far as the message does not contradict them.
func readSampledTokens(response []byte) (tokens []sampledToken, hasLogprobs bool) {
	choice := gjson.GetBytes(response, "choices.0")
	entries, content, text := choice.Get("logprobs.content").Array(), choice.Get("message.content").Str, ""
	parsedText := cmp.Or(choice.Get("message.reasoning_content").Str, choice.Get("message.reasoning").Str) + content
	var joinedTokens []byte
	for _, entry := range entries {
		joinedTokens = append(joinedTokens, readTokenBytes(entry)...)
	}
	isLossless := bytes.Contains(joinedTokens, []byte(parsedText))
	for index, entry := range entries {
		token := sampledToken{text: string(readTokenBytes(entry)), rawLogprobs: entry.Raw}
		if remainingText, isAligned := strings.CutPrefix(parsedText, text); isAligned && !isLossless {
			token.text = restoreLeadingSpaces(token.text, remainingText)
		}
		text += token.text
		isFinal := index == len(entries)-1 && choice.Get("finish_reason").Str != "length"
		isConsistent := isLossless || strings.HasPrefix(strings.TrimSpace(parsedText), strings.TrimSpace(text))
		isText := strings.TrimSpace(text) == "" || isConsistent && hiddenStartPattern.MatchString(text) ||
			strings.HasPrefix(content, text)
		if isFinal || !isText || token.text == "" || strings.ContainsRune(token.text, utf8.RuneError) ||
			markupPattern.MatchString(token.text) {
			break
		}
		tokens = append(tokens, token)
	}
	return tokens, len(entries) > 0
}

// restoreLeadingSpaces returns tokenText with the spaces that precede it at the start of remainingText. A SentencePiece
// tokenizer removes the first space of whatever it decodes.
func restoreLeadingSpaces(tokenText, remainingText string) string {
	if spaces, _, isFound := strings.Cut(remainingText, tokenText); isFound && strings.Trim(spaces, " ") == "" {
		return spaces + tokenText
	}
	return tokenText
}

// readTokenBytes takes an element of logprobs.content.
func readTokenBytes(entry gjson.Result) (text []byte) {
	values := entry.Get("bytes")
	if !values.IsArray() {
		return []byte(entry.Get("token").Str)
	}
	for _, value := range values.ForEach {
		text = append(text, byte(value.Int()))
	}
	return text
}
