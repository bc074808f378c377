package replication

import (
	"context"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"lengthwise/internal/base/runtimetuning"
	"lengthwise/internal/cluster/transport"
	"lengthwise/internal/testing/testutil"
)

// The load at scale 1: the reference peak of 833 requests and 337,000 tokens a second.
const (
	urgentEntriesPerSecond = 1900 // acceptances, first tokens and the results of the shortest replies
	urgentEntryBytes       = 300
	deferredBytesPerSecond = 3_000_000
	loadWarmUp             = 6 * time.Second // runtimetuning settles after 5 s
	loadDuration           = 5 * time.Second
	loadVariable           = "REPLICATION_BENCHMARK_REPLICA"
)

// loadOptions tells a child process which replica it is.
type loadOptions struct {
	Members   []Member
	Index     int
	Directory string
	Scale     float64
	MayLead   bool
}

type loadResult struct {
	Rates map[string]float64
	// Latencies run from the proposal until the entry's reader applies it.
	Latencies map[string][]time.Duration
}

// BenchmarkLoad runs each replica in its own process, over loopback TCP with logs in TMPDIR, and reports the mean
// and highest costs per replica. Every entry has one random reader. Run it with -benchtime 1x.
func BenchmarkLoad(b *testing.B) {
	for _, size := range []struct{ replicaCount, leaderCount int }{{5, 1}, {5, 5}, {20, 1}, {20, 4}, {20, 20}} {
		for _, scale := range []float64{0, 0.1, 1, 10} {
			name := fmt.Sprintf("replicas=%d/leaders=%d/scale=%v", size.replicaCount, size.leaderCount, scale)
			b.Run(name, func(b *testing.B) { measureLoad(b, size.replicaCount, size.leaderCount, scale) })
		}
	}
}

func measureLoad(b *testing.B, replicaCount, leaderCount int, scale float64) {
	var members []Member
	var listeners []*os.File
	for index := range replicaCount {
		listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
		testutil.RequireNoError(b, err)
		file, err := listener.File()
		testutil.RequireNoError(b, err)
		defer file.Close()
		defer listener.Close()
		listeners = append(listeners, file)
		address := listener.Addr().String()
		if *linkDelay > 0 {
			address = startDelayingRelay(b, address)
		}
		members = append(members, Member{Name: fmt.Sprintf("replica%02d", index), PeerAddress: address})
	}
	results := make([]loadResult, replicaCount)
	var children sync.WaitGroup
	for index := range members {
		mayLead := index%(replicaCount/leaderCount) == 0
		options, _ := json.Marshal(loadOptions{members, index, b.TempDir(), scale, mayLead})
		child := exec.CommandContext(b.Context(), os.Args[0])
		child.Env, child.ExtraFiles = append(os.Environ(), loadVariable+"="+string(options)), listeners[index:index+1]
		child.Stderr = os.Stderr
		children.Go(func() {
			if output, err := child.Output(); err != nil || json.Unmarshal(output, &results[index]) != nil {
				b.Errorf("replica %d: output %q, error %v", index, output, err)
			}
		})
	}
	children.Wait()
	rates, latencies := map[string]float64{"ns/op": 0}, map[string][]time.Duration{}
	for _, result := range results {
		for unit, rate := range result.Rates {
			rates[unit] += rate / float64(replicaCount)
		}
		for _, unit := range []string{"cpu-ms/s", "segments/s"} {
			rates["max-"+unit] = max(rates["max-"+unit], result.Rates[unit])
		}
		for class, values := range result.Latencies {
			latencies[class] = append(latencies[class], values...)
		}
	}
	for unit, rate := range rates {
		b.ReportMetric(rate, unit)
	}
	for class, values := range latencies {
		reportLatencies(b, class+"-", values)
	}
}

