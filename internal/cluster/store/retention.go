package store

import (
	"bytes"

	"github.com/cockroachdb/pebble/v2"

	"lengthwise/internal/request"
)

// removeExpired adds to writer the removal of every result and key that has
// expired at checkpoint.Clock, and advances checkpoint.LastExpiredId.
func removeExpired(reader pebble.Reader, writer *writeBatch, space keyspace, checkpoint *Checkpoint) error {
	return scanRange(reader, space.buildExpiryPrefix(0), space.buildExpiryPrefix(checkpoint.Clock+1), func(key, value []byte) error {
		var list ExpiryList
		if err := list.UnmarshalVT(value); err != nil {
			return err
		}
		writer.deleteKey(key)
		for index, id := range list.Ids {
			for segment := range list.SegmentCounts[index] {
				writer.deleteKey(space.buildSegmentKey(request.ID(id), segment))
			}
			if bytes.Compare(id, checkpoint.LastExpiredId) > 0 {
				checkpoint.LastExpiredId = id
			}
		}
		for _, digest := range list.KeyDigests {
			// The key may have been used again since this list was written.
			var record KeyRecord
			recordKey := space.buildKeyRecordKey(request.KeyDigest(digest))
			if _, err := readValue(reader, recordKey, record.UnmarshalVT); err != nil {
				return err
			}
			if hasExpired(record.ExpiryClock, checkpoint.Clock) {
				writer.deleteKey(recordKey)
			}
		}
		return nil
	})
}
