package probe

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"time"

	"github.com/tidwall/gjson"

	"lengthwise/internal/base/jsonwrite"
	"lengthwise/internal/base/timing"
	"lengthwise/internal/catalog/profile"
	"lengthwise/internal/engine/adapter"
	"lengthwise/internal/engine/health"
	"lengthwise/internal/engine/httpstream"
	"lengthwise/internal/openai"
)

const (
	completionsPath = "/v1/completions"
	// requestTimeout allows for a new server that compiles kernels or loads its model at the first request.
	requestTimeout = time.Minute
	// maxTryCount is the number of equal failures after which a request counts as one that the server cannot answer.
	maxTryCount = 3
	// retryDelay lets an engine release the slot of the previous request.
	retryDelay = 100 * time.Millisecond
	// maxBodyBytes holds the metrics of a large engine, or the list of a thousand models.
	maxBodyBytes = 4 << 20
	// maxUnexpectedStreamBytes lets a short stream end, so that its slot is free for the next request.
	maxUnexpectedStreamBytes = 4 << 10
	maxMessageBytes          = 300
)

var (
	// ErrBusy marks a server that has answered 429 or 503.
	ErrBusy = errors.New("the server is busy")
	// errComplete ends the reading of a response whose remainder is not needed.
	errComplete = errors.New("the response is complete enough")
	// errInterrupted marks a generation that has failed after its first output, so that its request was not the cause.
	errInterrupted = errors.New("the reply was interrupted")
)

// session holds the connection and the findings of one call of a Prober.
type session struct {
	ctx     context.Context
	options *Options
	client  *httpstream.Client
	server  string
	profile profile.Profile
	// isProxied is set if the server's list of models does not stem from its engine.
	isProxied bool
	// replyModel is the model that the first generated chunk has named.
	replyModel string
	// prefill is profile.Description.Prefill.
	prefill time.Duration
	// original is the latest reply to probePrompt without a prefix, or nil.
	original *sample
	// err is set once a failure has allowed no conclusion. No request is sent after that, and all findings are void.
	err error
}

func (prober *Prober) openSession(ctx context.Context, server string) *session {
	options := &prober.options
	client := httpstream.NewClient(httpstream.Options{
		Dial: options.Dial, TLS: options.TLS, GetAPIKey: options.GetAPIKey, Verify: prober.VerifyConnection,
	})
	return &session{ctx: ctx, options: options, client: client, server: server}
}

func (session *session) close() { session.client.Close() }

// bodyReader receives the body of a response with status 200.
type bodyReader interface {
	// consume may return errComplete.
	consume(fragment []byte) error
	// finish receives the error that has ended the body, or nil, and returns the request's error.
	finish(err error) error
}

// document is a bodyReader for a response that is no stream.
type document struct{ data []byte }

func (document *document) consume(fragment []byte) error {
	document.data = append(document.data, fragment...)
	if len(document.data) > maxUnexpectedStreamBytes && bytes.HasPrefix(document.data, []byte("data:")) {
		return errComplete // The server streams whatever it is asked, perhaps without end.
	}
	return nil
}

func (*document) finish(err error) error { return err }

// readResponse closes response. It returns an *openai.Error for a status other than 200.
func readResponse(response *httpstream.Response, reader bodyReader) error {
	defer response.Close()
	if response.Status != http.StatusOK {
		return openai.ParseError(response.Status, response.ReadBody())
	}
	byteCount := 0
	err := response.ConsumeBody(func(fragment []byte) error {
		if byteCount += len(fragment); byteCount > maxBodyBytes {
			return errComplete
		}
		return reader.consume(fragment)
	})
	if errors.Is(err, errComplete) {
		err = nil
	}
	return reader.finish(err)
}

// sendOnce sends body to path, or a GET if body is nil.
func (session *session) sendOnce(path string, body []byte, reader bodyReader) error {
	ctx, cancel := context.WithTimeout(session.ctx, requestTimeout)
	defer cancel()
	request := httpstream.Request{Method: http.MethodGet, Path: path}
	if body != nil {
		request.Method, request.Headers, request.Body = http.MethodPost, "Content-Type: application/json\r\n", body
	}
	response, err := session.client.Send(ctx, session.server, request)
	if err == nil {
		err = readResponse(response, reader)
	}
	switch status := getStatus(err); {
	case err == nil:
		return nil
	case ctx.Err() != nil:
		err = fmt.Errorf("no answer: %w", ctx.Err())
	case status == http.StatusTooManyRequests, status == http.StatusServiceUnavailable:
		err = fmt.Errorf("%w: status %d: %w", ErrBusy, status, err)
	case status != 0:
		err = fmt.Errorf("status %d: %w", status, err)
	}
	return fmt.Errorf("%s %s: %w", request.Method, path, err)
}

