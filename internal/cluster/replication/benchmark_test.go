package replication

import (
	"encoding/binary"
	"fmt"
	"log/slog"
	"net"
	"runtime"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"lengthwise/internal/cluster/transport"
	"lengthwise/internal/testing/testutil"
)

// latencyRecorder is a state machine for entries that start with their proposal time.
type latencyRecorder struct {
	StateMachine // A benchmark that needs a snapshot has failed.
	appliedIndex atomic.Uint64
	startTime    time.Time
	latencies    atomic.Pointer[chan time.Duration] // set on the measured replica
}

func (r *latencyRecorder) Apply(index, _ uint64, data []byte) error {
	r.appliedIndex.Store(index)
	if latencies := r.latencies.Load(); latencies != nil && data != nil {
		*latencies <- time.Since(r.startTime) - time.Duration(binary.BigEndian.Uint64(data))
	}
	return nil
}

func (r *latencyRecorder) GetDurableIndex() uint64 { return r.appliedIndex.Load() }

// benchmarkCluster runs replicas in this process over loopback TCP, with logs in TMPDIR.
type benchmarkCluster struct {
	nodes     []*Node
	startTime time.Time
	latencies chan time.Duration
	leaders   [productionShardCount]*Node
}

func (*benchmarkCluster) OnLeadershipAcquired(int, uint64) {}
func (*benchmarkCluster) OnLeadershipLost(int, uint64)     {}

func startBenchmarkCluster(b *testing.B, replicaCount int) *benchmarkCluster {
	c := &benchmarkCluster{startTime: time.Now(), latencies: make(chan time.Duration, 1<<20)}
	var members []Member
	var listeners []net.Listener
	for index := range replicaCount {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		testutil.RequireNoError(b, err)
		listeners = append(listeners, listener)
		members = append(members, Member{Name: fmt.Sprintf("replica%02d", index), PeerAddress: listener.Addr().String()})
	}
	for index, member := range members {
		c.startNode(b, Options{Name: member.Name, Members: members, Directory: b.TempDir(), Logger: slog.New(slog.DiscardHandler)}, listeners[index])
	}
	for shard := range c.leaders {
		leader := c.nodes[shard%replicaCount]
		for leader.GetStatus().Shards[shard].Leader != leader.options.Name || !leader.IsCurrent(shard) {
			time.Sleep(tickInterval)
		}
		c.leaders[shard] = leader
	}
	return c
}

func (c *benchmarkCluster) startNode(b *testing.B, options Options, listener net.Listener) {
	var err error
	options.Transport, err = transport.New(transport.Options{Name: options.Name, Listener: listener, Logger: options.Logger})
	testutil.RequireNoError(b, err)
	b.Cleanup(options.Transport.Close)
	options.LogRetentionBytes = 256 << 20 // so that a short run includes truncation
	for range productionShardCount {
		options.StateMachines = append(options.StateMachines, &latencyRecorder{startTime: c.startTime})
	}
	node, err := Open(options)
	testutil.RequireNoError(b, err)
	b.Cleanup(func() { testutil.RequireNoError(b, node.Close()) })
	node.Start(c)
	options.Transport.Start()
	c.nodes = append(c.nodes, node)
}

func (c *benchmarkCluster) measureAt(node *Node, shard int) {
	node.options.StateMachines[shard].(*latencyRecorder).latencies.Store(&c.latencies)
}

func (c *benchmarkCluster) proposeEntry(shard, size int, notify []string) {
	data := make([]byte, size)
	binary.BigEndian.PutUint64(data, uint64(time.Since(c.startTime)))
	_, term := c.leaders[shard].GetLeader(shard)
	c.leaders[shard].Propose(shard, term, data, notify)
}

