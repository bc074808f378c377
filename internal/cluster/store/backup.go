package store

import (
	"errors"
	"fmt"

	"lengthwise/internal/cluster/replication"
	"lengthwise/internal/request"
)

// OpenSnapshotWithBodies is OpenSnapshot, and also returns the digests of exactly the chunks that the snapshot needs.
func (shard *Shard) OpenSnapshotWithBodies() (_ replication.Snapshot, digests []byte, err error) {
	opened, err := shard.OpenSnapshot()
	if err != nil {
		return nil, nil, err
	}
	if digests, err = opened.(*snapshot).listBodies(); err != nil {
		return nil, nil, errors.Join(fmt.Errorf("list the bodies of shard %d: %w", shard.index, err), opened.Close())
	}
	return opened, digests, nil
}

// listBodies is the counterpart of Shard.VisitBodies.
func (source *snapshot) listBodies() (digests []byte, err error) {
	var checkpoint Checkpoint
	if _, err := readValue(source.database, source.space.buildTableKey(checkpointTable), checkpoint.UnmarshalVT); err != nil {
		return nil, err
	}
	for _, id := range checkpoint.LiveIds {
		state, err := source.readState(request.ID(id))
		if err != nil || state == nil {
			return nil, errors.Join(fmt.Errorf("live request %s is unreadable", request.ID(id)), err)
		}
		digests = append(digests, listChunks(state.view.Spec)...)
	}
	table, err := loadObjectTable(source.database, source.space)
	if err != nil {
		return nil, err
	}
	for _, object := range table.objects {
		digests = append(digests, object.Chunks...)
	}
	err = source.visitKeptBodies(func(chunks []byte) { digests = append(digests, chunks...) })
	return digests, err
}