// fetchPath is a fetchFunc.
func (session *session) fetchPath(path string) ([]byte, error) {
	var response document
	err := session.sendOnce(path, nil, &response)
	return response.data, err
}

// send returns nil, or the reason why the server does not answer this request. A failure counts as such a reason only
// if it repeats while the server answers a plain request. Otherwise it sets session.err. newReader precedes each try.
func (session *session) send(path string, body []byte, newReader func() bodyReader) error {
	for tryCount := 1; session.err == nil; tryCount++ {
		err := session.sendOnce(path, body, newReader())
		status, isGeneration := getStatus(err), path == adapter.ChatPath || path == completionsPath
		switch {
		case err == nil, isContentRejection(status), isPermanentStatus(status) && !isGeneration:
			return err
		case errors.Is(err, ErrBusy) && tryCount < maxTryCount:
			timing.Sleep(session.ctx, retryDelay)
		case errors.Is(err, ErrBusy), errors.Is(err, httpstream.ErrUnreached), errors.Is(err, errInterrupted),
			errors.Is(err, context.DeadlineExceeded), session.ctx.Err() != nil:
			session.err = err
		default:
			if session.err = session.checkPlainRequest(isGeneration); session.err == nil && tryCount == maxTryCount {
				return err
			}
			if status == http.StatusBadGateway { // A proxy may have reused the connection that the engine was closing.
				timing.Sleep(session.ctx, retryDelay)
			}
		}
	}
	return session.err
}

// checkPlainRequest returns an error unless the server answers a request that involves nothing unusual.
func (session *session) checkPlainRequest(isGeneration bool) error {
	if !isGeneration {
		return session.sendOnce(cmp.Or(session.options.HealthPath, health.DefaultPath), nil, new(document))
	}
	var chatError error
	for _, path := range []string{adapter.ChatPath, completionsPath} {
		err := session.sendOnce(path, session.buildBody(path, "Hi", oneTokenFields), new(sample))
		if err == nil || isContentRejection(getStatus(err)) {
			return nil
		} else if chatError == nil {
			chatError = err
		}
		if !isPermanentStatus(getStatus(err)) && getStatus(err) != http.StatusInternalServerError {
			break // A missing chat endpoint or template does not explain this.
		}
	}
	return chatError
}

// fetchJSON is send for a JSON response. Its result is empty if the server gives none.
func (session *session) fetchJSON(path string, body []byte) gjson.Result {
	data, _ := session.post(path, body) // session.err has an error that matters.
	if !gjson.ValidBytes(data) {
		return gjson.Result{}
	}
	return gjson.ParseBytes(data)
}

// post is an adapter.PostFunc.
func (session *session) post(path string, body []byte) ([]byte, error) {
	var response document
	if err := session.send(path, body, func() bodyReader { response = document{}; return &response }); err != nil {
		return nil, err
	}
	return response.data, nil
}

// buildBody returns a greedy request for one of the two generation endpoints. Each of fields has a leading comma.
func (session *session) buildBody(path, prompt, fields string) []byte {
	format := `{"model":%s,"messages":[{"role":"user","content":%q}],"temperature":0%s}`
	if path == completionsPath {
		format = `{"model":%s,"prompt":%q,"temperature":0%s}`
	}
	return fmt.Appendf(nil, format, jsonwrite.Quote(session.options.Model), prompt, fields)
}

// getStatus returns the status of a server's error, or 0.
func getStatus(err error) int {
	if serverError, ok := errors.AsType[*openai.Error](err); ok {
		return serverError.Status
	}
	return 0
}

func isContentRejection(status int) bool {
	return status == http.StatusBadRequest || status == http.StatusUnprocessableEntity
}

// isPermanentStatus reports whether a server or its proxy answers so for a path that it does not serve.
func isPermanentStatus(status int) bool {
	return status != 0 && status < http.StatusInternalServerError && status != http.StatusRequestTimeout &&
		status != http.StatusTooManyRequests || status == http.StatusNotImplemented
}

// redactedError has the cause of another error, and a message that may be logged and stored.
type redactedError struct {
	message string
	cause   error
}

func (err *redactedError) Error() string { return err.message }

func (err *redactedError) Unwrap() error { return err.cause }

// redactError removes the API key, which a server's message may quote.
func (session *session) redactError(err error) error {
	message := err.Error()
	if key := strings.TrimSpace(session.options.GetAPIKey()); key != "" {
		message = strings.ReplaceAll(message, key, "[redacted]")
	}
	return &redactedError{message: sanitizeText(message, maxMessageBytes), cause: err}
}
