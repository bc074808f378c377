package runner

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"slices"
	"sync"
	"sync/atomic"
)

const (
	// maxMessageBytes exceeds a request's body together with its output.
	maxMessageBytes = 1 << 30
	// readBufferBytes is small, because a replica has a connection to each of thousands of sidecars.
	readBufferBytes = 4096
	// maxIdleBufferBytes is the largest write buffer that a connection keeps between packets.
	maxIdleBufferBytes = 8 << 10
	// maxPooledBytes is the largest buffer that is used again.
	maxPooledBytes = 2 << 20
)

type message interface {
	SizeVT() int
	MarshalToSizedBufferVT(buffer []byte) (int, error)
}

// appendMessage appends the size of message as a varint, and then message.
func appendMessage(packet []byte, message message) []byte {
	size := message.SizeVT()
	packet = binary.AppendUvarint(packet, uint64(size))
	if size > maxIdleBufferBytes && cap(packet) <= maxIdleBufferBytes {
		packet = append(takeLargeBuffer(), packet...)
	}
	packet = slices.Grow(packet, size)[:len(packet)+size]
	_, _ = message.MarshalToSizedBufferVT(packet) // It fills the end of the buffer, and fails only with unknown types.
	return packet
}

// largeBuffers holds a *[]byte for each buffer that a large message has left. Most of those are prompts, and a new
// buffer for each would be half of a sidecar's allocation.
var largeBuffers = sync.Pool{New: func() any { return new([]byte) }}

func takeLargeBuffer() []byte { return (*largeBuffers.Get().(*[]byte))[:0] }

// resetBuffer returns the buffer for the next packet. The caller must not use packet again.
func resetBuffer(packet []byte) []byte {
	if cap(packet) > maxIdleBufferBytes {
		if cap(packet) <= maxPooledBytes {
			largeBuffers.Put(new(packet))
		}
		return nil
	}
	return packet[:0]
}

// messageReader splits a connection's bytes into messages.
type messageReader struct {
	connection net.Conn
	buffered   *bufio.Reader
	// hasReceived is set by any bytes, so that a large message on a slow network is no silence.
	hasReceived *atomic.Bool
	// isInLargeMessage is set while a message that exceeds the buffer arrives.
	isInLargeMessage atomic.Bool
	// largeMessage is the last result of readMessage, unless that was part of the buffer.
	largeMessage []byte
}

func newMessageReader(connection net.Conn) *messageReader {
	reader := &messageReader{connection: connection, hasReceived: new(atomic.Bool)}
	reader.buffered = bufio.NewReaderSize(reader, readBufferBytes)
	return reader
}

// Read implements io.Reader for the buffer.
func (reader *messageReader) Read(buffer []byte) (int, error) {
	byteCount, err := reader.connection.Read(buffer)
	if byteCount > 0 {
		reader.hasReceived.Store(true)
	}
	return byteCount, err
}

// readMessage returns bytes that are valid until the next call.
func (reader *messageReader) readMessage() ([]byte, error) {
	reader.largeMessage = resetBuffer(reader.largeMessage)
	size, err := binary.ReadUvarint(reader.buffered)
	switch {
	case err != nil:
		return nil, err
	case size > maxMessageBytes:
		return nil, fmt.Errorf("message size=%d, expected at most %d bytes", size, maxMessageBytes)
	case size <= readBufferBytes:
		data, err := reader.buffered.Peek(int(size))
		_, _ = reader.buffered.Discard(len(data)) // It cannot fail after Peek.
		return data, err
	}
	reader.isInLargeMessage.Store(true)
	defer reader.isInLargeMessage.Store(false)
	data := bytes.NewBuffer(takeLargeBuffer()) // It grows with the bytes that arrive, not with the size that was announced.
	_, err = io.CopyN(data, reader.buffered, int64(size))
	if reader.largeMessage = data.Bytes(); cap(reader.largeMessage) <= maxIdleBufferBytes {
		reader.largeMessage = nil
	}
	return data.Bytes(), err
}

// abortConnection closes connection without blocking on a TLS alert. It discards unsent
// bytes, so that a Start that a partition has held up does not arrive when the partition ends.
func abortConnection(connection net.Conn) {
	for {
		wrapper, isWrapper := connection.(interface{ NetConn() net.Conn })
		if !isWrapper {
			break
		}
		connection = wrapper.NetConn()
	}
	if socket, ok := connection.(interface{ SetLinger(seconds int) error }); ok {
		_ = socket.SetLinger(0) // It fails only if the socket is already closed.
	}
	_ = connection.Close()
}