func TestMain(m *testing.M) {
	var options loadOptions
	if json.Unmarshal([]byte(os.Getenv(loadVariable)), &options) != nil {
		os.Exit(m.Run())
	}
	go runtimetuning.Run(context.Background(), nil)
	if err := (&loadReplica{loadOptions: options}).run(); err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

type loadReplica struct {
	loadOptions
	node    *Node
	sources testSources

	mutex     sync.Mutex
	latencies map[string][]time.Duration // nil during the warm-up
}

// loadStateMachine applies entries that start with their proposal time, their reader's index and an urgency flag.
type loadStateMachine struct {
	StateMachine // A benchmark that needs a snapshot has failed.
	replica      *loadReplica
	appliedIndex atomic.Uint64
}

func (m *loadStateMachine) GetDurableIndex() uint64 { return m.appliedIndex.Load() }

func (m *loadStateMachine) GetDurablePosition() (index, term uint64) { return m.GetDurableIndex(), 0 }

func (m *loadStateMachine) Apply(index, _ uint64, data []byte) error {
	m.appliedIndex.Store(index)
	if r := m.replica; data != nil && int(data[8]) == r.Index {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		if class := []string{"deferred", "urgent"}[data[9]]; r.latencies != nil {
			r.latencies[class] = append(r.latencies[class], time.Since(time.Unix(0, int64(binary.BigEndian.Uint64(data)))))
		}
	}
	return nil
}

func (*loadReplica) OnLeadershipAcquired(int, uint64) {}
func (*loadReplica) OnLeadershipLost(int, uint64)     {}

func (r *loadReplica) startNode() error {
	listener, err := net.FileListener(os.NewFile(3, "listener"))
	if err != nil {
		return err
	}
	options := Options{Name: r.Members[r.Index].Name, Members: r.Members, Directory: r.Directory, Logger: slog.New(slog.DiscardHandler)}
	if options.Transport, err = transport.New(transport.Options{Name: options.Name, Listener: listener, Secret: "benchmark"}); err != nil {
		return err
	}
	for range productionShardCount {
		options.StateMachines = append(options.StateMachines, &loadStateMachine{replica: r})
	}
	if r.node, err = Open(options); err == nil {
		r.node.SetLeadershipEligible(r.MayLead)
		r.node.Start(r)
		options.Transport.Start()
	}
	return err
}

func (r *loadReplica) run() error {
	if err := r.startNode(); err != nil {
		return err
	}
	for shard := range productionShardCount {
		if err := r.node.ReadBarrier(context.Background(), shard); err != nil {
			return err
		}
	}
	if r.Scale > 0 {
		go r.proposeUrgentEntries()
		go r.proposeDeferredEntries()
	}
	time.Sleep(loadWarmUp)
	initialTotals := r.readTotals()
	r.swapLatencies(map[string][]time.Duration{})
	time.Sleep(loadDuration)
	result := loadResult{r.readTotals(), r.swapLatencies(nil)}
	for unit, total := range initialTotals {
		result.Rates[unit] = (result.Rates[unit] - total) / loadDuration.Seconds()
	}
	time.Sleep(time.Second) // The other replicas may still be measuring.
	return json.NewEncoder(os.Stdout).Encode(result)
}

func (r *loadReplica) swapLatencies(latencies map[string][]time.Duration) map[string][]time.Duration {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	latencies, r.latencies = r.latencies, latencies
	return latencies
}

// proposeUrgentEntries draws for all shards, so that the rate holds however leadership is spread.
func (r *loadReplica) proposeUrgentEntries() {
	for next := time.Now(); ; {
		next = next.Add(time.Duration(rand.ExpFloat64() * float64(time.Second) / (urgentEntriesPerSecond * r.Scale)))
		if shard := rand.N(productionShardCount); r.isLeader(shard) {
			time.Sleep(time.Until(next))
			r.proposeEntry(shard, urgentEntryBytes, 1)
		} else if time.Until(next) > time.Second {
			time.Sleep(time.Second)
		}
	}
}

func (r *loadReplica) proposeDeferredEntries() {
	const interval = 20 * time.Millisecond
	time.Sleep(rand.N(interval))
	for range time.Tick(interval) {
		for shard := range productionShardCount {
			if r.isLeader(shard) {
				r.proposeEntry(shard, int(deferredBytesPerSecond*r.Scale*interval.Seconds()/productionShardCount), 0)
			}
		}
	}
}

func (r *loadReplica) isLeader(shard int) bool {
	leader, _ := r.node.GetLeader(shard)
	return leader == r.node.options.Name
}

func (r *loadReplica) proposeEntry(shard, size int, urgencyFlag byte) {
	data, reader := make([]byte, size), rand.N(len(r.Members))
	binary.BigEndian.PutUint64(data, uint64(time.Now().UnixNano()))
	data[8], data[9] = byte(reader), urgencyFlag
	_, term := r.node.GetLeader(shard)
	r.sources.proposeEntry(r.node, shard, term, data, Delivery{IsUrgent: urgencyFlag == 1, Readers: []string{r.Members[reader].Name}})
}

// readTotals returns cumulative costs by unit.
func (r *loadReplica) readTotals() map[string]float64 {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	status := r.node.GetStatus()
	totals := map[string]float64{
		"cpu-ms/s": float64(usage.Utime.Nano()+usage.Stime.Nano()) / 1e6, "wake-ups/s": float64(usage.Nvcsw),
		"syncs/s": float64(status.SyncCount),
	}
	for descriptor := range 256 {
		if info, err := unix.GetsockoptTCPInfo(descriptor, unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
			totals["segments/s"] += float64(info.Segs_in)
			totals["pure-acks/s"] += float64(info.Segs_in - info.Data_segs_in)
		}
	}
	return totals
}
