package bench

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"time"
)

const readBufferSize = 2048

// connection is an HTTP/1.1 client connection that the request's own goroutine writes and reads.
// Unlike http.Transport, it can be opened before the send time and needs no further goroutines.
type connection struct {
	socket net.Conn
	// stream is socket, or the TLS connection over it.
	stream net.Conn
	reader *bufio.Reader

	stopCancellation func() bool
	silenceTimeout   time.Duration
	lastReadTime     time.Time
	reusable         bool
}

// response is an HTTP response whose body is read through the response itself.
type response struct {
	statusCode int
	header     http.Header
	body       io.Reader
	keepAlive  bool
	connection *connection
}

func newConnection(socket, stream net.Conn) *connection {
	result := &connection{socket: socket, stream: stream}
	result.reader = bufio.NewReaderSize(result, readBufferSize)
	return result
}

func (connection *connection) close() { connection.socket.Close() }

// sendRequest writes message and reads the response headers. A silenceTimeout of 0 means none.
func (connection *connection) sendRequest(message []byte, silenceTimeout time.Duration) (*response, error) {
	connection.reusable, connection.silenceTimeout, connection.lastReadTime = false, silenceTimeout, time.Now()
	if silenceTimeout > 0 {
		if err := connection.stream.SetDeadline(connection.lastReadTime.Add(silenceTimeout)); err != nil {
			return nil, err
		}
	}
	if _, err := connection.stream.Write(message); err != nil {
		return nil, err
	}
	parsed, err := http.ReadResponse(connection.reader, nil) //nolint:bodyclose // Closing would drain the stream; releaseConnection closes the socket.
	if err != nil {
		return nil, err
	}
	return &response{statusCode: parsed.StatusCode, header: parsed.Header, body: parsed.Body, keepAlive: !parsed.Close, connection: connection}, nil
}

// Read moves the read deadline only when it expires, which saves a timer update per token.
func (connection *connection) Read(buffer []byte) (int, error) {
	for {
		byteCount, err := connection.stream.Read(buffer)
		if byteCount > 0 || !errors.Is(err, os.ErrDeadlineExceeded) {
			connection.lastReadTime = time.Now()
			return byteCount, err
		}
		if time.Since(connection.lastReadTime) >= connection.silenceTimeout {
			return 0, fmt.Errorf("connection was silent for %s", connection.silenceTimeout)
		}
		if err := connection.stream.SetReadDeadline(connection.lastReadTime.Add(connection.silenceTimeout)); err != nil {
			return 0, err
		}
	}
}

func (response *response) Read(buffer []byte) (int, error) {
	byteCount, err := response.body.Read(buffer)
	response.connection.reusable = response.keepAlive && errors.Is(err, io.EOF)
	return byteCount, err
}

func (response *response) readBody() ([]byte, error) {
	const maxBodySize = 64 << 20
	return io.ReadAll(io.LimitReader(response, maxBodySize))
}
