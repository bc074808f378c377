package simulation

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/tidwall/gjson"

	"lengthwise/internal/base/sse"
)

const (
	streamsPerAPI    = 2
	clientsPerStream = 3
	silenceTimeout   = 5 * time.Second
)

// clientAPI describes one of the four APIs. bodyFormat takes the prompt. textPath selects the text of
// a delta event, and finalEvent is part of the last event of a completed stream.
type clientAPI struct{ path, bodyFormat, textPath, finalEvent string }

var clientAPIs = []clientAPI{
	{chatPath, `"messages":[{"role":"user","content":%q}]`, "choices.0.delta.content", "[DONE]"},
	{"/v1/completions", `"max_tokens":500,"prompt":%q`, "choices.0.text", "[DONE]"},
	{"/v1/messages", `"max_tokens":500,"messages":[{"role":"user","content":%q}]`, "delta.text", `"message_stop"`},
	{"/v1/responses", `"input":%q`, "delta", `"response.completed"`},
}

// apiStream is one keyed request that several clients send to different replicas at the same moment.
type apiStream struct {
	api        clientAPI
	key, body  string
	tokenCount int
	nonce      uint64
	startTime  time.Time
	readers    []*streamReader
}

// streamReader collects one client's events over as many connections as it needs.
type streamReader struct {
	cluster *cluster
	// requestID is empty unless the request was accepted.
	requestID   string
	lastEventID string
	events      []string
	text        strings.Builder
	errorCode   string
	endTime     time.Time
}

// streamSet holds the API streams of a scenario.
type streamSet struct {
	streams []*apiStream

	mutex sync.Mutex
	// finishedIDs holds the requests that have ended and that no fault has claimed.
	finishedIDs []string
}

func (c *cluster) startAPIStreams(seed uint64) {
	random := newRandom(seed + 1)
	for _, api := range slices.Repeat(clientAPIs, streamsPerAPI) {
		stream := &apiStream{
			api: api, key: fmt.Sprint("stream-", random.Uint64()), tokenCount: drawElement(random, 5, 40, 150),
			startTime: time.Now().Add(drawDuration(random, roundDuration*3/4)),
		}
		// The simulated server derives the reply, and so its nonce, from the prompt.
		prompt := fmt.Sprintf("For %s, write %d tokens.", stream.key, stream.tokenCount)
		stream.nonce = xxhash.Sum64String(prompt)
		stream.body = fmt.Sprintf(`{"model":"sim","stream":true,`+api.bodyFormat+`}`, prompt)
		c.apiStreams.streams = append(c.apiStreams.streams, stream)
		for index, replicaIndex := range random.Perm(len(c.listEntries()))[:min(clientsPerStream, len(c.listEntries()))] {
			reader, readerRandom := &streamReader{cluster: c}, newRandom(random.Uint64())
			stream.readers = append(stream.readers, reader)
			c.clients.Go(func() {
				time.Sleep(time.Until(stream.startTime))
				c.checkNoError(reader.followStream(stream, c.listEntries()[replicaIndex], readerRandom))
				if index == 0 && reader.requestID != "" {
					c.apiStreams.addFinishedID(reader.requestID)
				}
			})
		}
	}
}

func (set *streamSet) addFinishedID(requestID string) {
	set.mutex.Lock()
	defer set.mutex.Unlock()
	set.finishedIDs = append(set.finishedIDs, requestID)
}

// claimFinishedID returns the oldest finished request that nobody has claimed, or "".
func (set *streamSet) claimFinishedID() (requestID string) {
	set.mutex.Lock()
	defer set.mutex.Unlock()
	if len(set.finishedIDs) > 0 {
		requestID, set.finishedIDs = set.finishedIDs[0], set.finishedIDs[1:]
	}
	return requestID
}

// followStream repeats the request on random replicas until its stream ends or it is refused.
func (reader *streamReader) followStream(stream *apiStream, target *replica, random *rand.Rand) error {
	c := reader.cluster
	defer func() { reader.endTime = time.Now() }()
	for deadline := time.Now().Add(pinnedDrainTimeout); c.ctx.Err() == nil; time.Sleep(pollInterval) {
		status, err := reader.readOnce(httpCall{
			method:         http.MethodPost,
			address:        target.Listen,
			path:           stream.api.path,
			body:           stream.body,
			idempotencyKey: stream.key,
		}, stream.api)
		switch {
		case errors.Is(err, errSecondID):
			return fmt.Errorf("key=%s: %w", stream.key, err)
		case status == http.StatusOK && err == nil, status == http.StatusTooManyRequests && reader.requestID == "":
			return nil
		case status != 0 && status != http.StatusOK && status < http.StatusInternalServerError:
			return fmt.Errorf(
				"%s with key=%s on %s: status=%d, expected 200: %w",
				stream.api.path,
				stream.key,
				target.Name,
				status,
				err,
			)
		case time.Now().After(deadline):
			return fmt.Errorf("%s with key=%s has not ended after %s: %w", stream.api.path, stream.key, pinnedDrainTimeout, err)
		}
		target = drawElement(random, c.listEntries()...)
	}
	return nil
}

