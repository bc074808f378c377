package operations

import (
	"strconv"
	"testing"

	"lengthwise/internal/admin"
	"lengthwise/internal/config"
	"lengthwise/internal/testing/testutil"
	"lengthwise/internal/tools/devcluster"
)

func TestStatusReportsZonesLeadersAndVersion(t *testing.T) {
	f := startFixture(t, devcluster.Options{ServerCount: 2, EditConfig: func(generated *config.Config) {
		generated.Leaders = "1"
		for index := range generated.Replicas {
			generated.Replicas[index].Zone = "zone" + strconv.Itoa(index)
		}
		generated.Pools[0].Servers[0].Zone, generated.Pools[0].Slots = "zone1", 4
	}})
	const slotSentence = "Model sim keeps 4 of 8 slots without its largest zone, zone1."
	const replicaSentence = "The cluster survives the loss of its largest zone, zone0: 2 of 3 replicas remain"
	f.waitUntilHealthy()
	for _, output := range []string{f.runCommand("status"), f.runCommand("config", "validate", f.ConfigPath)} {
		expectText(t, replicaSentence, output)
		expectText(t, slotSentence, output)
	}
	expectText(t, "The cluster version is 5.", f.runCommand("upgrade", "finalize"))
	testutil.WaitUntil(t, "every shard has a leader", func() bool {
		status, ledShardCount := f.getStatus(f.Gateways[0]), 0
		for _, replica := range status.Replicas {
			ledShardCount += replica.LedShardCount
		}
		return ledShardCount == status.ShardCount
	})

	f.Gateways[2].Kill()
	testutil.WaitUntil(t, "the replica is down", func() bool {
		return f.getStatus(f.Gateways[0]).Replicas[2].State == admin.ReplicaDown
	})
	expectText(t, "The cluster does not survive the loss of its largest zone", f.runCommand("status"))
}
