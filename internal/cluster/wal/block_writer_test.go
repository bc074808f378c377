package wal

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"lengthwise/internal/testing/testutil"
)

// Real files use direct I/O, which refuses a write that is not aligned.
func TestRecordsOfAnySizeAreReadBackFromRealFiles(t *testing.T) {
	directory, random := t.TempDir(), rand.NewChaCha8([32]byte{})
	l, err := Open(vfs.Default, directory, discardLogger, nil)
	testutil.RequireNoError(t, err)
	var expected, actual [][]byte
	const firstBlockBytes = blockSize - markerSize - recordHeaderSize
	for index, size := range []int{firstBlockBytes, 1, blockSize, 3000, 3000, 2*writeBufferBytes + 1, 1} {
		value := make([]byte, size)
		_, _ = random.Read(value)
		expected = append(expected, value)
		testutil.RequireNoError(t, l.WriteRecords([]Record{{Sequence: uint64(index + 1), Body: value}}))
		reader := l.NewReader()
		stored, err := reader.ReadRecord(uint64(index+1), size)
		reader.Close()
		if err != nil || !bytes.Equal(value, stored) {
			t.Fatalf("size=%d: expected the written value, actual %d bytes and error %v", size, len(stored), err)
		}
	}
	testutil.RequireNoError(t, l.Close())
	l, err = Open(vfs.Default, directory, discardLogger, func(_ uint64, value []byte) error {
		actual = append(actual, bytes.Clone(value))
		return nil
	})
	testutil.RequireNoError(t, errors.Join(err, l.Close()))
	if !slices.EqualFunc(expected, actual, bytes.Equal) {
		t.Errorf("expected the %d written values after a restart, actual %d other values", len(expected), len(actual))
	}
}
