package simulation

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"lengthwise/internal/history"
	"lengthwise/internal/workload"
)

// startBurst sends requestCount requests, a millisecond apart.
func (c *cluster) startBurst(requestCount, tokenCount int) *history.History {
	rows := make([]workload.TraceRow, requestCount)
	for index := range rows {
		rows[index] = workload.TraceRow{Offset: time.Duration(index) * time.Millisecond, InputTokenCount: 10, OutputTokenCount: tokenCount}
	}
	return c.startTrace(uint64(len(c.histories)+100), rows)
}

func TestFullQueueSurvivesLossOfServerAndCellHost(t *testing.T) {
	for _, shardCount := range []int{1, 5} {
		t.Run(fmt.Sprint("shards=", shardCount), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c := newCluster(t, settings{
					Seed: 1, ReplicaCount: 3, ShardCount: shardCount, ServerCount: 4, SlotCount: 4,
					TimeScale: 2, Engine: "plain", NetworkLatency: time.Millisecond, SyncLatency: 10 * time.Millisecond,
				}, &operationLog{})
				defer c.stopAll()
				c.startAll()
				c.startBurst(16, 20) // Short replies make admission accept the longest queue.
				c.clients.Wait()
				host := c.findTarget(cellHost, newRandom(c.Seed))
				c.startBurst(250, 100)
				time.Sleep(time.Second / 2)
				c.network.SetSilent(c.servers[0].name, true)
				host.disconnectFromPeers(nil)
				c.clients.Wait()
				c.stopAll()
				c.checkPromises()
			})
		})
	}
}
