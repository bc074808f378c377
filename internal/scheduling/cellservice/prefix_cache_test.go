package cellservice

import (
	"slices"
	"testing"
	"time"
)

const conversationCount = 20

// runWithConversations runs test with two cells that have measured the gain of their servers' prefix caches.
// submitTurns sends one turn of each conversation, and waits for their end.
func runWithConversations(t *testing.T, test func(t *testing.T, cluster *testCluster, submitTurns func())) {
	options := clusterOptions{serverCount: 40, slotCount: 16, serversPerCell: 20, prefillTime: time.Second, hasPrefixCache: true}
	runCluster(t, options, func(t *testing.T, cluster *testCluster) {
		submitTurns := func() {
			for index := range uint64(conversationCount) {
				turn := &testRequest{length: 4, affinityKey: 1 + index, promptTokenCount: 20_000}
				cluster.submitRequest(cluster.getCellShard(2), turn)
				time.Sleep(10 * time.Millisecond)
			}
			time.Sleep(3 * time.Second)
		}
		for range 4 {
			submitTurns()
		}
		test(t, cluster, submitTurns)
	})
}

func TestLongPromptAwaitsLateCellWithItsPrefix(t *testing.T) {
	runWithConversations(t, func(t *testing.T, cluster *testCluster, submitTurns func()) {
		host := formatReplicaName(cluster.getCellShard(0))
		cluster.network.SetSilent(host, true)
		time.AfterFunc(300*time.Millisecond, func() { cluster.network.SetSilent(host, false) })
		submitTurns()
		cluster.runLocked(func() {
			earlierTurns := cluster.requests[:len(cluster.requests)-conversationCount]
			for _, turn := range cluster.requests[len(earlierTurns):] {
				isHit := slices.ContainsFunc(earlierTurns, func(earlier *testRequest) bool {
					return earlier.affinityKey == turn.affinityKey && earlier.lastServer == turn.lastServer
				})
				expectEqual(t, "the last turn's server has its prefix", true, isHit)
			}
		})
	})
}

func TestLongPromptLeavesSilentCell(t *testing.T) {
	runWithConversations(t, func(_ *testing.T, cluster *testCluster, submitTurns func()) {
		cluster.network.SetSilent(formatReplicaName(cluster.getCellShard(0)), true)
		submitTurns()
		cluster.expectAllStarted(silenceTimeout + 2*minAnswerTimeout)
	})
}

func TestMissCostOfShortPromptsIgnoresHitsOfLongOnes(t *testing.T) {
	runWithConversations(t, func(t *testing.T, cluster *testCluster, submitTurns func()) {
		submitShortPrompts := func() time.Duration {
			for index := range uint64(conversationCount) {
				cluster.submitRequest(cluster.getCellShard(2), &testRequest{length: 4, affinityKey: 100 + index})
			}
			submitTurns()
			return cluster.replicas[cluster.getCellShard(2)].service.EstimateMissCost(testModel)
		}
		expectEqual(t, "miss cost after new short prompts", 0, submitShortPrompts())
		expectRange(t, "miss cost after repeated ones", time.Microsecond, time.Millisecond, submitShortPrompts())
	})
}
