package replication

import (
	"testing"
	"time"

	"lengthwise/internal/cluster/replication/schema"
	"lengthwise/internal/cluster/transport"
	"lengthwise/internal/testing/testutil"
)

func TestSnapshotOfSilentLeaderDoesNotBlockItsSuccessor(t *testing.T) {
	runWithCluster(t, clusterOptions{replicaCount: 3, shardCount: 1}, func(c *testCluster) {
		leader, recipient := c.replicas[0], c.replicas[2]
		_, term := leader.node.GetLeader(0)
		stream, err := leader.transport.OpenStream(c.t.Context(), recipient.name, transport.KindSnapshot)
		testutil.RequireNoError(c.t, err)
		defer stream.Close()
		header := &schema.SnapshotHeader{
			ClusterId: leader.node.clusterID.Load(), LeaderTerm: term,
			Base: &schema.Base{Index: 1 << 20, Term: term, Membership: leader.node.members.Load()},
		}
		testutil.RequireNoError(c.t, newChunkWriter(c.t.Context(), stream).writeChunk(transport.MustMarshal(header)))
		c.waitUntil("the installation has begun", func() bool { return !recipient.node.IsCurrent(0) })
		c.network.SetSilent(leader.name, true)
		c.requireWithin("failover", c.requireProgress(c.replicas[1:]...), 2*time.Second)
	})
}
