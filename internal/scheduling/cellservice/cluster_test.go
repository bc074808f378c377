package cellservice

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"lengthwise/internal/catalog"
	"lengthwise/internal/catalog/profile"
	"lengthwise/internal/cluster/transport"
	"lengthwise/internal/scheduling/capacity"
	"lengthwise/internal/scheduling/cell"
	"lengthwise/internal/scheduling/scheduler"
	"lengthwise/internal/testing/memnet"
)

const testModel = "model"

type clusterOptions struct {
	hidesRequestCounts bool

	seed                                   uint64
	replicaCount, shardCount               int
	serverCount, slotCount, serversPerCell int
	loadViewDelay                          time.Duration
	// latency is the least one-way delay, by default 1 ms. The jitter is as large.
	latency time.Duration
	logger  *slog.Logger
	// prefillTime precedes an attempt's first token. With hasPrefixCache, a conversation pays it once on each server.
	prefillTime    time.Duration
	hasPrefixCache bool
	// disablesLeases removes the sessions' requests for leases.
	disablesLeases bool
	// chunkTokenCount is the number of tokens that a server sends at once, by default 4.
	chunkTokenCount int64
}

// testCluster runs real Services and transports. The test takes the role of Raft and assigns leadership.
type testCluster struct {
	clusterOptions
	t        testing.TB
	network  *memnet.Network
	replicas []*testReplica
	// catalog is the newest version.
	catalog *catalog.Catalog

	urgentMessageCount, deferredMessageCount atomic.Int64

	mutex    sync.Mutex // Guards the remaining fields and all engines, leaders and requests.
	random   *rand.Rand
	leaders  []*testLeader
	engines  map[string]*testEngine
	requests []*testRequest
	// faultProbability is the chance that a message is dropped, delayed or duplicated.
	faultProbability float64
	// cutOffReplica reaches no server, except for the health checks of reachableServers.
	cutOffReplica    string
	reachableServers []string
	// overflowCount counts attempts that found their server full.
	overflowCount int
	dialCount     int
}

type testReplica struct {
	*transport.Transport
	cluster             *testCluster
	service             *Service
	isReceivingReplies  atomic.Bool
	hasDetachedAttempts atomic.Bool
}

func (replica *testReplica) Send(to string, kind transport.Kind, payload []byte) bool {
	replica.cluster.urgentMessageCount.Add(1)
	payload = replica.cluster.removeLeaseRequest(kind, payload)
	return replica.sendWithFaults(func() bool { return replica.Transport.Send(to, kind, payload) })
}

func (replica *testReplica) SendDeferred(to string, kind transport.Kind, payload []byte) bool {
	replica.cluster.deferredMessageCount.Add(1)
	payload = replica.cluster.removeLeaseRequest(kind, payload)
	return replica.sendWithFaults(func() bool { return replica.Transport.SendDeferred(to, kind, payload) })
}

func (cluster *testCluster) removeLeaseRequest(kind transport.Kind, payload []byte) []byte {
	var message SessionMessage
	if !cluster.disablesLeases || kind != transport.KindSessionMessage || message.UnmarshalVT(payload) != nil {
		return payload
	}
	message.RequestsLease = false
	return transport.MustMarshal(&message)
}

// sendWithFaults drops, delays or duplicates a message with the cluster's faultProbability.
func (replica *testReplica) sendWithFaults(send func() bool) bool {
	cluster := replica.cluster
	cluster.mutex.Lock()
	isFaulty, fault, delay := cluster.random.Float64() < cluster.faultProbability, cluster.random.IntN(3), cluster.random.IntN(800)
	cluster.mutex.Unlock()
	if isFaulty && fault > 0 {
		time.AfterFunc(time.Duration(delay)*time.Millisecond, func() { send() })
	}
	return isFaulty && fault < 2 || send()
}

func runCluster(t *testing.T, options clusterOptions, test func(*testing.T, *testCluster)) {
	synctest.Test(t, func(t *testing.T) { test(t, startCluster(t, options, cmp.Or(options.latency, time.Millisecond))) })
}

