package store

import (
	"bytes"

	"lengthwise/internal/request"
)

// removeExpired adds to writer the removal of every result and key that has
// expired at the captured clock, and advances the checkpoint's LastExpiredId.
func (captured *capture) removeExpired(writer *writeBatch) error {
	reader, space, checkpoint := captured.database, captured.space, captured.checkpoint
	captured.packs.results.releaseHolds(checkpoint.Clock)
	return scanRange(reader, space.buildExpiryPrefix(0), space.buildExpiryPrefix(checkpoint.Clock+1), func(key, value []byte) error {
		var list ExpiryList
		if err := list.UnmarshalVT(value); err != nil {
			return err
		}
		writer.deleteKey(key)
		for _, id := range list.KeptBodyIds {
			writer.deleteKey(space.buildKeptBodyKey(request.ID(id)))
		}
		for index, id := range list.Ids {
			if key[len(key)-1] == transientList {
				writer.recordError(captured.scheduleErasure(request.ID(id)))
			}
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

// scheduleErasure makes the next cleanup overwrite the pack records of a request whose segments are being removed.
func (captured *capture) scheduleErasure(id request.ID) error {
	stored, err := captured.readSegments(id)
	captured.packs.addErasures(stored.segments)
	return err
}
