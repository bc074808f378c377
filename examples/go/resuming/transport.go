// Package resuming provides an HTTP transport with which the OpenAI and Anthropic SDKs survive the loss of a Lengthwise replica:
//
//	client := openai.NewClient(option.WithBaseURL(url), option.WithHTTPClient(resuming.NewClient()))
//
// A broken stream continues after its last complete event. It uses only the standard library, so the file can be copied.
// `lengthwise proxy` resumes its streams with this package too.
package resuming

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"errors"
	"io"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"sync/atomic"
	"time"
)

const (
	retryDelay           = 250 * time.Millisecond
	defaultResumeTimeout = 30 * time.Second
	retryCountHeader     = "X-Stainless-Retry-Count"
)

// Transport is an http.RoundTripper that uses one replica until it fails.
type Transport struct {
	// ReplicaURLs replace the scheme and host of each request. Leave it empty behind a load balancer.
	ReplicaURLs []string
	// Base is http.DefaultTransport if nil.
	Base http.RoundTripper
	// ResumeTimeout bounds the attempts to continue a broken stream. The default is 30 s.
	ResumeTimeout time.Duration
	failureCount  atomic.Int64
}

// NewClient returns a client with a Transport.
func NewClient(replicaURLs ...string) *http.Client {
	return &http.Client{Transport: &Transport{ReplicaURLs: replicaURLs}}
}

// RoundTrip tries each replica once. The retry count attaches the request to an earlier copy.
func (transport *Transport) RoundTrip(original *http.Request) (*http.Response, error) {
	firstCount, _ := strconv.Atoi(original.Header.Get(retryCountHeader))
	for attempt, body := 0, original.Body; ; attempt++ {
		request := original.Clone(original.Context())
		request.Body = body
		request.Header.Set(retryCountHeader, strconv.Itoa(firstCount+attempt))
		response, reportFailure, err := transport.sendToReplica(request)
		if err == nil {
			if response.Header.Get("X-Request-Id") != "" && strings.HasPrefix(response.Header.Get("Content-Type"), "text/event-stream") {
				response.Body = transport.newStream(request, response, reportFailure)
			}
			return response, nil
		}
		canRepeat := body == nil || original.GetBody != nil
		if !canRepeat || attempt+1 >= len(transport.ReplicaURLs) || !waitBeforeRetry(request.Context()) {
			return nil, err
		}
		if body != nil {
			if body, err = original.GetBody(); err != nil {
				return nil, err
			}
		}
	}
}

// sendToReplica modifies request. A failure, or a call of reportFailure, selects the next replica.
func (transport *Transport) sendToReplica(request *http.Request) (response *http.Response, reportFailure func(), err error) {
	failureCount := transport.failureCount.Load()
	reportFailure = func() { transport.failureCount.CompareAndSwap(failureCount, failureCount+1) }
	if len(transport.ReplicaURLs) > 0 {
		replica, err := url.Parse(transport.ReplicaURLs[failureCount%int64(len(transport.ReplicaURLs))])
		if err != nil {
			return nil, nil, err
		}
		request.URL.Scheme, request.URL.Host, request.Host = replica.Scheme, replica.Host, ""
	}
	base := transport.Base
	if base == nil {
		base = http.DefaultTransport
	}
	if response, err = base.RoundTrip(request); err != nil || response.StatusCode == http.StatusServiceUnavailable {
		reportFailure()
	}
	return response, reportFailure, err
}

func waitBeforeRetry(ctx context.Context) bool {
	select {
	case <-time.After(retryDelay):
		return true
	case <-ctx.Done():
		return false
	}
}

// stream is a response body that yields only complete events.
type stream struct {
	transport *Transport
	// request asks for the rest of the stream.
	request       *http.Request
	cancel        context.CancelFunc
	reader        *bufio.Reader
	closeBody     func()
	reportFailure func()
	// unread is the rest of the last event, and storage the memory of an event of ordinary size.
	unread      []byte
	storage     [1024]byte
	lastEventID []byte
}

