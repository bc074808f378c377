package cluster

import (
	"bufio"
	"cmp"
	"context"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"strings"
	"testing"

	"github.com/tidwall/gjson"

	"lengthwise/internal/testing/testutil"
	"lengthwise/internal/tools/devcluster"
	"lengthwise/internal/tools/simtext"
)

// chatRequest describes a streaming chat completion.
type chatRequest struct {
	tokenCount             int
	prompt                 string
	idempotencyKey, apiKey string
	// extraFields holds JSON object members, each followed by a comma.
	extraFields string
}

func (r chatRequest) getReply() simtext.Reply {
	return simtext.Reply{Nonce: 1, TokenCount: r.tokenCount}
}

func (r chatRequest) encodeBody() string {
	return fmt.Sprintf(`{"model":"sim","stream":true,"messages":[{"role":"user","content":%q}],%s%s}`,
		cmp.Or(r.prompt, "Hello"), r.extraFields, r.getReply().AppendField(nil))
}

// stream accumulates what a client has received for one request, over all its connections.
type stream struct {
	t       *testing.T
	request chatRequest
	body    io.ReadCloser
	lines   *bufio.Reader

	id          string
	lastEventID int
	text        string
	textBuilder strings.Builder
	// choiceTexts holds the text of each choice by its index.
	choiceTexts   [2][]byte
	finishReasons []string
	usages        []gjson.Result
	errorObject   gjson.Result
	done          bool

	roleCount, pingCount int
}

// httpResponse is a response whose body is closed when the test ends.
type httpResponse struct {
	status int
	header http.Header
	body   io.ReadCloser
}

func (r httpResponse) readJSON() gjson.Result {
	body, _ := io.ReadAll(r.body) // A truncated body fails the caller's assertion.
	return gjson.ParseBytes(body)
}

func sendRequest(t *testing.T, method, url, body string, headers map[string]string) httpResponse {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	t.Cleanup(cancel)
	request, err := http.NewRequestWithContext(ctx, method, url, strings.NewReader(body))
	testutil.RequireNoError(t, err)
	request.Header.Set("Content-Type", "application/json")
	for name, value := range headers {
		if value != "" {
			request.Header.Set(name, value)
		}
	}
	response, err := (&http.Transport{DisableKeepAlives: true}).RoundTrip(request)
	testutil.RequireNoError(t, err)
	t.Cleanup(func() { response.Body.Close() })
	return httpResponse{response.StatusCode, response.Header, response.Body}
}

func postChat(t *testing.T, gateway *devcluster.Gateway, request chatRequest, lastEventID string) httpResponse {
	t.Helper()
	headers := map[string]string{"Idempotency-Key": request.idempotencyKey, "Last-Event-ID": lastEventID}
	if request.apiKey != "" {
		headers["Authorization"] = "Bearer " + request.apiKey
	}
	return sendRequest(t, http.MethodPost, gateway.URL+"/v1/chat/completions", request.encodeBody(), headers)
}

// retryUnavailable repeats send, which must be idempotent, while it gets status 503.
func retryUnavailable(t *testing.T, send func() httpResponse) (response httpResponse) {
	t.Helper()
	testutil.WaitUntil(t, "the status is not 503", func() bool {
		response = send()
		return response.status != http.StatusServiceUnavailable
	})
	return response
}

// openStream submits request and requires that it is accepted.
func openStream(t *testing.T, gateway *devcluster.Gateway, request chatRequest) *stream {
	t.Helper()
	s := &stream{t: t, request: request, lastEventID: -1}
	s.attachResponse(retryUnavailable(t, func() httpResponse { return postChat(t, gateway, request, "") }))
	return s
}

// resumeByID continues after the last event with GET /v1/requests/{id}/stream.
func (s *stream) resumeByID(gateway *devcluster.Gateway) {
	s.t.Helper()
	s.attachResponse(retryUnavailable(s.t, func() httpResponse {
		return sendRequest(s.t, http.MethodGet, gateway.URL+"/v1/requests/"+s.id+"/stream", "",
			map[string]string{"Last-Event-ID": strconv.Itoa(s.lastEventID)})
	}))
}

// resumeByKey continues after the last event by repeating the POST, with its key or else its ID as the key.
func (s *stream) resumeByKey(gateway *devcluster.Gateway) {
	s.t.Helper()
	retry := s.request
	retry.idempotencyKey = cmp.Or(retry.idempotencyKey, s.id)
	s.attachResponse(retryUnavailable(s.t, func() httpResponse { return postChat(s.t, gateway, retry, strconv.Itoa(s.lastEventID)) }))
}

