package replication

import (
	"errors"
	"fmt"
	"time"

	"lengthwise/internal/cluster/replication/schema"
	"lengthwise/internal/cluster/wal"
)

// logReplay rebuilds the shards' logs from the retained records. The oldest
// records are entries whose base is stated only by a later shard record.
type logReplay struct {
	replica        *schema.ReplicaRecord
	logs           map[uint64]*shardLog
	lastSequence   uint64
	clusterVersion uint64
	// supportedVersion is the highest format of a record.
	supportedVersion uint64
	retention        retention
}

// openLog wraps ErrCorrupt only if records or state are missing or fail their checksums.
// A record that is intact but not understood must not cause the data to be discarded.
func openLog(options Options) (*wal.Log, *logReplay, error) {
	replay := &logReplay{
		supportedVersion: uint64(options.Transport.GetSupportedVersion()),
		logs:             make(map[uint64]*shardLog),
		retention:        retention{maxAge: options.LogRetention, maxBytes: options.LogRetentionBytes},
	}
	disk, err := wal.Open(options.FS, options.Directory, options.Logger, replay.replayRecord)
	if err != nil {
		return nil, nil, err
	}
	err = replay.checkConsistency(options)
	if err == nil && replay.replica != nil {
		err = checkPartition(options, replay.getLog(0).getLatestMembership())
	}
	if err == nil {
		err = validateForcedMembers(options, replay)
	}
	if err != nil {
		return nil, nil, errors.Join(err, disk.Close())
	}
	if replay.lastSequence != 0 {
		replay.retention.limitLifetime(replayedLifetime, 0)
		for endSequence, writeTime := range disk.ListWriteTimes {
			replay.retention.setReplayedAge(endSequence, time.Since(writeTime))
		}
	}
	return disk, replay, nil
}

func (r *logReplay) getLog(shard uint64) *shardLog {
	if r.logs[shard] == nil {
		r.logs[shard] = &shardLog{base: &schema.Base{}}
	}
	return r.logs[shard]
}

func (r *logReplay) replayRecord(sequence uint64, value []byte) error {
	if r.lastSequence != 0 && sequence != r.lastSequence+1 {
		return fmt.Errorf("%w: record sequence=%d, expected %d", ErrCorrupt, sequence, r.lastSequence+1)
	}
	r.lastSequence = sequence
	r.retention.addRecord(sequence, len(value), 0)
	input := decoder{remaining: value}
	version := input.readVersion(r.supportedVersion)
	r.clusterVersion = max(r.clusterVersion, version)
	switch recordType := input.readInteger(); recordType {
	case recordEntry:
		return r.replayEntry(sequence, &input)
	case recordShard:
		return r.replayShardRecord(input.remaining)
	case recordReplica:
		r.clusterVersion = version // It is lower than before if an empty replica has joined another cluster.
		r.replica = &schema.ReplicaRecord{}
		return r.replica.UnmarshalVT(input.remaining)
	default:
		input.setError(fmt.Errorf("%w: record sequence=%d has unknown type=%d", ErrIncompatible, sequence, recordType))
		return input.err
	}
}

func (r *logReplay) replayEntry(sequence uint64, input *decoder) error {
	log, commit, entry := r.getLog(input.readInteger()), input.readInteger(), input.readEntry()
	if input.err != nil {
		return input.err
	}
	if index := entry.GetIndex(); index <= log.base.Index || index > log.getLastIndex()+1 {
		log.discardEntries(&schema.Base{Index: index - 1})
	}
	log.commit = max(log.commit, commit)
	return log.appendLocation(entry, sequence)
}

func (r *logReplay) replayShardRecord(body []byte) error {
	var state schema.ShardRecord
	if err := state.UnmarshalVT(body); err != nil {
		return err
	}
	log := r.getLog(uint64(state.Shard))
	log.term, log.vote, log.commit, log.initialized = state.Term, state.Vote, state.Commit, state.Initialized
	switch {
	case state.Base == nil:
		return fmt.Errorf("record of shard=%d has no base", state.Shard)
	case state.DiscardsEntries || state.Base.Index > log.getLastIndex():
		log.discardEntries(state.Base)
	case state.Base.Index >= log.base.Index:
		log.truncatePrefix(state.Base)
	}
	return nil
}

func (r *logReplay) checkConsistency(options Options) error {
	switch {
	case r.replica == nil && r.lastSequence != 0:
		return fmt.Errorf("%w: replica record is missing", ErrCorrupt)
	case r.replica == nil:
	case r.replica.Name != options.Name:
		return fmt.Errorf("%w: it belongs to replica %q, not %q", ErrIncompatible, r.replica.Name, options.Name)
	case int(r.replica.ShardCount) != options.ShardCount:
		return fmt.Errorf("%w: shard_count=%d, but the cluster was founded with %d", ErrIncompatible, options.ShardCount, r.replica.ShardCount)
	}
	for shard, stateMachine := range options.StateMachines {
		log, durableIndex := r.getLog(uint64(shard)), stateMachine.GetDurableIndex()
		switch {
		case log.base.Membership == nil && (r.replica != nil || durableIndex > 0):
			return fmt.Errorf("%w: shard=%d with durable_index=%d has no base record", ErrCorrupt, shard, durableIndex)
		case log.commit > log.getLastIndex():
			return fmt.Errorf("shard=%d has commit_index=%d after last_index=%d", shard, log.commit, log.getLastIndex())
		case durableIndex < log.base.Index:
			return fmt.Errorf("%w: shard=%d has durable_index=%d, but its log starts after index %d",
				ErrCorrupt, shard, durableIndex, log.base.Index)
		}
	}
	return nil
}
