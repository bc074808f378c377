package simulation

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"lengthwise/internal/request"
	"lengthwise/internal/testing/testutil"
)

// One replica follows the catalog's shard, but is cut off from the leader of the shard that has the streams. Its copy
// shows the notice of the only server, and no request that needs that server.
func TestReplicaThatLagsInOneShardReleasesNoLastSidecar(t *testing.T) {
	const shardCount, streamShard, streamCount = 2, 1, 3 // The server has two slots, so one stream is paused.
	configure := func(c *cluster) {
		c.addSidecars(1)
		c.ShardCount = shardCount
		c.config = c.buildConfig()
	}
	runConfiguredScript(t, 1, configure, func(c *cluster) {
		time.Sleep(20 * time.Second) // The shards reach their preferred leaders.
		catalogLeader := c.findCatalogLeader()
		status, err := catalogLeader.fetchStatus()
		c.requireNoError(err)
		followers := c.listFollowers(catalogLeader)
		index := slices.IndexFunc(followers, func(r *replica) bool { return r.Name == status.Shards[streamShard].Leader })
		if index < 0 {
			t.Fatalf("expected another leader than %s for shard %d", catalogLeader.Name, streamShard)
		}
		streamLeader := followers[index]
		repair := followers[1-index].disconnectFrom(streamLeader.Name)
		c.useEntryReplica(streamLeader)
		var ids []string
		for number := 0; len(ids) < streamCount; number++ {
			if key := fmt.Sprint("long", number); request.DigestKey("simulation", key).Shard(shardCount) == streamShard {
				ids = append(ids, c.submitReply(key, "", 1000))
				time.Sleep(8 * time.Second)
			}
		}
		sidecar := c.servers[0].sidecar
		sidecar.terminate()
		<-sidecar.exited
		repair()
		time.Sleep(time.Second)
		for _, id := range ids {
			testutil.ExpectEqual(t, "status", "completed", c.getRequestState(id))
		}
		sidecar.startProcess()
	})
}
