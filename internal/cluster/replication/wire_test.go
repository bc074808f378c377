package replication

import (
	"testing"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"
	"pgregory.net/rapid"
)

func TestMessageEncodingRoundTripsAndDetectsTruncation(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		drawInteger := func() *uint64 { return new(rapid.Uint64().Draw(t, "integer")) }
		drawBytes := func() []byte { return rapid.SliceOfN(rapid.Byte(), 1, 200).Draw(t, "bytes") }
		expected := &raftpb.Message{
			Type: raftpb.MsgApp.Enum(), From: drawInteger(), To: drawInteger(), Term: drawInteger(), LogTerm: drawInteger(), Index: drawInteger(),
			Commit: drawInteger(), Reject: new(rapid.Bool().Draw(t, "reject")), RejectHint: drawInteger(), Context: drawBytes(),
		}
		for range rapid.IntRange(0, 3).Draw(t, "entryCount") {
			expected.Entries = append(expected.Entries,
				&raftpb.Entry{Index: drawInteger(), Term: drawInteger(), Type: raftpb.EntryConfChange.Enum(), Data: drawBytes()})
		}
		encoded := appendMessage(nil, 7, expected)
		input := decoder{remaining: encoded}
		shard, actual := input.readMessage(expected.From, expected.To)
		if input.err != nil || shard != 7 || !proto.Equal(expected, actual) || len(encoded) > getMaxEncodedSize(expected) {
			t.Fatalf("expected %v, actual %v in %d bytes with error %v", expected, actual, len(encoded), input.err)
		}
		input = decoder{remaining: encoded[:rapid.IntRange(0, len(encoded)-1).Draw(t, "length")]}
		if input.readMessage(nil, nil); input.err == nil {
			t.Fatal("expected an error for a truncated message, actual nil")
		}
	})
}

func TestOversizedProposalEndsTerm(t *testing.T) {
	runWithCluster(t, clusterOptions{replicaCount: 1, shardCount: 1}, func(c *testCluster) {
		node := c.replicas[0].node
		c.replicas[0].proposeEntry(0, 1, make([]byte, MaxProposalBytes+1), Delivery{})
		c.requireProgress(c.replicas...)
		if _, term := node.GetLeader(0); term == 1 {
			c.t.Error("expected a term after 1, actual 1")
		}
	})
}