func (transport *Transport) newStream(original *http.Request, response *http.Response, reportFailure func()) *stream {
	ctx, cancel := context.WithCancel(original.Context())
	request := original.Clone(ctx)
	if index := strings.LastIndex(request.URL.Path, "/v1/"); request.Method == http.MethodPost && index >= 0 {
		request.URL.Path = request.URL.Path[:index] + "/v1/requests/" + response.Header.Get("X-Request-Id") + "/stream"
	}
	query := request.URL.Query()
	query.Set("stream", "true") // The SDK sends it in the body of a GET.
	request.URL.RawQuery = query.Encode()
	request.Method, request.Body, request.GetBody, request.ContentLength = http.MethodGet, nil, nil, 0
	created := &stream{transport: transport, request: request, cancel: cancel}
	created.setSource(response.Body, reportFailure)
	return created
}

func (stream *stream) setSource(body io.ReadCloser, reportFailure func()) {
	ctx, closeBody := context.WithCancel(stream.request.Context())
	context.AfterFunc(ctx, func() { _ = body.Close() })
	stream.reader, stream.closeBody, stream.reportFailure = bufio.NewReader(body), closeBody, reportFailure
}

// Read returns as many events as have arrived and fit into buffer.
func (stream *stream) Read(buffer []byte) (byteCount int, err error) {
	for {
		copiedCount := copy(buffer[byteCount:], stream.unread)
		byteCount, stream.unread = byteCount+copiedCount, stream.unread[copiedCount:]
		if byteCount == len(buffer) || byteCount > 0 && !stream.hasBufferedEvent() {
			return byteCount, nil
		}
		if err := stream.readEvent(); err != nil && (errors.Is(err, io.EOF) || !stream.reconnect()) {
			return 0, err
		}
	}
}

func (stream *stream) hasBufferedEvent() bool {
	buffered, _ := stream.reader.Peek(stream.reader.Buffered())
	return bytes.Contains(buffered, []byte("\n\n"))
}

// readEvent reads a complete event, or a comment line between events, such as a keep-alive.
func (stream *stream) readEvent() error {
	event := stream.storage[:0]
	for isComplete := false; !isComplete; {
		fragment, err := stream.reader.ReadSlice('\n')
		if err != nil && !errors.Is(err, bufio.ErrBufferFull) {
			return err
		}
		event = append(event, fragment...)
		isComplete = bytes.HasSuffix(event, []byte("\n\n")) || err == nil && event[0] == ':'
	}
	for line := range bytes.Lines(event) {
		if value, isID := bytes.CutPrefix(line, []byte("id: ")); isID {
			stream.lastEventID = append(stream.lastEventID[:0], bytes.TrimSpace(value)...)
		}
	}
	stream.unread = event
	return nil
}

func (stream *stream) reconnect() bool {
	ctx := stream.request.Context()
	if stream.closeBody(); ctx.Err() != nil {
		return false
	}
	stream.reportFailure()
	if len(stream.lastEventID) > 0 {
		stream.request.Header.Set("Last-Event-ID", string(stream.lastEventID))
	}
	timeout := cmp.Or(stream.transport.ResumeTimeout, defaultResumeTimeout)
	for deadline := time.Now().Add(timeout); time.Now().Before(deadline); {
		if response, reportFailure, err := stream.transport.sendToReplica(stream.request.Clone(ctx)); err == nil {
			if response.StatusCode == http.StatusOK {
				stream.setSource(response.Body, reportFailure)
				return true
			}
			if _ = response.Body.Close(); response.StatusCode < http.StatusInternalServerError {
				return false
			}
		}
		if !waitBeforeRetry(ctx) {
			return false
		}
	}
	return false
}

func (stream *stream) Close() error {
	stream.cancel()
	return nil
}
