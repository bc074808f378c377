package replication

import (
	"errors"
	"fmt"

	"lengthwise/internal/cluster/replication/schema"
	"lengthwise/internal/cluster/transport"
	"lengthwise/internal/cluster/wal"
)

// The log of a backup has no entries. It only says who wrote it, and at which index each shard's state is.

// ExportLog returns the records of a log that belongs to the shards' snapshots at indexes.
func (n *Node) ExportLog(indexes []uint64) (records [][]byte, err error) {
	var exported [][]byte
	err = n.callOnLoop(func() error {
		var bases []*schema.Base
		for number, s := range n.shards {
			if index := indexes[number]; index < s.log.base.Index || index > s.log.commit {
				return fmt.Errorf("shard=%d has snapshot index=%d, expected %d to %d", number, index, s.log.base.Index, s.log.commit)
			}
			bases = append(bases, s.log.buildBase(indexes[number]))
		}
		exported = encodeEmptyLog(n.clusterVersion.Load(), n.options.Name, n.identity, bases)
		return nil
	})
	if err != nil {
		return nil, err
	}
	return exported, nil
}

func encodeEmptyLog(clusterVersion uint64, name string, identity *schema.Identity, bases []*schema.Base) [][]byte {
	owner := &schema.ReplicaRecord{Name: name, ShardCount: uint32(len(bases)), Identity: identity}
	records := [][]byte{append([]byte{byte(clusterVersion), recordReplica}, transport.MustMarshal(owner)...)}
	for number, base := range bases {
		records = append(records, append([]byte{formatVersion, recordShard}, transport.MustMarshal(&schema.ShardRecord{
			Shard: uint32(number), Term: base.Term, Commit: base.Index, Base: base, Initialized: true, DiscardsEntries: true,
		})...))
	}
	return records
}

// ImportLog stores the result of ExportLog in the empty options.Directory, and returns the position of each shard.
// It wraps ErrIncompatible if this release cannot read the records.
func ImportLog(options Options, records [][]byte) (indexes []uint64, err error) {
	err = appendToLog(applyDefaults(options), func(replay *logReplay) ([][]byte, error) {
		for _, record := range records {
			if err := replay.replayRecord(replay.lastSequence+1, record); err != nil {
				return nil, err
			}
		}
		for number := range uint64(replay.replica.GetShardCount()) {
			indexes = append(indexes, replay.getLog(number).base.Index)
		}
		return records, nil
	})
	return indexes, err
}

// RestoreLog gives a backup's log to the replica options.Name of a new cluster of options.Members, whose other
// members join it empty. Like a forced membership, that cluster has a new ID, which excludes the earlier replicas.
func RestoreLog(options Options) error {
	options = applyDefaults(options)
	return appendToLog(options, func(replay *logReplay) ([][]byte, error) {
		if replay.replica == nil {
			return nil, fmt.Errorf("%w: the log is missing", ErrCorrupt)
		}
		previous, writer := replay.replica.Identity, options
		writer.Name = replay.replica.Name
		if err := replay.checkConsistency(writer); err != nil {
			return nil, err
		}
		identity := &schema.Identity{
			ClusterId: generateID(), PreviousClusterId: previous.ClusterId, FoundingClusterId: getFoundingClusterID(previous),
			Founders: buildMembership(options.Members), Generation: previous.Generation + 1, Partition: previous.Partition,
		}
		identity.Founders.Revision = identity.Generation << generationShift
		var bases []*schema.Base
		for number, stateMachine := range options.StateMachines {
			log := replay.getLog(uint64(number))
			if len(log.locations) > 0 || log.base.Index != stateMachine.GetDurableIndex() {
				return nil, errors.New("a replica has run on this directory; recover from it with `serve --force-members`")
			}
			bases = append(bases, &schema.Base{Index: log.base.Index, Term: log.base.Term, Membership: identity.Founders})
		}
		return encodeEmptyLog(replay.clusterVersion, options.Name, identity, bases), nil
	})
}

// appendToLog replays the log of a stopped replica, and atomically appends the records that build returns.
func appendToLog(options Options, build func(*logReplay) ([][]byte, error)) (err error) {
	replay := &logReplay{
		supportedVersion: transport.LatestVersion, logs: make(map[uint64]*shardLog),
		retention: retention{maxAge: options.LogRetention, maxBytes: options.LogRetentionBytes},
	}
	disk, err := wal.Open(options.FS, options.Directory, options.Logger, replay.replayRecord)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, disk.Close()) }()
	firstSequence := replay.lastSequence + 1
	values, err := build(replay)
	if err != nil {
		return err
	}
	var records []wal.Record
	for index, value := range values {
		records = append(records, wal.Record{Sequence: firstSequence + uint64(index), Body: value})
	}
	return disk.WriteRecords(records)
}