func startCluster(t testing.TB, options clusterOptions, latency time.Duration) *testCluster {
	options.replicaCount, options.shardCount = max(3, options.replicaCount), max(3, options.shardCount)
	cluster := &testCluster{
		clusterOptions: options, t: t, random: rand.New(rand.NewPCG(options.seed, 0)),
		network:  memnet.New(memnet.Options{Seed: options.seed, Latency: latency, Jitter: latency}),
		replicas: make([]*testReplica, options.replicaCount), leaders: make([]*testLeader, options.shardCount),
		engines: map[string]*testEngine{},
	}
	cluster.buildCatalog(options.serverCount, options.slotCount)
	for index := range cluster.replicas {
		cluster.startReplica(index)
	}
	time.Sleep(300 * time.Millisecond)
	for shard := range options.shardCount {
		cluster.electLeader(shard, shard%options.replicaCount)
	}
	t.Cleanup(func() {
		for index := range cluster.replicas {
			cluster.crashReplica(index)
		}
	})
	time.Sleep(time.Second)
	return cluster
}

func formatReplicaName(index int) string { return fmt.Sprint("replica", index) }
func formatServerURL(index int) string   { return fmt.Sprint("server", index) }

var testProfile = profile.Profile{Engine: profile.EngineVLLM, Revision: "1", ContinuesText: true}

func listTestServers(serverCount, slotCount int) (servers []catalog.Server) {
	for index := range serverCount {
		servers = append(servers, catalog.Server{URL: formatServerURL(index), Slots: slotCount})
	}
	return servers
}

// commitServers returns the next version of the catalog, which no replica has applied yet.
func (cluster *testCluster) commitServers(model string, servers []catalog.Server, others ...profile.Profile) *catalog.Catalog {
	cluster.catalog = cluster.catalog.ReplacePools(catalog.PoolSpec{
		Model: model, Profile: testProfile, OtherProfiles: others, Servers: servers, ServersPerCell: cluster.serversPerCell,
	})
	return cluster.catalog
}

func (cluster *testCluster) buildCatalog(serverCount, slotCount int) *catalog.Catalog {
	return cluster.commitServers(testModel, listTestServers(serverCount, slotCount))
}

func (cluster *testCluster) startReplica(index int) {
	name, peers := formatReplicaName(index), map[string]string{}
	for peer := range cluster.replicas {
		peers[formatReplicaName(peer)] = formatReplicaName(peer) + ":1"
	}
	listener, err := cluster.network.Listen(peers[name])
	if err != nil {
		cluster.t.Fatal(err)
	}
	replica := &testReplica{cluster: cluster}
	replica.Transport, err = transport.New(transport.Options{Name: name, Peers: peers, Listener: listener, Dial: cluster.network.NewDialer(name)})
	if err != nil {
		cluster.t.Fatal(err)
	}
	replica.service = New(Options{
		Name: name, Transport: replica, ShardCount: cluster.shardCount, GetLeader: cluster.getLeader,
		CheckServer: func(ctx context.Context, _ string, check cell.Check) cell.CheckResult {
			result := cell.CheckResult{Server: check.Server, Status: cluster.checkHealth(ctx, name, check.Server)}
			if result.IsGeneration = check.GenerationTokenCount > 0; check.NeedsIdleness && !cluster.hidesRequestCounts {
				cluster.runLocked(func() { result.IsIdle = cluster.getEngineLocked(check.Server).activeCount == 0 })
			}
			return result
		},
		HasDetachedAttempts: func(int) bool { return replica.hasDetachedAttempts.Load() },
		WarmConnection:      func(_, url string) { go cluster.warmConnection(index, url) },
		PingHost:            func(context.Context, string) bool { return true },
		IsReachable: func(ctx context.Context, _, url string) bool {
			return cluster.checkHealth(ctx, name, url) == capacity.CheckPassed
		},
		IsReceivingFrom: func(string) bool { return replica.isReceivingReplies.Load() },
		ReportOutage:    func(string, string, uint64) {}, ReportMismatch: func(string, string) {},
		LoadViewDelay: cluster.loadViewDelay, Logger: cluster.logger,
	})
	replica.service.SetCatalog(cluster.catalog)
	replica.service.Configure(map[string]scheduler.Options{testModel: {}})
	replica.Start()
	cluster.replicas[index] = replica
}

func (cluster *testCluster) runLocked(run func()) {
	cluster.mutex.Lock()
	defer cluster.mutex.Unlock()
	run()
}

func (cluster *testCluster) getLeader(shard int) (name string, term uint64) {
	cluster.runLocked(func() {
		if leader := cluster.leaders[shard]; leader != nil {
			name, term = formatReplicaName(leader.replicaIndex), leader.session.key.term
		}
	})
	return name, term
}

// crashReplica stops a replica without closing its sessions.
func (cluster *testCluster) crashReplica(index int) {
	cluster.network.SetSilent(formatReplicaName(index), true)
	for _, leader := range cluster.leaders {
		if leader.replicaIndex == index {
			leader.stopRequests()
		}
	}
	cluster.replicas[index].service.Close()
	cluster.network.Crash(formatReplicaName(index))
	cluster.replicas[index].Close()
	cluster.network.SetSilent(formatReplicaName(index), false)
}

