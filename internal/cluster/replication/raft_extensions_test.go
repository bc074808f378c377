package replication

import (
	"slices"
	"testing"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"lengthwise/internal/testing/testutil"
)

// extensionFixture is a started shard whose event loop is the test goroutine. Its messages stay in the peers' batches.
type extensionFixture struct {
	*shard
	t     *testing.T
	peers []*peer
}

// runWithShard calls test with the event loop of one replica of an idle cluster in term 1, which replica 0 leads.
func runWithShard(t *testing.T, replicaCount, replicaIndex int, test func(f extensionFixture)) {
	runWithIdleCluster(t, replicaCount, func(c *testCluster, _ *testReplica) {
		node := c.replicas[replicaIndex].node
		node.loopMutex.Lock()
		defer node.loopMutex.Unlock()
		defer node.cancel() // The peers never see the test's messages.
		f := extensionFixture{shard: node.shards[0], t: c.t}
		for _, r := range c.replicas {
			f.peers = append(f.peers, node.peers[r.node.id])
		}
		test(f)
	})
}

// receiveFrom delivers message, and returns the messages that it causes for the sender.
func (f extensionFixture) receiveFrom(index int, messageType raftpb.MessageType, message *raftpb.Message) (replies []*raftpb.Message) {
	p := f.peers[index]
	if message.Type, message.From, p.batch = &messageType, &p.id, nil; message.Term == nil {
		message.Term = new(uint64(1))
	}
	f.receiveMessage(p, message)
	f.drainReady()
	for _, item := range p.batch {
		replies = append(replies, item.message)
	}
	return replies
}

func (f extensionFixture) appendProposal() (index uint64) {
	f.leadership.queued.source = &testSource{entries: [][]byte{{1}}}
	f.submitProposals()
	return f.log.getLastIndex()
}

func TestUntickedFollowerGrantsPreVotesOnlyAfterForgettingItsLeader(t *testing.T) {
	runWithShard(t, 3, 2, func(f extensionFixture) {
		requestPreVote := func() []*raftpb.Message {
			return f.receiveFrom(1, raftpb.MsgPreVote, &raftpb.Message{Term: new(uint64(2)), LogTerm: new(uint64(1)), Index: new(f.log.getLastIndex())})
		}
		testutil.ExpectEqual(f.t, "responses with a leader", 0, len(requestPreVote()))
		f.peers[0].connected = false
		f.forgetLeader()
		if replies := requestPreVote(); len(replies) != 1 || replies[0].GetReject() {
			f.t.Errorf("expected a granted pre-vote, actual %v", replies)
		}
	})
}

func TestOnlyTheEmptyAppendThatDetectsLossIsSent(t *testing.T) {
	runWithShard(t, 2, 0, func(f extensionFixture) {
		index := f.appendProposal()
		f.node.completeWrite(f.node.pendingWrite)
		f.appendProposal() // This append is lost.
		if replies := f.receiveFrom(1, raftpb.MsgAppResp, &raftpb.Message{Index: &index}); len(replies) != 0 || f.log.commit != index {
			f.t.Errorf("expected commit index %d and no message, actual %d and %v", index, f.log.commit, replies)
		}
		if replies := f.receiveFrom(1, raftpb.MsgHeartbeatResp, &raftpb.Message{}); len(replies) != 1 || replies[0].GetIndex() != index+1 {
			f.t.Errorf("expected an empty append after index %d, actual %v", index+1, replies)
		}
	})
}

func TestFabricatedHeartbeatCommitsAheadOfTheLeaderWithoutResponse(t *testing.T) {
	runWithShard(t, 3, 1, func(f extensionFixture) {
		commit, term := f.log.commit, uint64(1)
		f.receiveFrom(0, raftpb.MsgApp, &raftpb.Message{
			Index: &commit, LogTerm: &term, Entries: []*raftpb.Entry{{Index: new(commit + 1), Term: &term}},
		})
		replies := f.receiveFrom(0, messageCommitNotice, &raftpb.Message{Commit: new(commit + 5)})
		f.receiveFrom(0, raftpb.MsgHeartbeat, &raftpb.Message{Commit: &commit})
		if len(replies) != 0 || f.log.commit != commit+1 {
			f.t.Errorf("expected commit index %d and no message, actual %d and %v", commit+1, f.log.commit, replies)
		}
	})
}

// Without the removed follower, two of the other three voters would be a quorum.
func TestProgressResetForgetsAcknowledgementsAndCommitsNothing(t *testing.T) {
	runWithShard(t, 4, 0, func(f extensionFixture) {
		index := f.appendProposal()
		f.node.completeWrite(f.node.pendingWrite)
		f.receiveFrom(1, raftpb.MsgAppResp, &raftpb.Message{Index: &index})
		f.resetProgress(f.peers[2].id)
		if f.drainReady(); f.getProgress(f.peers[2].id).Match != 0 || f.log.commit == index || len(f.raft.Status().Progress) != 4 {
			f.t.Errorf("expected 4 voters, match index 0 and index %d uncommitted, actual %v", index, f.raft.Status())
		}
	})
}

func TestFabricatedResponseEndsTheTerm(t *testing.T) {
	runWithShard(t, 3, 0, func(f extensionFixture) {
		if f.endTerm(); f.raft.BasicStatus().RaftState != raft.StateFollower || f.log.term != 2 || f.leadership != nil {
			f.t.Errorf("expected a follower in term 2, actual %v", f.raft.Status())
		}
	})
}

func TestEarlyStorageResponseIsNoAcknowledgement(t *testing.T) {
	runWithShard(t, 1, 0, func(f extensionFixture) {
		index := f.appendProposal()
		testutil.ExpectEqual(f.t, "commit index before the sync", index-1, f.log.commit)
		f.node.completeWrite(f.node.pendingWrite)
		f.drainReady()
		testutil.ExpectEqual(f.t, "commit index after the sync", index, f.log.commit)
	})
}

func TestRaftPassesPlaceholdersOnUncopied(t *testing.T) {
	runWithShard(t, 2, 0, func(f extensionFixture) {
		index := f.appendProposal()
		f.node.completeWrite(f.node.pendingWrite)
		f.drainReady()
		f.log.evictEntries(index, f.node.syncedSequence, 0)
		from, term := &f.peers[1].id, new(uint64(1))
		f.raft.ReportUnreachable(*from)
		for _, step := range []struct{ input, output raftpb.MessageType }{
			{raftpb.MsgHeartbeatResp, raftpb.MsgApp}, {raftpb.MsgAppResp, raftpb.MsgStorageApply},
		} {
			f.stepMessage(&raftpb.Message{Type: &step.input, From: from, Term: term, Index: &index})
			if messages := f.raft.Ready().Messages; !slices.ContainsFunc(messages, func(message *raftpb.Message) bool {
				return message.GetType() == step.output && len(message.Entries) == 1 && isPlaceholder(message.Entries[0])
			}) {
				f.t.Errorf("expected a %s with a placeholder, actual %d other messages", step.output, len(messages))
			}
		}
	})
}

func TestRaftMessagesHaveNoFieldUnknownToTheCodec(t *testing.T) {
	// A message's to and from follow from the connection. Its snapshot, vote and responses never leave the replica.
	testutil.ExpectEqual(t, "fields of Message", 14, (&raftpb.Message{}).ProtoReflect().Descriptor().Fields().Len())
	testutil.ExpectEqual(t, "fields of Entry", 4, (&raftpb.Entry{}).ProtoReflect().Descriptor().Fields().Len())
}
