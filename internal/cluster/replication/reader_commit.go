package replication

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"
)

// The replicas that sync an urgent entry acknowledge it to its reader as well as to the leader. The reader
// applies the leader's commit rule itself, one network delay before the leader's commit notice could arrive.
// A follower can thus be ahead of the leader's commit index, so the leader holds reads until it has caught up.

// maxCommittingReaders bounds the readers of one batch that get acknowledgements, each of which is a packet
// unless the leader paces. The others wait for the commit notice.
const maxCommittingReaders = 1

// readerState holds the indexes that voters, this replica included, have acknowledged to this follower in the current term.
type readerState map[uint64]uint64

// heldRead is a read index request that waits until index is committed.
type heldRead struct {
	request *raftpb.Message
	index   uint64
}

// requestReaderCommits follows replicateUrgently.
func (s *shard) requestReaderCommits(readers []string) {
	l, index, count, isPaced := s.leadership, s.log.getLastIndex(), 0, s.isPaced()
	for _, name := range readers {
		reader := l.getFollower(computeRaftID(name))
		if reader == nil || reader.noticeIndex == index {
			continue
		}
		reader.noticeIndex = index
		if count++; count > maxCommittingReaders && !isPaced || s.node.clusterVersion.Load() == 1 {
			continue
		}
		if l.readerCommitIndex = index; !isPaced {
			s.requestAcknowledgement(reader)
		}
		request := &raftpb.Message{Type: messageReaderRequest.Enum(), Term: &l.term, Index: &index, RejectHint: &reader.peer.id}
		s.acknowledgeToReader(request)
		for _, f := range l.followers {
			if f.urgentIndex == index || isPaced {
				s.node.queueMessage(f.peer, shardMessage{s, request})
			}
		}
	}
}

// acknowledgeToReader has the meaning of Raft's acknowledgement: this replica synced the entry in the entry's term.
func (s *shard) acknowledgeToReader(request *raftpb.Message) {
	s.drainReady()
	if term := request.GetTerm(); s.log.term == term && s.log.getTerm(request.GetIndex()) == term {
		s.holdResponse(&raftpb.Message{
			Type: messageReaderAcknowledgement.Enum(), From: &s.node.id, To: request.RejectHint, Term: request.Term, Index: request.Index,
		})
	}
	if request.GetRejectHint() == s.node.id {
		s.awaitedIndex = request.GetIndex()
		s.commitAsReader() // The acknowledgements of others may have overtaken the entry.
	}
}

func (s *shard) receiveReaderAcknowledgement(message *raftpb.Message) {
	s.drainReady()
	if message.GetTerm() == s.log.term && message.GetIndex() > s.log.commit {
		s.acknowledged[message.GetFrom()] = message.GetIndex()
		s.commitAsReader()
	}
}

// commitAsReader counts acknowledgements as a leader does: only from peers that cannot have restarted unnoticed.
// It leaves entries that follow an uncommitted membership change to the leader.
func (s *shard) commitAsReader() {
	indexes := make([]uint64, 0, 32)
	for _, id := range s.voters {
		if index := s.acknowledged[id]; index > s.log.commit && (id == s.node.id || s.node.peers[id].confirmed) {
			indexes = append(indexes, index)
		}
	}
	if quorum := computeQuorum(len(s.voters)); len(indexes) >= quorum && s.log.getLatestMembership() == s.membership {
		slices.Sort(indexes)
		s.commitAsFollower(indexes[len(indexes)-quorum], s.log.term)
	}
}

// receiveReadRequest keeps a read from missing an entry that a reader has already applied.
func (s *shard) receiveReadRequest(request *raftpb.Message) {
	l := s.leadership
	l.heldReads = append(l.heldReads, heldRead{request, l.readerCommitIndex})
	s.markPending()
}

func (s *shard) releaseReadRequests() {
	for l := s.leadership; l != nil && len(l.heldReads) > 0 && l.heldReads[0].index <= s.log.commit; l = s.leadership {
		request := l.heldReads[0].request
		l.heldReads = l.heldReads[1:]
		s.stepMessage(request)
		s.drainReady()
	}
}
