package wal

import (
	"bytes"
	"errors"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"lengthwise/internal/cluster/database"
)

func TestDamagedSegmentIsCorruptUnlessOnlyItsLastBatchIsLost(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var values [][]byte
		written, writer := &segment{marker: 0x1122334455667788}, &blockWriter{buffer: allocateBlocks(blockSize)[:0]}
		var lastBatchOffset, earlierRecordCount int
		batches := rapid.SliceOfN(rapid.SliceOfN(rapid.SliceOfN(rapid.Byte(), 1, 40), 1, 3), 1, 4).Draw(t, "batches")
		for _, batch := range batches {
			lastBatchOffset, earlierRecordCount, values = len(writer.buffer), len(values), append(values, batch...)
			var records []Record
			for _, value := range batch {
				records = append(records, Record{Header: value[:1], Body: value[1:]})
			}
			written.encodeBatch(writer, records)
		}
		offset := rapid.IntRange(0, len(writer.buffer)-1).Draw(t, "offset")
		writer.buffer[offset] ^= 1 << rapid.IntRange(0, 7).Draw(t, "bit")
		var actual [][]byte
		_, _, err := written.scanRecords(append(writer.buffer, make([]byte, 100)...), func(_ uint64, value []byte) error {
			actual = append(actual, value)
			return nil
		})
		if offset < lastBatchOffset && !errors.Is(err, database.ErrCorrupt) {
			t.Fatalf("expected ErrCorrupt, actual %v", err)
		}
		expected := values[:earlierRecordCount]
		if offset >= lastBatchOffset && (err != nil || !slices.EqualFunc(expected, actual, bytes.Equal)) {
			t.Fatalf("expected %v, actual %v and error %v", expected, actual, err)
		}
	})
}
