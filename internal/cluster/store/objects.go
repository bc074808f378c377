package store

import (
	"maps"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"lengthwise/internal/request"
)

// objectTable holds all objects of a shard in memory. Their content is in the body store.
type objectTable struct {
	objects map[request.ID]*request.Object
	// unwritten holds the changes since the last checkpoint. nil is a removal.
	unwritten map[request.ID]*request.Object
	// byteCount is the sum of measureObject.
	byteCount int64
}

func loadObjectTable(reader pebble.Reader, space keyspace) (objectTable, error) {
	table := objectTable{objects: map[request.ID]*request.Object{}, unwritten: map[request.ID]*request.Object{}}
	lower, upper := space.buildTableKey(objectsTable), space.buildTableKey(objectsTable+1)
	err := scanRange(reader, lower, upper, func(_, value []byte) error {
		object := &request.Object{}
		if err := object.UnmarshalVT(value); err != nil {
			return err
		}
		table.objects[request.ID(object.Id)] = object
		table.byteCount += measureObject(object)
		return nil
	})
	return table, err
}

// measureObject charges each object a minimum, so that the limit on the storage also bounds their memory.
func measureObject(object *request.Object) int64 {
	const minObjectBytes = 64 << 10
	if object == nil {
		return 0
	}
	return max(int64(object.ByteCount), minObjectBytes)
}

// applyObjectTransaction requires that the caller holds mutex.
func (shard *Shard) applyObjectTransaction(transaction *request.ObjectTransaction) {
	table, refersToStored := &shard.objects, false
	for _, write := range transaction.Writes {
		if !write.Matches(transaction.Caller, table.objects[request.ID(write.Id)]) {
			return
		}
		refersToStored = refersToStored || write.ExpectedVersion != 0
	}
	// A leaving partition that has no object must stay empty.
	if !refersToStored && shard.keySeal.layout.IsLeaving(transaction.GetPartition()) {
		return
	}
	for _, write := range transaction.Writes {
		id := request.ID(write.Id)
		stored := table.objects[id]
		next := write.ApplyTo(transaction.Caller, stored, shard.clock)
		table.byteCount += measureObject(next) - measureObject(stored)
		if table.objects[id], table.unwritten[id] = next, next; next == nil {
			delete(table.objects, id)
		}
	}
}

func (table *objectTable) takeUnwritten() map[request.ID]*request.Object {
	changes := maps.Clone(table.unwritten)
	clear(table.unwritten)
	return changes
}

func (captured *capture) writeObjects(writer *writeBatch) {
	for id, object := range captured.objects {
		if key := append(captured.space.buildTableKey(objectsTable), id[:]...); object == nil {
			writer.deleteKey(key)
		} else {
			writer.setMessage(key, object)
		}
	}
}

// FindObject returns the locally applied object of any caller, or nil.
func (shard *Shard) FindObject(id request.ID) *request.Object {
	shard.mutex.Lock()
	defer shard.mutex.Unlock()
	return shard.objects.objects[id]
}

// ListObjects returns the locally applied objects of all callers, in no order.
func (shard *Shard) ListObjects() []*request.Object {
	shard.mutex.Lock()
	defer shard.mutex.Unlock()
	return slices.Collect(maps.Values(shard.objects.objects))
}

// GetRetentionClock returns the applied clock to which Object.ExpiryClock refers.
func (shard *Shard) GetRetentionClock() int64 {
	shard.mutex.Lock()
	defer shard.mutex.Unlock()
	return shard.clock
}

// SumObjectBytes returns the storage that the objects of all shards are charged.
func (store *Store) SumObjectBytes() (byteCount int64) {
	for _, shard := range store.GetShards() {
		shard.mutex.Lock()
		byteCount += shard.objects.byteCount
		shard.mutex.Unlock()
	}
	return byteCount
}
