package httpstream

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"net/http"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/net/http/httpguts"
)

const (
	// MaxHeaderBytes bounds a response header.
	MaxHeaderBytes = 64 << 10
	maxBodyBytes   = 64 << 10
	// drainTimeout bounds the wait for the end of a body whose content is complete.
	drainTimeout = 20 * time.Millisecond
	// maxUnusedDuration is the age up to which a new connection counts as open. Engines close an idle one after about 5 s.
	maxUnusedDuration = time.Second
)

var (
	// ErrUnreached is wrapped by the error of a request that was never sent.
	ErrUnreached   = errors.New("request not sent")
	errWriteFailed = errors.New("write request")
)

// Request is an HTTP request. Path is relative to the server's base URL.
type Request struct {
	Method, Path string
	// Headers holds complete header lines.
	Headers string
	Body    []byte
	// WaitBeforeWrite, if set, directly precedes each write of the request. The write follows unless ctx has ended.
	WaitBeforeWrite func(ctx context.Context)
}

func (request *Request) waitBeforeWrite(ctx context.Context) error {
	if request.WaitBeforeWrite != nil {
		request.WaitBeforeWrite(ctx)
	}
	return ctx.Err()
}

// Response is an HTTP response whose body is read directly from the connection's buffer.
type Response struct {
	Status     int
	client     *Client
	pool       *connectionPool
	connection *connection
	body       bodyDecoder
	reusable   bool
	// stopCancellation detaches the connection from the request's context. It returns false if that has interrupted it.
	stopCancellation func() bool
	interrupted      chan struct{}
	// keepConnection, if set, receives a reusable connection instead of the pool.
	keepConnection func(*connection)
	// poller is set while a poll loop reads the body.
	poller atomic.Pointer[poller]
}

// sendRequest returns once the response header has arrived. Until the response
// is closed, the end of ctx interrupts it. If a reused connection ends before any response byte, a new one is tried
// for a GET or an incomplete write. Any other request may have started a generation, and is never sent twice.
func (pool *connectionPool) sendRequest(ctx context.Context, server string, request Request) (*Response, error) {
	if err := pool.authorize(&request); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrUnreached, err)
	}
	if err := request.waitBeforeWrite(ctx); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrUnreached, err)
	}
	if connection := pool.takeVerified(ctx, server); connection != nil {
		response, err := pool.exchangeHeaders(ctx, connection, request)
		isRepeatable := request.Method == http.MethodGet || errors.Is(err, errWriteFailed)
		if err == nil || ctx.Err() != nil || connection.limiter.N < MaxHeaderBytes || !isRepeatable {
			return response, err
		}
	}
	connection, err := pool.dialForRequest(ctx, server, &request)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrUnreached, err)
	}
	return pool.exchangeHeaders(ctx, connection, request)
}

func (pool *connectionPool) authorize(request *Request) error {
	if apiKey := strings.TrimSpace(pool.getAPIKey()); !httpguts.ValidHeaderFieldValue(apiKey) {
		return errors.New("the API key contains a control character")
	} else if apiKey != "" {
		request.Headers += "Authorization: Bearer " + apiKey + "\r\n"
	}
	return nil
}

// dialForRequest returns a new connection after request.WaitBeforeWrite. It dials again after a wait in which the server may
// have closed the connection as idle. socket.isStale cannot tell, because a TLS session ticket may precede the first request.
// The limit doubles, so that a wait that is always long cannot repeat for ever.
func (pool *connectionPool) dialForRequest(ctx context.Context, server string, request *Request) (*connection, error) {
	for maxWait := maxUnusedDuration; ; maxWait *= 2 {
		connection, err := pool.awaitNewConnection(ctx, server)
		if err != nil {
			return nil, err
		}
		dialTime := time.Now()
		if err = request.waitBeforeWrite(ctx); err == nil && time.Since(dialTime) <= maxWait {
			return connection, nil
		}
		if connection.close(); err != nil {
			return nil, err
		}
	}
}

func (pool *connectionPool) exchangeHeaders(ctx context.Context, connection *connection, request Request) (*Response, error) {
	response := &Response{pool: pool, connection: connection, interrupted: make(chan struct{})}
	response.stopCancellation = context.AfterFunc(ctx, func() {
		connection.interrupt()
		close(response.interrupted)
	})
	writeError := pool.writeRequest(connection, request)
	// A server may refuse a large body and close before the write ends, so its answer takes precedence.
	if err := response.readHeader(); err != nil {
		// A request that a partition has held up must not reach the server when the partition ends.
		connection.socket.discardUnsentOnClose()
		response.Close()
		if writeError != nil {
			return nil, fmt.Errorf("%w: %w", errWriteFailed, writeError)
		}
		return nil, fmt.Errorf("read response header: %w", err)
	}
	response.reusable = response.reusable && writeError == nil
	return response, nil
}