var errSecondID = errors.New("a retry returned a second ID")

// readOnce appends the events after lastEventID. It returns a nil error only for a stream that reached its end.
func (reader *streamReader) readOnce(call httpCall, api clientAPI) (statusCode int, err error) {
	ctx, cancel := context.WithCancel(reader.cluster.ctx)
	defer cancel()
	watchdog := time.AfterFunc(silenceTimeout, cancel)
	defer watchdog.Stop()
	call.lastEventID = reader.lastEventID
	response, err := reader.cluster.openCall(ctx, call)
	if err != nil {
		return 0, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		body, _ := io.ReadAll(response.Body) // The status is a complete answer.
		return response.StatusCode, errors.New(string(body))
	}
	requestID := response.Header.Get("X-Request-Id")
	if reader.requestID != "" && reader.requestID != requestID {
		return http.StatusOK, fmt.Errorf("%w: %s after %s", errSecondID, requestID, reader.requestID)
	}
	reader.requestID = requestID
	var decoder sse.Decoder
	for buffer := make([]byte, 4096); err == nil; {
		var byteCount int
		byteCount, err = response.Body.Read(buffer)
		watchdog.Reset(silenceTimeout)
		for decoder.Feed(buffer[:byteCount]); decoder.Next(); {
			reader.addEvent(decoder.Event(), api)
		}
	}
	if errors.Is(err, io.EOF) {
		return http.StatusOK, nil
	}
	return http.StatusOK, err
}

func (reader *streamReader) addEvent(event *sse.Event, api clientAPI) {
	if eventType := string(event.Type); eventType == "ping" || eventType == "keepalive" {
		return
	}
	reader.lastEventID = string(event.ID)
	reader.events = append(reader.events, fmt.Sprintf("%s %s %s", event.ID, event.Type, event.Data))
	reader.text.WriteString(gjson.GetBytes(event.Data, api.textPath).Str)
	reader.errorCode = cmp.Or(
		gjson.GetBytes(event.Data, "error.code").Str, gjson.GetBytes(event.Data, "response.error.type").Str)
}

// checkStream requires that every client of stream got the events of a replay without faults, and the whole reply.
func (c *cluster) checkStream(stream *apiStream) error {
	accepted := slices.DeleteFunc(
		slices.Clone(stream.readers),
		func(reader *streamReader) bool { return reader.requestID == "" },
	)
	if len(accepted) == 0 {
		return nil
	}
	first := accepted[0]
	_, readErr := c.fetchCommonResult(first.requestID)
	replay, err := c.replayStream(first.requestID, stream.api)
	if err := errors.Join(readErr, err); err != nil {
		return err
	} else if replay != nil {
		accepted = append(accepted, replay)
	}
	for _, reader := range accepted {
		if reader.requestID != first.requestID || !slices.Equal(reader.events, first.events) {
			return fmt.Errorf("%s with key=%s: %s has the events\n%s\nexpected those of %s:\n%s", stream.api.path, stream.key,
				reader.requestID, strings.Join(reader.events, "\n"), first.requestID, strings.Join(first.events, "\n"))
		}
	}
	lastEvent, wordCount := first.events[len(first.events)-1], len(strings.Fields(first.text.String()))
	isCompleted := strings.Contains(lastEvent, stream.api.finalEvent)
	if isCompleted && wordCount != stream.tokenCount ||
		!isCompleted && !c.isExplainedByOutage(first.requestID, first.errorCode, stream.startTime, first.endTime) {
		return fmt.Errorf("%s: %s has %d tokens and ends in %q, expected %d tokens and %s",
			stream.api.path, first.requestID, wordCount, lastEvent, stream.tokenCount, stream.api.finalEvent)
	}
	return nil
}

// replayStream returns nil for a result that has expired.
func (c *cluster) replayStream(requestID string, api clientAPI) (replay *streamReader, err error) {
	err = waitUntilSuccess(func() error {
		replay = &streamReader{cluster: c}
		status, err := replay.readOnce(
			httpCall{address: c.replicas[0].Listen, path: requestsPath + requestID + "/stream"},
			api,
		)
		if c.isExpiry(status) {
			replay, err = nil, nil
		}
		return err
	})
	return replay, err
}
