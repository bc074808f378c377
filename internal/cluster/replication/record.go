package replication

import (
	"encoding/binary"

	"go.etcd.io/raft/v3/raftpb"
)

// Record types. A log record is a version, its type and its body.
const (
	recordEntry   = 1 // shard, commit index, entry
	recordShard   = 2 // schema.ShardRecord
	recordReplica = 3 // schema.ReplicaRecord

	maxEntryRecordHeaderSize = 4*binary.MaxVarintLen64 + maxEntryHeaderSize
)

// entryRead names the record that holds a placeholder entry's data.
type entryRead struct {
	entry    *raftpb.Entry
	sequence uint64
}

// loadEntries replaces placeholder data. It reads the disk, and can wrap wal.ErrDeleted or ErrCorrupt.
func (n *Node) loadEntries(reads []entryRead) error {
	if len(reads) == 0 {
		return nil
	}
	reader := n.disk.NewReader()
	defer reader.Close()
	for _, read := range reads {
		value, err := reader.ReadRecord(read.sequence, maxEntryRecordHeaderSize+len(read.entry.Data))
		if err != nil {
			return err
		}
		read.entry.Data = value[len(value)-len(read.entry.Data):]
	}
	return nil
}
