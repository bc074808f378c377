package admin

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"lengthwise/internal/cluster/transport"
	"lengthwise/internal/scheduling/cell"
)

func newMemberReport(name string, shards []ShardStatus, cells ...cell.CellStatus) memberReport {
	return memberReport{member: Member{Name: name}, report: report{Status: ReplicaStatus{Shards: shards, Status: cell.Status{Cells: cells}}}}
}

func TestMergeIgnoresDeposedLeaderAndMarksMissingCell(t *testing.T) {
	newCell := func(epoch uint64, runningCount int) cell.CellStatus {
		server := cell.ServerStatus{URL: "http://a", State: cell.ServerHealthy, SlotCounts: cell.SlotCounts{Long: runningCount, Free: 4 - runningCount}}
		return cell.CellStatus{Model: "sim", Epoch: epoch, RunningCount: runningCount, Servers: []cell.ServerStatus{server}}
	}
	status := mergeReports([]memberReport{
		{member: Member{Name: "gw10"}, err: transport.ErrUnreachable, isDown: true},
		newMemberReport("gw2", []ShardStatus{{"gw2", 5}, {"gw10", 1}}, newCell(5, 1)),
		newMemberReport("gw1", []ShardStatus{{"gw1", 4}, {"gw10", 1}}, newCell(4, 3)),
	}, []Pool{{Pool: cell.Pool{Model: "sim", Servers: []cell.Server{{URL: "http://a", Slots: 4}, {URL: "http://b", Slots: 8}}}}, {}}, 2)

	var replicas []string
	for _, replica := range status.Replicas {
		replicas = append(replicas, fmt.Sprint(replica.Name, " ", replica.State, " ", replica.LedShardCount))
	}
	if expected := []string{"gw1 ready 0", "gw2 ready 1", "gw10 down 0"}; !slices.Equal(expected, replicas) || status.LeaderlessShardCount != 1 {
		t.Errorf("expected %q and 1 leaderless shard, actual %q and %d", expected, replicas, status.LeaderlessShardCount)
	}
	if pool := status.Pools[0]; pool.RunningCount != 1 || pool.Slots != (cell.SlotCounts{Long: 1, Free: 3, Down: 8}) || !pool.IsIncomplete {
		t.Errorf("expected the newer cell and an unknown server, actual %+v", pool)
	}
	if encoded, err := json.Marshal(status); err != nil || strings.Contains(string(encoded), "null") {
		t.Errorf("expected no null, actual %s with error %v", encoded, err)
	}
}

func TestConcurrentReadersShareOneGathering(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cache, gatherCount := statusCache{permit: make(chan struct{}, 1)}, 0
		expectGatherCount := func(expected int) {
			var readers sync.WaitGroup
			for range 50 {
				readers.Go(func() {
					if _, err := cache.getStatus(func() *ClusterStatus {
						gatherCount++
						time.Sleep(reportTimeout)
						return &ClusterStatus{}
					}); err != nil {
						t.Error(err)
					}
				})
			}
			if readers.Wait(); gatherCount != expected {
				t.Errorf("expected %d gatherings, actual %d", expected, gatherCount)
			}
		}
		expectGatherCount(1)
		cache.discardStatus()
		expectGatherCount(2)
		time.Sleep(statusLifetime)
		expectGatherCount(3)
	})
}

// BenchmarkStatusOf8000Servers covers the peers' encoding, the decoding, the merge and the response.
func BenchmarkStatusOf8000Servers(b *testing.B) {
	pool, hosted, random := Pool{Pool: cell.Pool{Model: "sim"}}, cell.CellStatus{Model: "sim"}, rand.New(rand.NewPCG(1, 1))
	for index := range 8000 {
		url, short, long := fmt.Sprintf("http://10.0.%d.%d:8000", index/250, index%250), random.IntN(7), 4+random.IntN(7)
		pool.Servers = append(pool.Servers, cell.Server{URL: url, Slots: 16})
		hosted.Servers = append(hosted.Servers, cell.ServerStatus{URL: url, State: cell.ServerHealthy, SlotCounts: cell.SlotCounts{Short: short, Long: long, Free: 16 - short - long}})
	}
	cache, sent := statusCache{permit: make(chan struct{}, 1)}, newMemberReport("gw1", nil, hosted)
	for b.Loop() {
		var received memberReport
		if payload, err := json.Marshal(sent.report); err != nil || json.Unmarshal(payload, &received.report) != nil {
			b.Fatal("the report does not survive its encoding")
		}
		cache.discardStatus()
		if _, err := cache.getStatus(func() *ClusterStatus { return mergeReports([]memberReport{received}, []Pool{pool}, 20) }); err != nil {
			b.Fatal(err)
		}
	}
	b.ReportMetric(float64(len(cache.latest.plain)), "plain-bytes")
	b.ReportMetric(float64(len(cache.latest.compressed)), "gzip-bytes")
}
