package probe

import (
	"cmp"
	"errors"
	"fmt"
	"strings"
	"time"
	"unicode"

	"github.com/tidwall/gjson"

	"lengthwise/internal/base/sse"
	"lengthwise/internal/engine/adapter"
	"lengthwise/internal/openai"
)

const (
	// probeTokenCount is the length of the replies to probePrompt.
	probeTokenCount = 6
	// maxChunkCount ends the reply of a server that ignores max_tokens and sends no text.
	maxChunkCount = 256

	oneTokenFields = `,"max_tokens":1,"stream":true`
)

var errUnfinished = errors.New("the stream ended without a finish_reason")

// sample is a short streamed reply.
type sample struct {
	// parameters holds the request's further fields, each with a leading comma.
	parameters string
	// rejection is the reason why the server does not answer the request, or nil.
	rejection error
	// chunks holds all of the stream's objects, and deltas the output of those that have any.
	chunks []gjson.Result
	deltas []adapter.Prefix
	// promptTokenCount is 0 if the server has reported none. It includes a prefix, which has prefixTokenCount tokens.
	promptTokenCount, prefixTokenCount int
	cachedTokenCount                   int

	// prefill is the time from startTime to the first output, or to the end of a reply without any.
	startTime time.Time
	prefill   time.Duration

	decoder sse.Decoder
	// tokenCount is the sum over deltas.
	tokenCount int
	isFinished bool
}

// generateSample streams the reply to a request of buildBody.
func (session *session) generateSample(path string, body []byte) *sample {
	result := new(sample)
	rejection := session.send(path, body, func() bodyReader { *result = sample{startTime: time.Now()}; return result })
	if rejection != nil {
		return &sample{rejection: rejection}
	}
	session.replyModel = cmp.Or(session.replyModel, ReadName(result.chunks[0].Get("model")))
	session.prefill = min(cmp.Or(session.prefill, result.prefill), result.prefill)
	return result
}

func (sample *sample) consume(fragment []byte) error {
	sample.decoder.Feed(fragment)
	for sample.decoder.Next() {
		data := sample.decoder.Event().Data
		chunk := gjson.Parse(string(data))
		if chunk.Get("error").Type != gjson.Null || chunk.Get("object").Str == "error" {
			return openai.ParseError(0, data)
		}
		if chunk.IsObject() {
			sample.addChunk(chunk)
		}
		if len(sample.deltas) > probeTokenCount || len(sample.chunks) > maxChunkCount {
			sample.isFinished = true // The server ignores max_tokens.
			return errComplete
		}
	}
	return sample.decoder.Err()
}

func (sample *sample) addChunk(chunk gjson.Result) {
	if sample.chunks = append(sample.chunks, chunk); !sample.hasOutput() && !sample.isFinished {
		sample.prefill = time.Since(sample.startTime)
	}
	choice, usage, timings := chunk.Get("choices.0"), chunk.Get("usage"), chunk.Get("timings")
	if reason := choice.Get("finish_reason").Str; reason != "" && reason != "abort" {
		sample.isFinished = true
	}
	sample.promptTokenCount = cmp.Or(readCount(usage.Get("prompt_tokens")),
		readCount(timings.Get("prompt_n"))+readCount(timings.Get("cache_n")), sample.promptTokenCount)
	sample.cachedTokenCount = max(sample.cachedTokenCount, readCount(usage.Get("prompt_tokens_details.cached_tokens")),
		readCount(timings.Get("cache_n")))
	delta := adapter.Prefix{
		Text:      cmp.Or(choice.Get("delta.content").Str, choice.Get("text").Str),
		Reasoning: cmp.Or(choice.Get("delta.reasoning_content").Str, choice.Get("delta.reasoning").Str),
	}
	if delta.IsEmpty() {
		return
	}
	// A running count includes the tokens that had no text, such as a marker.
	delta.TokenCount = 1
	if count := cmp.Or(readCount(usage.Get("completion_tokens")), readCount(timings.Get("predicted_n"))); count > 0 {
		delta.TokenCount = max(0, count-sample.tokenCount)
	}
	sample.deltas, sample.tokenCount = append(sample.deltas, delta), sample.tokenCount+delta.TokenCount
}

func (sample *sample) finish(err error) error {
	if sample.isFinished {
		return nil
	}
	if err = cmp.Or(err, errUnfinished); len(sample.deltas) > 0 {
		return fmt.Errorf("%w: %s", errInterrupted, err.Error()) // Its status says nothing about the request.
	}
	return err
}

// hasChunkWith reports whether the JSON path of some chunk has a value other than null.
func (sample *sample) hasChunkWith(path string) bool {
	for _, chunk := range sample.chunks {
		if chunk.Get(path).Type != gjson.Null {
			return true
		}
	}
	return false
}

func (sample *sample) hasCachedTokenCount() bool {
	return sample.hasChunkWith("timings.cache_n") || sample.hasChunkWith("usage.prompt_tokens_details.cached_tokens")
}

func (sample *sample) hasOutput() bool { return len(sample.deltas) > 0 }

func (sample *sample) startsWithReasoning() bool {
	for _, delta := range sample.deltas {
		if strings.TrimSpace(delta.Reasoning+delta.Text) != "" {
			return strings.TrimSpace(delta.Reasoning) != ""
		}
	}
	return false
}

// joinText returns both channels.
func (sample *sample) joinText() string { return joinDeltas(sample.deltas) }

func joinDeltas(deltas []adapter.Prefix) (text string) {
	for _, delta := range deltas {
		text += delta.Reasoning + delta.Text
	}
	return text
}

// split returns about the first half of the sample's first channel, and the text after it. As an attempt does, it
// avoids a cut after whitespace, which a chat template may trim.
func (sample *sample) split() (prefix adapter.Prefix, remainder string) {
	isReasoning := sample.startsWithReasoning()
	var safeLengths []int
	length := 0
	for _, delta := range sample.deltas {
		if isReasoning && length > 0 && delta.Text != "" {
			break
		}
		length++
		if text := delta.Reasoning + delta.Text; strings.TrimRightFunc(text, unicode.IsSpace) == text {
			safeLengths = append(safeLengths, length)
		}
	}
	if length = (length + 1) / 2; len(safeLengths) > 0 { // Some servers end every token with its space.
		length = safeLengths[(len(safeLengths)-1)/2]
	}
	for _, delta := range sample.deltas[:length] {
		if prefix.TokenCount += delta.TokenCount; isReasoning {
			prefix.Reasoning += delta.Reasoning
		} else {
			prefix.Text += delta.Text
		}
	}
	return prefix, joinDeltas(sample.deltas[length:])
}

// measureGrowth returns the number of tokens by which the prompt exceeds that of original plus the prefix, or 0
// without counts.
func (sample *sample) measureGrowth(original *sample) int {
	if sample.promptTokenCount == 0 || original.promptTokenCount == 0 {
		return 0
	}
	return sample.promptTokenCount - sample.prefixTokenCount - original.promptTokenCount
}
