package replication

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"lengthwise/internal/cluster/syncmarker"
	"lengthwise/internal/cluster/transport"
	"lengthwise/internal/cluster/wal"
	"lengthwise/internal/testing/memnet"
	"lengthwise/internal/testing/testutil"
)

const (
	proposalInterval = 20 * time.Millisecond
	waitTimeout      = time.Minute
	logDirectory     = "data/log"
)

// testDisk is everything that a replica keeps across a restart.
type testDisk struct {
	fs            *vfs.MemFS
	stateMachines []*testStateMachine
}

// cloneSynced returns the disk as a power loss would leave it.
func (d testDisk) cloneSynced() testDisk { return d.cloneAfterCrash(vfs.CrashCloneCfg{}) }

func (d testDisk) cloneAfterCrash(configuration vfs.CrashCloneCfg) testDisk {
	clone := testDisk{fs: d.fs.CrashClone(configuration)}
	for _, stateMachine := range d.stateMachines {
		clone.stateMachines = append(clone.stateMachines, stateMachine.cloneDurableState())
	}
	return clone
}

// testReplica proposes continuously to the shards that it leads.
type testReplica struct {
	cluster *testCluster
	name    string
	disk    testDisk
	// marker survives a crash and every replacement of disk, but no power loss.
	marker    *syncmarker.Memory
	syncDelay atomic.Int64
	// wrapWriter, if set, applies to the next start.
	wrapWriter func(recordWriter) recordWriter
	sources    testSources
	// isBusy makes the replica propose faster than it commits, so that its rounds overlap and wait.
	isBusy atomic.Bool
	// isNextBuild makes the next start support nextClusterVersion.
	isNextBuild bool
	node        *Node // nil while stopped
	transport   *transport.Transport
	clients     sync.WaitGroup
}

// testCluster runs replicas in virtual time. Its methods belong to the test goroutine.
type testCluster struct {
	t         *testing.T
	network   *memnet.Network
	options   Options // template for the next start
	replicas  []*testReplica
	histories []*history
	idle      atomic.Bool
}

type clusterOptions struct {
	replicaCount, shardCount int
	seed                     uint64
	retentionBytes           int64
}

// runWithStoppedCluster calls test in a synctest bubble before any replica has started.
func runWithStoppedCluster(t *testing.T, options clusterOptions, test func(*testCluster)) {
	synctest.Test(t, func(t *testing.T) {
		c := &testCluster{
			t:       t,
			options: Options{Directory: logDirectory, LogRetentionBytes: options.retentionBytes, FoundsWithoutInit: true},
			network: memnet.New(memnet.Options{Seed: options.seed, Latency: time.Millisecond, Jitter: time.Millisecond}),
		}
		for range options.shardCount {
			c.histories = append(c.histories, &history{leaders: make(map[uint64]string)})
		}
		for range options.replicaCount {
			c.configureReplica()
		}
		defer func() { crashReplicas(c.replicas...) }()
		test(c)
	})
}

// runWithCluster calls test once all replicas are current and have applied proposals.
func runWithCluster(t *testing.T, options clusterOptions, test func(*testCluster)) {
	runWithStoppedCluster(t, options, func(c *testCluster) {
		startReplicas(c.replicas...)
		c.requireProgress(c.replicas...)
		test(c)
	})
}

func (c *testCluster) configureReplica() *testReplica {
	r := &testReplica{cluster: c, name: fmt.Sprintf("replica%02d", len(c.replicas)), disk: c.createDisk()}
	r.marker = &syncmarker.Memory{}
	c.replicas = append(c.replicas, r)
	c.options.Members = append(slices.Clone(c.options.Members), r.getMember())
	return r
}

func (c *testCluster) createDisk() testDisk {
	disk := testDisk{fs: vfs.NewCrashableMem()}
	for _, h := range c.histories {
		disk.stateMachines = append(disk.stateMachines, &testStateMachine{history: h})
	}
	return disk
}

func (r *testReplica) getMember() Member {
	return Member{Name: r.name, ListenAddress: r.name + ":1", PeerAddress: r.name + ":2", AdminAddress: r.name + ":3"}
}

