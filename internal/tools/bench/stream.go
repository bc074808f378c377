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
)

// progressBatchSize is the number of tokens per update of the counter that all streams share.
const progressBatchSize = 16

var errPlannedDisconnect = errors.New("client disconnected on purpose")

// streamVerifier checks the events of one client, across its exchanges, and keeps the client's record up to date.
type streamVerifier struct {
	request *plannedRequest
	record  *history.Client
	text    simtext.Verifier
	digest  xxhash.Digest
	// lastEventID is -1 before the first event with an ID.
	lastEventID int
	// disconnectTokenCount is the token count at which readEvents returns errPlannedDisconnect, or 0.
	disconnectTokenCount int32
	reportedTokenCount   int32
	lastTokenTime        int64
	hasText, hasFinished bool
}

func newStreamVerifier(request *plannedRequest, record *history.Client) streamVerifier {
	return streamVerifier{request: request, record: record, text: simtext.NewVerifier(request.reply), digest: *xxhash.New(), lastEventID: -1}
}

// readEvents consumes a response body and returns the error that ended it, which is io.EOF for a complete body.
func (stream *streamVerifier) readEvents(response *response) error {
	defer func() {
		stream.record.TextDigest = stream.digest.Sum64()
		stream.reportTokens()
	}()
	var decoder sse.Decoder
	buffer, socket := make([]byte, readBufferSize), response.connection.socket
	for {
		socket.setPollInterval(stream.selectPollInterval())
		byteCount, readErr := response.Read(buffer)
		now := int64(socket.lastReadTime.Sub(stream.request.runner.startTime))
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
	const exactHeadTokenCount, exactTailTokenCount, tokensPerPoll = 256, 32, 4
	runner, tokenCount := stream.request.runner, stream.record.TokenCount
	if runner.options.ExactGaps || tokenCount < exactHeadTokenCount || tokenCount >= stream.request.record.OutputTokenCount-exactTailTokenCount {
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
	} else if content, ok := extractPlainContent(event.Data); ok {
		stream.appendText(content, now)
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

// extractPlainContent is the fast path for a chunk whose delta ends with unescaped content and has no finish reason.
func extractPlainContent(data []byte) ([]byte, bool) {
	_, rest, _ := bytes.Cut(data, []byte(`{"content":"`))
	content, rest, _ := bytes.Cut(rest, []byte(`"`))
	switch string(rest) {
	case `},"finish_reason":null}]}`, `},"logprobs":null,"finish_reason":null}]}`:
		return content, bytes.IndexByte(content, '\\') < 0
	}
	return nil, false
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
	choice := chunk.Get("choices.0")
	stream.appendText([]byte(choice.Get("delta.content").String()), now)
	if choice.Get("finish_reason").Type == gjson.String {
		if stream.hasFinished {
			stream.recordDefect(errors.New("stream has a second finish_reason"))
		}
		stream.hasFinished = true
	}
}

func (stream *streamVerifier) appendText(text []byte, now int64) {
	if len(text) == 0 {
		return
	}
	record := stream.record
	if !stream.hasText {
		stream.recordFirstToken(now)
	} else if gap := now - stream.lastTokenTime; gap > record.LongestGapDuration {
		record.LongestGapDuration, record.LongestGapEndTime = gap, now
	}
	stream.lastTokenTime = now
	_, _ = stream.digest.Write(text) // Documented never to fail.
	if stream.request.runner.options.RealEngine {
		record.TokenCount++
	} else {
		stream.recordDefect(stream.text.AppendBytes(text))
		record.TokenCount = int32(stream.text.GetTokenCount())
	}
	if record.TokenCount-stream.reportedTokenCount >= progressBatchSize {
		stream.reportTokens()
	}
}

func (stream *streamVerifier) recordFirstToken(now int64) {
	stream.hasText, stream.record.FirstTokenTime = true, now
	request := stream.request.record
	if stream.record == request.Clients[0] && !stream.record.StoppedReading && report.ClassifyLength(int(request.OutputTokenCount)) == report.ClassShort {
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
		stream.recordDefect(stream.text.CheckComplete())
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
