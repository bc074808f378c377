package bench

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"strconv"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/tidwall/gjson"

	"lengthwise/internal/base/sse"
	"lengthwise/internal/tools/history"
	"lengthwise/internal/tools/report"
	"lengthwise/internal/tools/simtext"
	"lengthwise/internal/tools/workload"
)

// progressBatchSize is the number of tokens per update of the counter that all streams share.
const progressBatchSize = 16

var errPlannedDisconnect = errors.New("client disconnected on purpose")

// streamVerifier checks the events of one client, across its exchanges, and keeps the client's record up to date.
type streamVerifier struct {
	request *plannedRequest
	record  *history.Client
	message simtext.MessageVerifier
	// contentDigest covers the content, and otherDigest the reasoning and the tool call.
	contentDigest, otherDigest xxhash.Digest
	// lastEventID is -1 before the first event with an ID.
	lastEventID int
	// disconnectTokenCount is the token count at which readEvents returns errPlannedDisconnect, or 0.
	disconnectTokenCount          int32
	reportedTokenCount            int32
	lastTokenTime                 int64
	hasText, hasCall, hasFinished bool
	// isReadExact is false while the body is polled. wasReadExact is its value at lastTokenTime.
	isReadExact, wasReadExact bool
	// content is filled only if keepsContent is set.
	content      []byte
	keepsContent bool
}

func newStreamVerifier(request *plannedRequest, record *history.Client) streamVerifier {
	return streamVerifier{
		request: request, record: record, contentDigest: *xxhash.New(), otherDigest: *xxhash.New(), lastEventID: -1,
		message: simtext.NewMessageVerifier(request.reply, workload.Kind(request.record.Kind) == workload.KindSchema),
	}
}

// readEvents consumes a response body and returns the error that ended it, which is io.EOF for a complete body.
func (stream *streamVerifier) readEvents(body responseBody) error {
	defer func() {
		stream.record.TextDigest, stream.record.OtherDigest = stream.contentDigest.Sum64(), stream.otherDigest.Sum64()
		stream.reportTokens()
	}()
	var decoder sse.Decoder
	buffer := make([]byte, readBufferSize)
	for {
		pollInterval := stream.selectPollInterval()
		stream.isReadExact = pollInterval == 0
		body.setPollInterval(pollInterval)
		byteCount, readErr := body.Read(buffer)
		now := int64(body.getLastReadTime().Sub(stream.request.runner.startTime))
		for decoder.Feed(buffer[:byteCount]); decoder.Next(); {
			stream.handleEvent(decoder.Event(), now)
			if stream.disconnectTokenCount > 0 && stream.record.TokenCount >= stream.disconnectTokenCount {
				stream.disconnectTokenCount = 0
				return errPlannedDisconnect
			}
		}
		if err := cmp.Or(decoder.Err(), readErr); err != nil {
			return err
		}
	}
}

// selectPollInterval polls the middle of a long reply. Its first and last tokens, and all of a short reply, are timed exactly.
func (stream *streamVerifier) selectPollInterval() time.Duration {
	const exactHeadTokenCount, exactTailTokenCount, tokensPerPoll = report.HeadTokenCount, 32, 4
	runner, request, tokenCount := stream.request.runner, stream.request.record, stream.record.TokenCount
	tailIndex := request.OutputTokenCount - request.CallTokenCount - exactTailTokenCount
	if runner.options.ExactGaps || tokenCount < exactHeadTokenCount || tokenCount >= tailIndex {
		return 0
	}
	return tokensPerPoll * runner.cost.PerOutputToken
}

func (stream *streamVerifier) handleEvent(event *sse.Event, now int64) {
	isDone := string(event.Data) == "[DONE]"
	if stream.record.IsTerminal() {
		// Some engines follow an error event with [DONE].
		stream.record.EventAfterEnd = stream.record.EventAfterEnd || !isDone || !stream.request.runner.options.Plain
		return
	}
	stream.checkEventID(event.ID)
	if isDone {
		stream.handleCompletion(now)
	} else if channel, text, ok := extractPlainText(event.Data); ok {
		stream.appendText(channel, text, now)
	} else {
		stream.handleChunk(event.Data, now)
	}
}

func (stream *streamVerifier) checkEventID(text []byte) {
	if len(text) == 0 || stream.request.runner.options.Plain {
		return
	}
	eventID, err := strconv.Atoi(string(text))
	if err != nil || eventID <= stream.lastEventID {
		stream.recordDefect(fmt.Errorf("event id=%q, expected an integer above %d", text, stream.lastEventID))
	}
	stream.lastEventID = max(stream.lastEventID, eventID)
}

// extractPlainText is the fast path for a chunk that has no finish reason and whose delta is one unescaped text.
func extractPlainText(data []byte) (channel simtext.Channel, text []byte, ok bool) {
	_, rest, _ := bytes.Cut(data, []byte(`"delta":{"`))
	key, rest, _ := bytes.Cut(rest, []byte(`":"`))
	switch string(key) {
	case "content":
		channel = simtext.ChannelContent
	case "reasoning_content", "reasoning":
		channel = simtext.ChannelReasoning
	default:
		return 0, nil, false
	}
	text, rest, _ = bytes.Cut(rest, []byte(`"`))
	switch string(rest) {
	case `},"finish_reason":null}]}`, `},"logprobs":null,"finish_reason":null}]}`:
		return channel, text, bytes.IndexByte(text, '\\') < 0
	}
	return 0, nil, false
}