func (r *testReplica) startNode() error {
	c, options := r.cluster, r.cluster.options
	options.Logger = slog.New(slog.NewTextHandler(c.t.Output(), &slog.HandlerOptions{Level: slog.LevelError})).With("replica", r.name)
	listener, err := c.network.Listen(r.getMember().PeerAddress)
	testutil.RequireNoError(c.t, err)
	r.transport, err = transport.New(transport.Options{
		Name: r.name, Listener: listener, Dial: c.network.NewDialer(r.name), Logger: options.Logger,
		SupportedVersion: r.getSupportedVersion(),
	})
	testutil.RequireNoError(c.t, err)
	options.Name, options.Transport, options.FS, options.SyncMarker = r.name, r.transport, r.disk.fs, r.marker
	for _, stateMachine := range r.disk.stateMachines {
		options.StateMachines = append(options.StateMachines, stateMachine)
	}
	if r.node, err = Open(options); err != nil {
		r.transport.Close()
		return err
	}
	r.node.writer = delayedWriter{r.node.writer, &r.syncDelay}
	if r.wrapWriter != nil {
		r.node.writer = r.wrapWriter(r.node.writer)
	}
	r.node.Start(r)
	r.transport.Start()
	r.clients.Go(r.proposeUntilClosed)
	r.clients.Go(r.readUntilClosed)
	return nil
}

// delayedWriter models a slow disk.
type delayedWriter struct {
	recordWriter
	delay *atomic.Int64
}

func (w delayedWriter) WriteRecords(records []wal.Record) error {
	time.Sleep(time.Duration(w.delay.Load()))
	return w.recordWriter.WriteRecords(records)
}

func startReplicas(replicas ...*testReplica) {
	for _, r := range replicas {
		if r.node == nil {
			testutil.RequireNoError(r.cluster.t, r.startNode())
		}
	}
}

// cutPower is crashReplicas with the loss of the sync markers, as if the next start were on another machine.
func cutPower(replicas ...*testReplica) {
	crashReplicas(replicas...)
	for _, r := range replicas {
		r.marker = &syncmarker.Memory{}
	}
}

// crashReplicas stops replicas at one instant and discards their unsynced writes.
func crashReplicas(replicas ...*testReplica) {
	replicas = slices.DeleteFunc(slices.Clone(replicas), func(r *testReplica) bool { return r.node == nil })
	var disks []testDisk
	for _, r := range replicas {
		r.node.cancel()
		r.cluster.network.Crash(r.name)
		r.transport.Close()
	}
	synctest.Wait()
	for _, r := range replicas {
		disks, r.marker = append(disks, r.disk.cloneSynced()), r.marker.Clone()
	}
	for index, r := range replicas {
		if err := r.node.Close(); err != nil {
			r.cluster.t.Errorf("close %s: %v", r.name, err)
		}
		r.clients.Wait()
		if len(r.node.Failed()) > 0 {
			r.cluster.t.Errorf("%s failed: %v", r.name, <-r.node.Failed())
		}
		r.sources.sources.Clear() // A replica that founds another cluster reuses terms.
		r.node, r.disk = nil, disks[index]
	}
}

func (r *testReplica) OnLeadershipAcquired(shard int, term uint64) {
	if err := r.cluster.histories[shard].recordLeader(term, r.name); err != nil {
		r.cluster.t.Errorf("shard=%d: %v", shard, err)
	}
	r.swapLeaderTerm(shard, 0, term)
}

func (r *testReplica) OnLeadershipLost(shard int, term uint64) { r.swapLeaderTerm(shard, term, 0) }

func (r *testReplica) swapLeaderTerm(shard int, expected, term uint64) {
	m := r.disk.stateMachines[shard]
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.lastProposal.Term != expected {
		r.cluster.t.Errorf("%s shard=%d: expected leader term %d, actual %d", r.name, shard, expected, m.lastProposal.Term)
	}
	m.lastProposal = testEntry{Term: term}
}

func (r *testReplica) proposeIfLeader(shard int, delivery Delivery) {
	m := r.disk.stateMachines[shard]
	m.proposalMutex.Lock()
	defer m.proposalMutex.Unlock()
	m.mutex.Lock()
	if m.lastProposal.Term != 0 {
		m.lastProposal.Counter++
	}
	proposal := m.lastProposal
	if m.mutex.Unlock(); proposal.Term != 0 {
		r.proposeEntry(shard, proposal.Term, encodeProposal(proposal), delivery)
	}
}

