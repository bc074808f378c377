package store

import (
	"encoding/binary"
	"time"

	"lengthwise/internal/request"
)

// The shard clock omits an outage of all replicas, so that no accepted request misses a deadline by it. Retention does
// count one, as far as a replica can prove its length: an Outage record moves shardState.clock ahead of the shard
// clock. See journal/bugs/retention-omits-outage.md.

// minOutage is the shortest outage that is worth a record.
const minOutage = time.Second

// EncodeClocks returns how long ago the shards' clocks last advanced, for RestoreClocks.
func (store *Store) EncodeClocks() (encoded []byte) {
	for _, shard := range store.shards {
		encoded, _ = binary.Append(encoded, binary.BigEndian, shard.buildClockReport()) // Its size is fixed.
	}
	return encoded
}

// decodeClocks returns nil unless encoded has one report for each shard.
func (store *Store) decodeClocks(encoded []byte) []clockReport {
	reports := make([]clockReport, len(store.shards))
	if size, err := binary.Decode(encoded, binary.BigEndian, reports); err != nil || size != len(encoded) {
		return nil
	}
	return reports
}

// RestoreClocks takes the result of an earlier run's EncodeClocks, which was called at least age ago.
func (store *Store) RestoreClocks(encoded []byte, age time.Duration) {
	for index, report := range store.decodeClocks(encoded) {
		report.Age += age
		shard := store.shards[index]
		shard.mutex.Lock()
		shard.restoredClock = report.convertToLocalTime()
		shard.mutex.Unlock()
	}
}

// BuildOutage returns the record with which a new leader that continues the clock from origin must begin, or nil.
func (shard *Shard) BuildOutage(origin time.Time) *request.Record {
	shard.mutex.Lock()
	defer shard.mutex.Unlock()
	duration := origin.Sub(shard.restoredClock.origin)
	if !shard.isClockCurrent(shard.restoredClock) || duration < minOutage {
		return nil
	}
	outage := &request.Outage{Duration: duration.Microseconds()}
	return &request.Record{Operation: &request.Record_Outage{Outage: outage}}
}

func (shard *Shard) applyOutage(record *request.Outage) {
	shard.clock += record.Duration
	shard.outageDuration += record.Duration
}

// getShardClock returns the clock of the latest entry. The caller holds mutex.
func (shard *Shard) getShardClock() int64 { return shard.clock - shard.outageDuration }
