package replication

import (
	"fmt"
	"slices"
	"sort"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"lengthwise/internal/cluster/recovery"
	"lengthwise/internal/cluster/replication/schema"
)

// MaxProposalBytes is the size limit of one proposal.
const MaxProposalBytes = 60 << 20

// entryLocation describes one retained entry. It has no pointers, so that the
// garbage collector skips the index.
type entryLocation struct {
	term      uint64
	sequence  uint64
	size      uint32
	entryType raftpb.EntryType
}

type membershipEntry struct {
	index      uint64
	membership *schema.Membership
}

// shardLog is the in-memory view of one shard's log, including records that are
// not yet synced. It implements raft.Storage and belongs to the event loop.
type shardLog struct {
	term, vote, commit uint64
	initialized        bool
	base               *schema.Base
	locations          []entryLocation // locations[0] has index base.Index+1
	memberships        []membershipEntry
	cache              []*raftpb.Entry // a suffix of the log
	cacheBytes         int
}

func (l *shardLog) getLastIndex() uint64 { return l.base.Index + uint64(len(l.locations)) }

func (l *shardLog) getLastPosition() recovery.Position {
	return recovery.Position{Term: l.getTerm(l.getLastIndex()), Index: l.getLastIndex()}
}

func (l *shardLog) getLocation(index uint64) entryLocation { return l.locations[index-l.base.Index-1] }

// getTerm returns 0 for an index outside the log.
func (l *shardLog) getTerm(index uint64) uint64 {
	term, _ := l.Term(index)
	return term
}

// coversCommit reports whether the entries up to index include all that remain of those that were committed up to
// commit.Index in commit.Term. An entry of a later term has a higher index too, unless every copy of those was lost.
func (l *shardLog) coversCommit(index uint64, commit recovery.Position) bool {
	return index >= commit.Index || l.getTerm(index) > commit.Term
}

// getMembership returns the membership in effect after the entry at index.
func (l *shardLog) getMembership(index uint64) *schema.Membership {
	for _, entry := range slices.Backward(l.memberships) {
		if entry.index <= index {
			return entry.membership
		}
	}
	return l.base.Membership
}

func (l *shardLog) getCommittedMembership() *schema.Membership { return l.getMembership(l.commit) }

func (l *shardLog) getLatestMembership() *schema.Membership { return l.getMembership(l.getLastIndex()) }

func (l *shardLog) buildBase(index uint64) *schema.Base {
	return &schema.Base{Index: index, Term: l.getTerm(index), Membership: l.getMembership(index)}
}

// appendLocation indexes entry, replacing all entries from its index on.
func (l *shardLog) appendLocation(entry *raftpb.Entry, sequence uint64) error {
	index := entry.GetIndex()
	l.locations = append(l.locations[:index-l.base.Index-1],
		entryLocation{entry.GetTerm(), sequence, uint32(len(entry.Data)), entry.GetType()})
	l.memberships = slices.DeleteFunc(l.memberships, func(existing membershipEntry) bool { return existing.index >= index })
	if entry.GetType() == raftpb.EntryNormal {
		return nil
	}
	membership, err := decodeMembershipEntry(entry)
	if err != nil {
		return fmt.Errorf("decode membership entry at index=%d: %w", index, err)
	}
	l.memberships = append(l.memberships, membershipEntry{index, membership})
	return nil
}

// appendEntry is appendLocation for an entry that is not yet on disk.
func (l *shardLog) appendEntry(entry *raftpb.Entry, sequence uint64) error {
	for last := len(l.cache) - 1; last >= 0 && l.cache[last].GetIndex() >= entry.GetIndex(); last-- {
		l.cacheBytes -= len(l.cache[last].Data)
		l.cache = l.cache[:last]
	}
	l.cache = append(l.cache, entry)
	l.cacheBytes += len(entry.Data)
	return l.appendLocation(entry, sequence)
}

// evictEntries shrinks the cache toward maxBytes. Entries after appliedIndex or
// syncedSequence stay.
func (l *shardLog) evictEntries(appliedIndex, syncedSequence uint64, maxBytes int) {
	const entryOverheadBytes = 256
	for l.cacheBytes+len(l.cache)*entryOverheadBytes > maxBytes {
		index := l.cache[0].GetIndex()
		if index > appliedIndex || l.getLocation(index).sequence > syncedSequence {
			return
		}
		l.evictFirstEntry()
	}
}