// readTotals returns cumulative costs by unit.
func (c *benchmarkCluster) readTotals(b *testing.B) map[string]float64 {
	var usage syscall.Rusage
	testutil.RequireNoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	var memory runtime.MemStats
	runtime.ReadMemStats(&memory)
	totals := map[string]float64{"cpu-ms/s": float64(usage.Utime.Nano()+usage.Stime.Nano()) / 1e6, "allocations/s": float64(memory.Mallocs)}
	for _, node := range c.nodes {
		status := node.GetStatus()
		totals["messages/s"] += float64(status.SentMessageCount)
		totals["batches/s"] += float64(status.SentBatchCount)
		totals["syncs/s"] += float64(status.SyncCount)
		totals["log-MB/s"] += float64(status.WrittenBytes) / 1e6
	}
	return totals
}

func reportLatencies(b *testing.B, latencies []time.Duration) {
	slices.Sort(latencies)
	b.ReportMetric(float64(latencies[len(latencies)/2].Microseconds()), "p50-µs")
	b.ReportMetric(float64(latencies[len(latencies)*99/100].Microseconds()), "p99-µs")
}

// BenchmarkSync is the floor of a commit: concurrent 3 KB syncs of separate logs
// on one disk, timed until a majority has finished.
func BenchmarkSync(b *testing.B) {
	for _, logCount := range []int{1, 5} {
		b.Run(fmt.Sprintf("logs=%d", logCount), func(b *testing.B) {
			var disks []*diskLog
			for range logCount {
				disk, err := openDiskLog(Options{Directory: b.TempDir(), FS: vfs.Default, Logger: slog.New(slog.DiscardHandler)})
				testutil.RequireNoError(b, err)
				b.Cleanup(func() { testutil.RequireNoError(b, disk.close()) })
				disks = append(disks, disk)
			}
			var latencies []time.Duration
			results := make(chan error)
			for b.Loop() {
				startTime, records := time.Now(), []record{{sequence: uint64(len(latencies)), body: make([]byte, 3000)}}
				for _, disk := range disks {
					go func() { results <- disk.writeRecords(records) }()
				}
				for index := range disks {
					if testutil.RequireNoError(b, <-results); index == logCount/2 {
						latencies = append(latencies, time.Since(startTime))
					}
				}
			}
			reportLatencies(b, latencies)
		})
	}
}

// BenchmarkCommit times one 3 KB proposal at a time until a notified follower applies it.
func BenchmarkCommit(b *testing.B) {
	c := startBenchmarkCluster(b, 5)
	c.measureAt(c.nodes[1], 0)
	var latencies []time.Duration
	for b.Loop() {
		c.proposeEntry(0, 3000, []string{c.nodes[1].options.Name})
		latencies = append(latencies, <-c.latencies)
		time.Sleep(time.Millisecond) // lets the minority finish its syncs
	}
	reportLatencies(b, latencies)
}

// BenchmarkLoad proposes one entry per shard every 10 ms, open-loop, and reports
// the latency at the leader and the costs per replica.
func BenchmarkLoad(b *testing.B) {
	for _, replicaCount := range []int{5, 20} {
		for _, size := range []int{2650, 26500} {
			b.Run(fmt.Sprintf("replicas=%d/bytes=%d", replicaCount, size), func(b *testing.B) { measureLoad(b, replicaCount, size) })
		}
	}
}

func measureLoad(b *testing.B, replicaCount, size int) {
	c := startBenchmarkCluster(b, replicaCount)
	for shard, leader := range c.leaders {
		c.measureAt(leader, shard)
	}
	initialTotals, startTime, count := c.readTotals(b), time.Now(), 0
	for ; b.Loop(); count++ {
		time.Sleep(time.Duration(count)*10*time.Millisecond/productionShardCount - time.Since(startTime))
		c.proposeEntry(count%productionShardCount, size, nil)
	}
	var latencies []time.Duration
	for timeout := time.After(time.Minute); len(latencies) < count; {
		select {
		case latency := <-c.latencies:
			latencies = append(latencies, latency)
		case <-timeout:
			b.Fatalf("expected %d commits, actual %d", count, len(latencies))
		}
	}
	elapsed := time.Since(startTime).Seconds()
	for unit, total := range c.readTotals(b) {
		b.ReportMetric((total-initialTotals[unit])/elapsed/float64(replicaCount), unit)
	}
	reportLatencies(b, latencies)
}