// electLeader starts the next term of shard, which inherits the unfinished requests. It does not stop the previous leader.
func (cluster *testCluster) electLeader(shard, replicaIndex int) {
	_, term := cluster.getLeader(shard)
	leader := &testLeader{cluster: cluster, replicaIndex: replicaIndex, session: cluster.replicas[replicaIndex].service.OpenSession(shard, term+1)}
	leader.ctx, leader.cancel = context.WithCancel(context.Background())
	cluster.t.Cleanup(leader.stopRequests)
	inherited := map[*testRequest]Job{}
	cluster.runLocked(func() {
		cluster.leaders[shard] = leader
		for _, live := range cluster.requests {
			if live.leader.session.key.shard == shard && live.isAccepted && !live.isFinished {
				live.leader, inherited[live] = leader, live.buildJob()
				live.openServer = ""
			}
		}
	})
	for live, job := range inherited {
		reservation := leader.session.Enqueue(job, live)
		leader.workers.Go(func() { leader.runRequest(live, reservation) })
	}
	leader.session.MarkRecovered()
}

func (cluster *testCluster) transferLeadership(shard, replicaIndex int) {
	cluster.leaders[shard].stopRequests()
	cluster.leaders[shard].session.Close()
	cluster.electLeader(shard, replicaIndex)
}

func (cluster *testCluster) applyCatalog(current *catalog.Catalog) {
	for _, replica := range cluster.replicas {
		replica.service.SetCatalog(current)
	}
}

func (cluster *testCluster) configurePools(pools map[string]scheduler.Options) {
	for _, replica := range cluster.replicas {
		replica.service.Configure(pools)
	}
}

// getCellShard returns the shard that is designated for a cell. With three shards, it is also the index of its first host.
func (cluster *testCluster) getCellShard(index int) int {
	return cellKey{model: testModel, index: index}.getShard(cluster.shardCount)
}

func (cluster *testCluster) listServers() (servers []cell.ServerStatus) {
	for _, replica := range cluster.replicas {
		for _, status := range replica.service.GetStatus().Cells {
			if _, term := cluster.getLeader(status.Shard); term == status.Epoch {
				servers = append(servers, status.Servers...)
			}
		}
	}
	return servers
}

func (cluster *testCluster) sumSlots() (total cell.SlotCounts) {
	for _, server := range cluster.listServers() {
		total.AddCounts(server.SlotCounts)
	}
	return total
}

func (cluster *testCluster) countServers(state cell.ServerState) int {
	return len(slices.DeleteFunc(cluster.listServers(), func(server cell.ServerStatus) bool { return server.State != state }))
}

// expectQuiescence checks that every accepted request ends and every slot becomes free.
func (cluster *testCluster) expectQuiescence() {
	cluster.t.Helper()
	isLive := func(live *testRequest) bool { return live.isAccepted && !live.isFinished }
	for start := time.Now(); cluster.countRequests(isLive) > 0 && time.Since(start) < 10*time.Minute; {
		time.Sleep(time.Second)
	}
	time.Sleep(2 * time.Second)
	expectEqual(cluster.t, "unfinished requests", 0, cluster.countRequests(isLive))
	expectEqual(cluster.t, "slots", cell.SlotCounts{Free: cluster.serverCount * cluster.slotCount}, cluster.sumSlots())
	for _, replica := range cluster.replicas {
		for _, status := range replica.service.GetStatus().Cells {
			expectEqual(cluster.t, "jobs left in a cell", 0, status.YieldedCount+status.RunningCount+status.QueuedCount+status.PausedCount)
		}
	}
}

func (cluster *testCluster) expectNoOverflow() {
	cluster.t.Helper()
	cluster.mutex.Lock()
	defer cluster.mutex.Unlock()
	expectEqual(cluster.t, "attempts sent to a full server", 0, cluster.overflowCount)
}

func expectEqual[Value comparable](t testing.TB, name string, expected, actual Value) {
	t.Helper()
	if actual != expected {
		t.Errorf("%s: expected %+v, actual %+v", name, expected, actual)
	}
}

func expectRange[Value int | time.Duration](t testing.TB, name string, minimum, maximum, actual Value) {
	t.Helper()
	t.Logf("%s: %v", name, actual)
	if actual < minimum || actual > maximum {
		t.Errorf("%s: expected %v to %v, actual %v", name, minimum, maximum, actual)
	}
}