func (r *testReplica) sleepUnlessClosed(duration time.Duration) bool {
	select {
	case <-time.After(duration):
		return true
	case <-r.node.ctx.Done():
		return false
	}
}

func (r *testReplica) proposeUntilClosed() {
	for round := 0; r.sleepUnlessClosed(r.getProposalDelay(round)); round++ {
		for shard := range r.cluster.histories {
			if !r.cluster.idle.Load() {
				r.proposeIfLeader(shard, Delivery{IsUrgent: (round+shard)%3 == 0, Readers: []string{r.selectReader(round)}})
			}
		}
	}
}

func (r *testReplica) getProposalDelay(round int) time.Duration {
	if r.isBusy.Load() && round%4 != 0 {
		return time.Millisecond / 2
	}
	return proposalInterval
}

func (r *testReplica) selectReader(round int) string {
	members := r.node.GetMembers()
	return members[round/3%len(members)].Name
}

// readUntilClosed checks that every read barrier is linearizable.
func (r *testReplica) readUntilClosed() {
	for shard := 0; r.sleepUnlessClosed(7 * proposalInterval); shard = (shard + 1) % len(r.cluster.histories) {
		expected := r.cluster.histories[shard].getLength()
		if r.cluster.idle.Load() || r.node.ReadBarrier(context.Background(), shard) != nil {
			continue
		}
		if actual := r.disk.stateMachines[shard].getLength(); actual < expected {
			r.cluster.t.Errorf("%s shard=%d: read barrier returned at index %d, expected at least %d", r.name, shard, actual, expected)
		}
	}
}

// waitUntil returns the virtual time that passed until condition held.
func (c *testCluster) waitUntil(description string, condition func() bool) time.Duration {
	c.t.Helper()
	startTime := time.Now()
	for !condition() {
		if time.Since(startTime) > waitTimeout {
			for _, r := range c.replicas {
				if r.node != nil {
					c.t.Logf("%s: %+v", r.name, r.node.GetStatus())
				}
			}
			c.t.Fatalf("timeout after %s waiting until %s", waitTimeout, description)
		}
		time.Sleep(5 * time.Millisecond)
	}
	return time.Since(startTime)
}

// requireProgress waits until replicas are current and have applied new entries in all shards.
func (c *testCluster) requireProgress(replicas ...*testReplica) time.Duration {
	c.t.Helper()
	const newEntryCount = 3
	lengths := c.getHistoryLengths()
	return c.waitUntil("all shards progress", func() bool {
		for shard, length := range lengths {
			for _, r := range replicas {
				if !r.node.IsCurrent(shard) || r.disk.stateMachines[shard].getLength() < length+newEntryCount {
					return false
				}
			}
		}
		return true
	})
}

func (c *testCluster) requireNoProgress() {
	c.t.Helper()
	time.Sleep(time.Second)
	expected := c.getHistoryLengths()
	time.Sleep(10 * time.Second)
	if actual := c.getHistoryLengths(); !slices.Equal(expected, actual) {
		c.t.Fatalf("expected history lengths to stay %v, actual %v", expected, actual)
	}
}

func (c *testCluster) getHistoryLengths() []int {
	var lengths []int
	for _, h := range c.histories {
		lengths = append(lengths, h.getLength())
	}
	return lengths
}

func (r *testReplica) countLedShards() int {
	count := 0
	for _, status := range r.node.GetStatus().Shards {
		if status.Leader == r.name {
			count++
		}
	}
	return count
}

func (c *testCluster) waitUntilBalanced() time.Duration {
	c.t.Helper()
	return c.waitUntil("leaders are spread evenly", func() bool {
		return !slices.ContainsFunc(c.replicas, func(r *testReplica) bool { return r.countLedShards() != len(c.histories)/len(c.replicas) })
	})
}

func getNames(replicas ...*testReplica) []string {
	var names []string
	for _, r := range replicas {
		names = append(names, r.name)
	}
	return names
}
