package bench

import (
	"bufio"
	"errors"
	"io"
	"net"
	"net/http"
	"time"
)

const readBufferSize = 2048

// connection is an HTTP/1.1 client connection that the request's own goroutine writes and reads.
// Unlike http.Transport, it can be opened before the send time and needs no further goroutines.
type connection struct {
	socket *socket
	// stream is socket, or the TLS connection over it.
	stream net.Conn
	reader *bufio.Reader

	stopCancellation func() bool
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

func newConnection(socket *socket, stream net.Conn) *connection {
	return &connection{socket: socket, stream: stream, reader: bufio.NewReaderSize(stream, readBufferSize)}
}

func (connection *connection) close() { connection.socket.Close() }

// sendRequest writes message and reads the response headers. A silenceTimeout of 0 means none.
func (connection *connection) sendRequest(message []byte, silenceTimeout time.Duration) (*response, error) {
	connection.reusable = false
	if err := connection.socket.startExchange(silenceTimeout); err != nil {
		return nil, err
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

func (response *response) Read(buffer []byte) (int, error) {
	byteCount, err := response.body.Read(buffer)
	response.connection.reusable = response.keepAlive && errors.Is(err, io.EOF)
	return byteCount, err
}

func (response *response) readBody() ([]byte, error) {
	const maxBodySize = 64 << 20
	return io.ReadAll(io.LimitReader(response, maxBodySize))
}
