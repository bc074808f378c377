package admin

import (
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"lengthwise/internal/catalog"
	"lengthwise/internal/catalog/profile"
	"lengthwise/internal/cluster/transport"
	"lengthwise/internal/scheduling/cell"
	"lengthwise/internal/testing/testutil"
)

func newMemberReport(name string, shards []ShardStatus, cells ...cell.CellStatus) memberReport {
	return memberReport{member: Member{Name: name}, report: report{Status: ReplicaStatus{Shards: shards, Status: cell.Status{Cells: cells}}}}
}

func buildPool(servers ...catalog.Server) Pool {
	described := profile.Profile{Engine: profile.EngineVLLM, Model: "org/sim", ContextLength: 8192, ContinuesText: true}
	built := catalog.Build(catalog.PoolSpec{Model: "sim", Profile: described, Servers: servers})
	return Pool{Model: "sim", Servers: built.FindPool("sim")}
}

func TestStatusTellsWhyServersAreOutOfService(t *testing.T) {
	pool, hosted := buildPool(
		catalog.Server{URL: "http://a", Slots: 4},
		catalog.Server{URL: "http://b", Slots: 4, State: catalog.Rejected, Reason: "it serves another model"},
		catalog.Server{URL: "http://c", Slots: 4, State: catalog.Down, Reason: "connection refused", IsDraining: true},
		catalog.Server{URL: "http://d", Slots: 1, HeldSlotCount: 3},
	), cell.CellStatus{Model: "sim"}
	for server := range pool.Servers.ListServers() {
		hosted.Servers = append(hosted.Servers, cell.ServerStatus{
			URL: server.URL, State: cell.ServerHealthy, SlotCounts: cell.SlotCounts{Long: 1, Free: server.Slots - 1},
		})
	}
	status := mergeReports([]memberReport{newMemberReport("gw1", nil, hosted)}, []Pool{pool}, 0)
	merged, table := &status.Pools[0], status.Pools[0].Servers
	testutil.ExpectEqual(t, "states", "[healthy rejected draining healthy]", fmt.Sprint(table.States))
	testutil.ExpectEqual(t, "profile indexes", "[0 -1 -1 0]", fmt.Sprint(table.ProfileIndexes))
	testutil.ExpectEqual(t, "slots", cell.SlotCounts{Long: 4, Free: 3, Blocked: 3, Down: 6}, merged.Slots)
	testutil.ExpectEqual(t, "fault", cell.FaultDown, table.Faults["http://c"])
	testutil.ExpectEqual(t, "reason", "replies that started under another pool or URL hold 3 of its slots",
		table.Reasons["http://d"])
	testutil.ExpectEqual(t, "profile", "engine vllm, model org/sim, context 8,192, continues text",
		merged.Profiles[0].Summary)
	expected := Finding{"servers_rejected", SeverityWarning,
		"1 of 4 servers rejected: b. The reason for b: it serves another model."}
	testutil.ExpectEqual(t, "finding", expected, diagnosePool(status, merged).Findings[0])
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
	}, []Pool{buildPool(catalog.Server{URL: "http://a", Slots: 4}, catalog.Server{URL: "http://b", Slots: 8}), {}}, 2)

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
