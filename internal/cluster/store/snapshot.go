package store

import (
	"bufio"
	"errors"
	"io"

	"github.com/cockroachdb/pebble/v2"
	"google.golang.org/protobuf/encoding/protodelim"

	"lengthwise/internal/cluster/packfile"
	"lengthwise/internal/cluster/replication"
	"lengthwise/internal/request"
)

const snapshotBufferBytes = 64 << 10

// snapshot streams one shard: the format version, its keys without the keyspace prefix, and an empty item.
type snapshot struct {
	requestReader
	shard *Shard
	index uint64
	// liveIDs is filled from the checkpoint, whose key precedes the segments.
	liveIDs map[request.ID]bool
	// filled is the last damaged request, with what the peers could supply.
	filled   inlineRequest
	filledID request.ID
}

// OpenSnapshot implements replication.StateMachine. It writes a checkpoint, and may run concurrently with Apply.
func (shard *Shard) OpenSnapshot() (replication.Snapshot, error) {
	shard.writePermit <- struct{}{}
	defer func() { <-shard.writePermit }()
	written, err := shard.writeCheckpoint(newWriteBatch(shard.store.database), nil)
	if err != nil {
		return nil, err
	}
	shard.packs.snapshotCount.Add(1)
	return &snapshot{
		requestReader: requestReader{shard.store.database.NewSnapshot(), shard.space, shard.packs},
		shard:         shard, index: written.index, liveIDs: map[request.ID]bool{},
	}, nil
}

func (source *snapshot) Index() uint64 { return source.index }

func (source *snapshot) Close() error {
	source.packs.snapshotCount.Add(-1)
	return source.database.(*pebble.Snapshot).Close()
}

func (source *snapshot) WriteTo(destination io.Writer) (int64, error) {
	writer := bufio.NewWriterSize(destination, snapshotBufferBytes)
	var byteCount int64
	writeItem := func(key, value []byte) error {
		size, err := protodelim.MarshalTo(writer, &SnapshotItem{Key: key, Value: value})
		byteCount += int64(size)
		return err
	}
	if err := writeItem(versionKey, []byte{packFormat}); err != nil {
		return byteCount, err
	}
	lower, upper := source.space.buildBounds()
	err := scanRange(source.database, lower, upper, func(key, value []byte) error {
		if key = key[len(lower):]; key[0] == packTable {
			return nil
		}
		value, err := source.convertValue(key, value)
		if err != nil {
			return err
		}
		return writeItem(key, value)
	})
	if err != nil {
		return byteCount, err
	}
	if err := writeItem(nil, nil); err != nil {
		return byteCount, err
	}
	return byteCount, writer.Flush()
}

// convertValue replaces the locations of a segment with their data. key has no keyspace prefix.
func (source *snapshot) convertValue(key, value []byte) ([]byte, error) {
	if key[0] == checkpointTable {
		var checkpoint Checkpoint
		err := checkpoint.UnmarshalVT(value)
		for _, id := range checkpoint.LiveIds {
			source.liveIDs[request.ID(id)] = true
		}
		return value, err
	}
	if !isSegmentKey(key) {
		return value, nil
	}
	stored := &Segment{}
	if err := stored.UnmarshalVT(value); err != nil || len(stored.SummaryLocation) == 0 {
		return value, err
	}
	name := parseSegmentKey(key)
	inline, err := source.readInline(stored, source.liveIDs[name.id])
	if errors.Is(err, packfile.ErrDamaged) {
		inline, err = source.replaceDamaged(name, err)
	}
	if err != nil {
		return nil, err
	}
	return inline.MarshalVT()
}

// replaceDamaged takes a segment's damaged records from a peer. Those that no peer has are sent as lostLocation,
// so that one request cannot keep a replica from catching up. The recipient goes on asking for them.
func (source *snapshot) replaceDamaged(name segmentName, damage error) (_ *Segment, err error) {
	shard := source.shard
	if source.filledID != name.id {
		shard.store.damage.report(shard.index, name.id, damage)
		if source.filled, err = source.readInlineRequest(name.id); err != nil {
			return nil, err
		}
		source.filledID = name.id
		shard.fillFromPeers(name.id, source.filled, false)
	}
	inline := source.filled.segments[name.index]
	// The repair adds a later segment if the first one has the current summary.
	if name.index == 0 && inline.Summary == nil && len(source.filled.segments) > 1 && source.liveIDs[name.id] {
		if inline.Summary = shard.findLiveSummary(name.id); inline.Summary != nil {
			inline.SummaryLocation = nil
		}
	}
	return inline, nil
}

// findLiveSummary returns a summary whose spec has no body, and lostChunks for an evicted presentation.
// It returns nil if the request is not live.
func (shard *Shard) findLiveSummary(id request.ID) *request.Summary {
	shard.mutex.Lock()
	defer shard.mutex.Unlock()
	state := shard.requests[id]
	if state == nil || state.expiryClock != 0 {
		return nil
	}
	state.mutex.Lock()
	defer state.mutex.Unlock()
	spec := state.view.Spec.WithBody(nil)
	if state.isPresentationEvicted {
		spec.PresentationChunks = lostChunks
	}
	return state.view.WithSpec(spec)
}