func (s *stream) attachResponse(response httpResponse) {
	s.t.Helper()
	id := response.header.Get("X-Request-Id")
	if response.status != http.StatusOK || id == "" || id != cmp.Or(s.id, id) {
		s.t.Fatalf("expected status 200 and ID %q, actual status %d, ID %q, body %s", s.id, response.status, id, response.readJSON().Raw)
	}
	s.id, s.body, s.lines = id, response.body, bufio.NewReader(response.body)
}

// readUntil reads lines until condition holds, and returns false if the connection ends first.
func (s *stream) readUntil(condition func() bool) bool {
	var eventID, data string
	for !condition() {
		line, err := s.lines.ReadString('\n')
		if err != nil {
			s.t.Logf("read the stream of %s after event %d: %v", s.id, s.lastEventID, err)
			return false
		}
		switch name, value, _ := strings.Cut(line, ":"); name {
		case "":
			s.pingCount++
		case "id":
			eventID = strings.TrimSpace(value)
		case "data":
			data = strings.TrimSpace(value)
		case "\n":
			s.applyEvent(eventID, data)
			eventID, data = "", ""
		}
	}
	return true
}

func (s *stream) applyEvent(eventID, data string) {
	if s.isTerminal() || data == "" {
		s.t.Fatalf("unexpected event %q, terminal=%t", data, s.isTerminal())
	}
	if s.done = data == "[DONE]"; s.done {
		return
	}
	number, err := strconv.Atoi(eventID)
	if err != nil || number <= s.lastEventID {
		s.t.Fatalf("event ID %q: expected an integer above %d", eventID, s.lastEventID)
	}
	s.lastEventID = number
	chunk := gjson.Parse(data)
	if s.errorObject = chunk.Get("error"); s.errorObject.Exists() {
		return
	}
	testutil.ExpectEqual(s.t, "chunk ID", s.id, chunk.Get("id").Str)
	s.textBuilder.WriteString(chunk.Get("choices.0.delta.content").Str)
	s.text = s.textBuilder.String()
	for _, choice := range chunk.Get("choices").Array() {
		index := choice.Get("index").Int()
		s.choiceTexts[index] = append(s.choiceTexts[index], choice.Get("delta.content").Str...)
	}
	if chunk.Get("choices.0.delta.role").Exists() {
		s.roleCount++
	}
	if reason := chunk.Get("choices.0.finish_reason").Str; reason != "" {
		s.finishReasons = append(s.finishReasons, reason)
	}
	if usage := chunk.Get("usage"); usage.IsObject() {
		s.usages = append(s.usages, usage)
	}
}

func (s *stream) isTerminal() bool { return s.done || s.errorObject.Exists() }

// readTokens reads tokenCount more tokens.
func (s *stream) readTokens(tokenCount int) {
	s.t.Helper()
	expectedCount := strings.Count(s.text, " ") + tokenCount
	if !s.readUntil(func() bool { return strings.Count(s.text, " ") >= expectedCount }) {
		s.t.Fatalf("the stream ended before token %d: text %q, error %s", expectedCount, s.text, s.errorObject.Raw)
	}
}

// requireFinish reads to the end and requires one role delta and one finish reason.
func (s *stream) requireFinish(expectedReason string) {
	s.t.Helper()
	if !s.readUntil(s.isTerminal) || !s.done {
		s.t.Fatalf("the stream ended without [DONE] after %d bytes of text, error %s", len(s.text), s.errorObject.Raw)
	}
	testutil.ExpectEqual(s.t, "role deltas", 1, s.roleCount)
	testutil.ExpectEqual(s.t, "finish reasons", expectedReason, strings.Join(s.finishReasons, ","))
}

// requireIntactReply reads to the end and verifies the whole text.
func (s *stream) requireIntactReply() {
	s.t.Helper()
	s.requireFinish("stop")
	testutil.RequireNoError(s.t, simtext.VerifyText(s.request.getReply(), s.text))
}

// requireExplicitError reads to the end and requires an error event.
func (s *stream) requireExplicitError() {
	s.t.Helper()
	if !s.readUntil(s.isTerminal) || s.done {
		s.t.Fatalf("expected an error event, actual done=%t and text %q", s.done, s.text)
	}
}

// fetchStatus returns the body of GET /v1/requests/{id}.
func (s *stream) fetchStatus(gateway *devcluster.Gateway) gjson.Result {
	s.t.Helper()
	return retryUnavailable(s.t, func() httpResponse {
		return sendRequest(s.t, http.MethodGet, gateway.URL+"/v1/requests/"+s.id, "", nil)
	}).readJSON()
}