// writeRequest sends a small request in one write, and copies only the start of a large body.
func (pool *connectionPool) writeRequest(connection *connection, request Request) error {
	const typicalHeaderBytes, maxCopiedBytes = 512, 16 << 10
	copiedSize := min(len(request.Body), maxCopiedBytes)
	data := fmt.Appendf(make([]byte, 0, typicalHeaderBytes+copiedSize),
		"%s %s%s HTTP/1.1\r\nHost: %s\r\nUser-Agent: lengthwise\r\nAccept-Encoding: identity\r\n%s",
		request.Method, connection.basePath, request.Path, connection.host, request.Headers)
	if request.Body != nil {
		data = fmt.Appendf(data, "Content-Length: %d\r\n", len(request.Body))
	}
	_, err := connection.transport.Write(append(append(data, "\r\n"...), request.Body[:copiedSize]...))
	if err == nil && copiedSize < len(request.Body) {
		_, err = connection.transport.Write(request.Body[copiedSize:])
	}
	return err
}

// readHeader skips informational responses.
func (response *Response) readHeader() error {
	connection := response.connection
	connection.limiter.N = MaxHeaderBytes
	for response.Status < http.StatusOK {
		header, err := http.ReadResponse(connection.reader, nil) //nolint:bodyclose // bodyDecoder reads the body.
		if err != nil {
			return err
		}
		// llama.cpp closes the connection just after a stream, although it announces keep-alive.
		closesSilently := len(header.TransferEncoding) > 0 && header.Header.Get("Server") == "llama.cpp"
		response.Status, response.reusable = header.StatusCode, !header.Close && !closesSilently
		response.body = newBodyDecoder(len(header.TransferEncoding) > 0, header.ContentLength)
	}
	connection.limiter.N = math.MaxInt64
	return nil
}

// readFragments reads from the connection at most once and passes each body fragment
// to consume, until that returns an error. It returns io.EOF at the end of the body.
func (response *Response) readFragments(consume func(fragment []byte) error) error {
	if response.body.isComplete() {
		return io.EOF
	}
	reader := response.connection.reader
	if _, err := reader.Peek(1); err != nil {
		return err
	}
	input, err := reader.Peek(reader.Buffered())
	for err == nil && len(input) > 0 && !response.body.isComplete() {
		var fragment []byte
		if fragment, input, err = response.body.decodeFragment(input); len(fragment) > 0 {
			err = consume(fragment)
		}
	}
	_, _ = reader.Discard(reader.Buffered() - len(input)) // Cannot fail for buffered bytes.
	if err == nil && response.body.isComplete() {
		return io.EOF
	}
	return err
}

// ReadBody returns the body up to about maxBodyBytes or a read error.
func (response *Response) ReadBody() []byte { return response.ReadBodyUpTo(maxBodyBytes) }

// ReadBodyUpTo returns the body up to about maxBytes or a read error.
func (response *Response) ReadBodyUpTo(maxBytes int) []byte {
	var body []byte
	var err error
	for err == nil && len(body) < maxBytes {
		err = response.readFragments(func(fragment []byte) error {
			body = append(body, fragment...)
			return nil
		})
	}
	return body
}

// DrainAndClose waits briefly for the end of the body, so that the connection can be reused.
func (response *Response) DrainAndClose() {
	if socket := response.connection.socket; response.reusable && socket.SetReadDeadline(time.Now().Add(drainTimeout)) == nil {
		response.ReadBody()
		response.reusable = socket.SetReadDeadline(time.Time{}) == nil
	}
	response.Close()
}

// Close keeps the connection for reuse if the body was read completely, and closes it otherwise.
func (response *Response) Close() {
	connection := response.connection
	if response.stopCancellation() && response.reusable && response.body.isComplete() && connection.reader.Buffered() == 0 {
		if connection.lastUseTime = time.Now(); response.keepConnection != nil {
			response.keepConnection(connection)
		} else {
			response.pool.putIdle(connection)
		}
	} else {
		connection.close()
	}
}
