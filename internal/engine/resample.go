package engine

import (
	"context"
	"slices"
	"strings"

	"github.com/tidwall/gjson"

	"lengthwise/internal/base/sse"
)

// resampleFromEarlierEvent returns the next tokens on a server that gives no logprobs. It continues from before the
// last event that no parser removes, and returns none unless the server repeats the committed text from there.
func (pool *Pool) resampleFromEarlierEvent(ctx context.Context, attempt *Attempt, plan attemptPlan) []sampledToken {
	repeatedText, maxCount := "", plan.sampleTokenCount
	for _, text := range slices.Backward(listTexts(attempt.Output)) {
		repeatedText, plan.sampleTokenCount = text+repeatedText, plan.sampleTokenCount+1
		if !hiddenStartPattern.MatchString(repeatedText) || plan.sampleTokenCount == maxCount+sampleTokenCount {
			break
		}
	}
	shortened, isSuffix := strings.CutSuffix(plan.prefix.Text, repeatedText)
	if !isSuffix {
		return nil
	}
	plan.prefix.Text, plan.omitsStream = shortened, false
	_, stream, err := pool.fetchSample(ctx, attempt, &plan)
	if err != nil {
		return nil
	}
	tokens := readTokensAfter(stream, repeatedText)
	return tokens[:min(len(tokens), maxCount)]
}

// readTokensAfter returns the events of stream that follow repeatedText, while each is one token of text.
func readTokensAfter(stream []byte, repeatedText string) (tokens []sampledToken) {
	var decoder sse.Decoder
	var tokenCount int64
	for decoder.Feed(stream); decoder.Next(); {
		chunk := gjson.ParseBytes(decoder.Event().Data)
		text, newCount := chunk.Get("choices.0.delta.content").Str, chunk.Get("usage.completion_tokens").Int()
		isToken, isRepeated := newCount == tokenCount+1, true
		switch {
		case text == "":
			continue
		case repeatedText != "":
			repeatedText, isRepeated = strings.CutPrefix(repeatedText, text)
		case isToken:
			tokens = append(tokens, sampledToken{text: strings.Clone(text)})
		default:
			return tokens
		}
		if tokenCount = newCount; !isRepeated {
			return nil
		}
	}
	return tokens
}
