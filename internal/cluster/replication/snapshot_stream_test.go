package replication

import (
	"bytes"
	"context"
	"io"
	"net"
	"slices"
	"testing"
	"time"

	"lengthwise/internal/cluster/replication/schema"
	"lengthwise/internal/testing/testutil"
)

type bufferConnection struct {
	net.Conn
	buffer *bytes.Buffer
}

func (c bufferConnection) Read(data []byte) (int, error)  { return c.buffer.Read(data) }
func (c bufferConnection) Write(data []byte) (int, error) { return c.buffer.Write(data) }
func (bufferConnection) SetReadDeadline(time.Time) error  { return nil }
func (bufferConnection) SetWriteDeadline(time.Time) error { return nil }

func TestSnapshotStreamEndsOnlyWhenCompleteAndIntact(t *testing.T) {
	expected := bytes.Repeat([]byte("state"), maxChunkBytes/2)
	connection := bufferConnection{buffer: &bytes.Buffer{}}
	snapshot := &testSnapshot{Buffer: *bytes.NewBuffer(expected)}
	testutil.RequireNoError(t, writeSnapshot(newChunkWriter(context.Background(), connection), &schema.SnapshotHeader{Shard: 1}, snapshot))
	stream := connection.buffer.Bytes()
	damaged := slices.Clone(stream)
	damaged[len(damaged)/2]++
	for name, input := range map[string][]byte{
		"intact": stream, "damaged": damaged, "truncated": stream[:len(stream)/2], "unterminated": stream[:len(stream)-chunkHeaderSize],
	} {
		reader := &chunkReader{connection: bufferConnection{buffer: bytes.NewBuffer(input)}}
		_, err := reader.readChunk()
		testutil.RequireNoError(t, err)
		actual, err := io.ReadAll(reader)
		if (err == nil) != (name == "intact") || err == nil && !bytes.Equal(expected, actual) {
			t.Errorf("%s stream: read %d of %d bytes with error %v", name, len(actual), len(expected), err)
		}
	}
}
