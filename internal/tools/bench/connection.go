package bench

import (
	"bufio"
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"time"
)

const readBufferSize = 2048

// connection is an HTTP/1.1 client connection that the request's own goroutine writes and reads.
// Unlike http.Transport, it can be opened before the send time and needs no further goroutines.
// It is not the gateway's client, which repeats a request after a reset and cannot return from polling to exact reads.
type connection struct {
	socket *socket
	// stream is socket, or the TLS connection over it.
	stream net.Conn
	reader *bufio.Reader

	stopCancellation func() bool
	reusable         bool
}

// http1Call is one exchange on a connection, and the body of its response.
type http1Call struct {
	target     *target
	connection *connection
	message    []byte
	response   *http.Response
}

func newConnection(socket *socket, stream net.Conn) *connection {
	return &connection{socket: socket, stream: stream, reader: bufio.NewReaderSize(stream, readBufferSize)}
}

func (connection *connection) close() { connection.socket.Close() }

// encodeRequest returns the bytes of a whole HTTP/1.1 request.
func (target *target) encodeRequest(request httpRequest) []byte {
	message := bytes.NewBuffer(make([]byte, 0, 512+len(request.body)))
	fmt.Fprintf(message, "%s %s%s HTTP/1.1\r\nHost: %s\r\n", request.method, target.pathPrefix, request.path, target.host)
	_ = request.header.Write(message) // A bytes.Buffer does not fail.
	if len(request.body) > 0 {
		fmt.Fprintf(message, "Content-Length: %d\r\n", len(request.body))
	}
	return append(append(message.Bytes(), "\r\n"...), request.body...)
}

func (call *http1Call) send(silenceTimeout time.Duration) (*response, error) {
	connection := call.connection
	connection.reusable = false
	if err := connection.socket.startExchange(silenceTimeout); err != nil {
		return nil, err
	}
	_, writeError := connection.stream.Write(call.message)
	// A target may refuse a large body and close before the write ends, so its answer takes precedence.
	parsed, err := http.ReadResponse(connection.reader, nil) //nolint:bodyclose // Closing would drain the stream; release closes the socket.
	if err != nil {
		return nil, cmp.Or(writeError, err)
	}
	call.message, call.response, parsed.Close = nil, parsed, parsed.Close || writeError != nil
	return &response{statusCode: parsed.StatusCode, header: parsed.Header, body: call}, nil
}

func (call *http1Call) release() { call.target.releaseConnection(call.connection) }

func (call *http1Call) Read(buffer []byte) (int, error) {
	byteCount, err := call.response.Body.Read(buffer)
	call.connection.reusable = !call.response.Close && errors.Is(err, io.EOF)
	return byteCount, err
}

func (call *http1Call) getLastReadTime() time.Time { return call.connection.socket.lastReadTime }
func (call *http1Call) restartSilenceTimeout()     { call.connection.socket.lastReadTime = time.Now() }
func (call *http1Call) setPollInterval(interval time.Duration) {
	call.connection.socket.setPollInterval(interval)
}