func (l *shardLog) evictFirstEntry() {
	l.cacheBytes -= len(l.cache[0].Data)
	l.cache[0] = nil
	l.cache = l.cache[1:]
}

// truncatePrefix drops the entries up to base.Index, which must be in the log.
func (l *shardLog) truncatePrefix(base *schema.Base) {
	for len(l.cache) > 0 && l.cache[0].GetIndex() <= base.Index {
		l.evictFirstEntry()
	}
	l.locations = l.locations[base.Index-l.base.Index:]
	l.memberships = slices.DeleteFunc(l.memberships, func(entry membershipEntry) bool { return entry.index <= base.Index })
	l.base = base
}

// discardEntries empties the log and continues it after base.
func (l *shardLog) discardEntries(base *schema.Base) {
	l.base, l.locations, l.memberships, l.cache, l.cacheBytes = base, nil, nil, nil, 0
}

// findLastIndexBefore returns the last index whose record precedes sequence.
func (l *shardLog) findLastIndexBefore(sequence uint64) uint64 {
	count := sort.Search(len(l.locations), func(offset int) bool { return l.locations[offset].sequence >= sequence })
	return l.base.Index + uint64(count)
}

func (l *shardLog) getEntry(index uint64) *raftpb.Entry {
	if len(l.cache) > 0 && index >= l.cache[0].GetIndex() {
		return l.cache[index-l.cache[0].GetIndex()]
	}
	location := l.getLocation(index)
	return &raftpb.Entry{Index: new(index), Term: &location.term, Type: &location.entryType, Data: placeholderData[:location.size]}
}

// locatePlaceholders returns the disk reads that complete entries.
func (l *shardLog) locatePlaceholders(entries []*raftpb.Entry) []entryRead {
	var reads []entryRead
	for _, entry := range entries {
		if !isPlaceholder(entry) {
			continue
		}
		read := entryRead{entry: entry}
		// An entry that has since been replaced keeps sequence 0, which no record has.
		if index := entry.GetIndex(); index > l.base.Index && l.getTerm(index) == entry.GetTerm() {
			read.sequence = l.getLocation(index).sequence
		}
		reads = append(reads, read)
	}
	return reads
}

// InitialState implements raft.Storage.
func (l *shardLog) InitialState() (*raftpb.HardState, *raftpb.ConfState, error) {
	membership := l.getCommittedMembership()
	return &raftpb.HardState{Term: new(l.term), Vote: new(l.vote), Commit: new(l.commit)}, buildConfState(membership), nil
}

// Entries implements raft.Storage. Entries outside the cache are placeholders.
func (l *shardLog) Entries(low, high, maxSize uint64) ([]*raftpb.Entry, error) {
	if low <= l.base.Index {
		return nil, raft.ErrCompacted
	}
	if high > l.getLastIndex()+1 {
		return nil, raft.ErrUnavailable
	}
	entries := make([]*raftpb.Entry, 0, min(high-low, 64))
	for index, size := low, uint64(0); index < high; index++ {
		size += uint64(l.getLocation(index).size) + maxEntryHeaderSize
		if size > maxSize && index > low {
			break
		}
		entries = append(entries, l.getEntry(index))
	}
	return entries, nil
}

// Term implements raft.Storage.
func (l *shardLog) Term(index uint64) (uint64, error) {
	switch {
	case index < l.base.Index:
		return 0, raft.ErrCompacted
	case index == l.base.Index:
		return l.base.Term, nil
	case index > l.getLastIndex():
		return 0, raft.ErrUnavailable
	}
	return l.getLocation(index).term, nil
}

// LastIndex implements raft.Storage.
func (l *shardLog) LastIndex() (uint64, error) { return l.getLastIndex(), nil }

// FirstIndex implements raft.Storage.
func (l *shardLog) FirstIndex() (uint64, error) { return l.base.Index + 1, nil }

// Snapshot implements raft.Storage. It only makes Raft request a transfer: the
// snapshot that is sent is opened later, at a higher index.
func (l *shardLog) Snapshot() (*raftpb.Snapshot, error) { return buildRaftSnapshot(l.base), nil }

func buildRaftSnapshot(base *schema.Base) *raftpb.Snapshot {
	return &raftpb.Snapshot{Metadata: &raftpb.SnapshotMetadata{
		Index: new(base.Index), Term: new(base.Term), ConfState: buildConfState(base.Membership),
	}}
}