func (stream *streamVerifier) handleChunk(data []byte, now int64) {
	if !gjson.ValidBytes(data) {
		stream.recordDefect(fmt.Errorf("event after token_count=%d is not valid JSON", stream.record.TokenCount))
		return
	}
	chunk := gjson.ParseBytes(data)
	if failure := chunk.Get("error"); failure.Type != gjson.Null {
		stream.record.Ending, stream.record.EndTime, stream.record.ErrorCode = history.Ending_EXPLICIT_ERROR, now, failure.Get("code").String()
		return
	}
	if usage := chunk.Get("usage"); usage.IsObject() {
		stream.record.InputTokenCount = int32(usage.Get("prompt_tokens").Int())
		stream.record.CachedTokenCount = int32(usage.Get("prompt_tokens_details.cached_tokens").Int())
	}
	choice := chunk.Get("choices.0")
	delta := choice.Get("delta")
	stream.appendText(simtext.ChannelReasoning, []byte(cmp.Or(delta.Get("reasoning_content").Str, delta.Get("reasoning").Str)), now)
	stream.appendText(simtext.ChannelContent, []byte(delta.Get("content").Str), now)
	for _, call := range delta.Get("tool_calls").Array() {
		stream.handleCallDelta(call, now)
	}
	if reason := choice.Get("finish_reason"); reason.Type == gjson.String {
		if stream.hasFinished {
			stream.recordDefect(errors.New("stream has a second finish_reason"))
		} else if stream.hasCall != (reason.Str == "tool_calls") && !stream.request.runner.options.RealEngine {
			stream.recordDefect(fmt.Errorf("finish_reason=%q, expected tool_calls exactly after a tool call", reason.Str))
		}
		stream.hasFinished = true
	}
}

// handleCallDelta requires one call, whose ID and name are in its first delta and in no other.
func (stream *streamVerifier) handleCallDelta(call gjson.Result, now int64) {
	index, id, name := call.Get("index").Int(), call.Get("id").Str, call.Get("function.name").Str
	isValid := index == 0 && id != "" && name == toolName
	if stream.hasCall {
		isValid = index == 0 && id == "" && name == ""
	}
	if !isValid && !stream.request.runner.options.RealEngine {
		stream.recordDefect(fmt.Errorf("tool call delta has index=%d, id=%q and name=%q, expected one call of %s", index, id, name, toolName))
	}
	stream.hasCall = true
	_, _ = stream.otherDigest.WriteString(id) // Documented never to fail.
	stream.appendText(simtext.ChannelArguments, []byte(call.Get("function.arguments").Str), now)
}

func (stream *streamVerifier) appendText(channel simtext.Channel, text []byte, now int64) {
	if len(text) == 0 {
		return
	}
	record := stream.record
	if !stream.hasText {
		stream.recordFirstToken(now)
	} else if now > stream.lastTokenTime && !stream.isCallDue() {
		stream.recordGap(now)
	}
	stream.lastTokenTime, stream.wasReadExact = now, stream.isReadExact
	digest := &stream.otherDigest
	if channel == simtext.ChannelContent {
		digest = &stream.contentDigest
		if stream.keepsContent {
			stream.content = append(stream.content, text...)
		}
	}
	_, _ = digest.Write(text) // Documented never to fail.
	if stream.request.runner.options.RealEngine {
		record.TokenCount++
	} else {
		stream.recordDefect(stream.message.AppendBytes(channel, text))
		record.TokenCount = int32(stream.message.GetTokenCount())
	}
	if record.TokenCount-stream.reportedTokenCount >= progressBatchSize {
		stream.reportTokens()
	}
}

// recordGap counts the time since the previous read that had text. The events of one read are one chunk.
func (stream *streamVerifier) recordGap(now int64) {
	record, gap := stream.record, now-stream.lastTokenTime
	if gap > record.LongestGapDuration {
		record.LongestGapDuration, record.LongestGapEndTime, record.LongestGapTokenCount = gap, now, record.TokenCount
	}
	// A polled read shows the generator's own interval, and not the target's.
	if !stream.isReadExact || !stream.wasReadExact {
		return
	}
	counts := &record.LaterGapCounts
	if record.TokenCount < report.HeadTokenCount {
		counts = &record.HeadGapCounts
	}
	*counts = report.GapHistogram(*counts).AddGap(time.Duration(gap))
}

// isCallDue reports whether only a tool call remains. A gateway may withhold it until it is complete, so its gaps are not timed.
func (stream *streamVerifier) isCallDue() bool {
	request := stream.request.record
	return request.CallTokenCount > 0 && stream.record.TokenCount >= request.OutputTokenCount-request.CallTokenCount
}

func (stream *streamVerifier) recordFirstToken(now int64) {
	stream.hasText, stream.record.FirstTokenTime = true, now
	request := stream.request.record
	isShort := report.ClassifyLength(int(request.OutputTokenCount)) == report.ClassShort
	if isShort && stream.record == request.Clients[0] && !stream.record.StoppedReading && !request.IsCallOnly() {
		stream.request.runner.progress.addShortWait(time.Duration(now - request.ScheduledTime - request.IdleFirstTokenDuration))
	}
}

func (stream *streamVerifier) reportTokens() {
	stream.request.runner.progress.tokenCount.Add(int64(stream.record.TokenCount - stream.reportedTokenCount))
	stream.reportedTokenCount = stream.record.TokenCount
}

func (stream *streamVerifier) handleCompletion(now int64) {
	stream.record.Ending, stream.record.EndTime = history.Ending_COMPLETED, now
	if !stream.hasText {
		stream.recordFirstToken(now)
	}
	if !stream.request.runner.options.RealEngine {
		stream.recordDefect(stream.message.CheckComplete())
	}
	if !stream.hasFinished {
		stream.recordDefect(errors.New("stream ended without a finish_reason"))
	}
}

// recordDefect keeps the first non-nil error.
func (stream *streamVerifier) recordDefect(err error) {
	if err != nil && stream.record.StreamDefect == "" {
		stream.record.StreamDefect = err.Error()
	}
}
