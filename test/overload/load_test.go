//go:build faults && linux

package overload

import (
	"cmp"
	"crypto/tls"
	"flag"
	"math/rand/v2"
	"os"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/tidwall/gjson"
	"golang.org/x/sys/unix"

	"lengthwise/internal/config"
	"lengthwise/internal/testing/testutil"
	"lengthwise/internal/tools/bench"
	"lengthwise/internal/tools/checker"
	"lengthwise/internal/tools/devcluster"
	"lengthwise/internal/tools/history"
	"lengthwise/internal/tools/simserver"
	"lengthwise/internal/tools/workload"
)

const serverCount, inputTokenCount = 4, 100

var (
	coreCount      = flag.Int("cores", 0, "number of cores that the replicas share (default: that of each test)")
	frontendCount  = flag.Int("frontends", 0, "least number of front ends")
	partitionCount = flag.Int("partitions", 0, "number of partitions, with three replicas each")
)

// scenario describes the replicas' cores, the replies and the clients' protocol.
type scenario struct {
	replicaCoreCount int
	// The front ends, if any, receive the calls. They run on the other cores.
	frontendCount int
	// The pool has far more slots than the replicas can fill, so that only their CPU limits the rate.
	slotCount          int
	outputTokenCount   int
	tokenInterval      time.Duration
	usesTLS, usesHTTP2 bool
	// isBalanced sends equal shares to the replicas, instead of half to one, from clients like the official SDKs.
	isBalanced bool
	// usesDisk keeps the data on the disk, so that syncs block on the saturated cores. It suits a test without a limit on
	// the first token.
	usesDisk bool
	// drainTimeout is the time after the last arrival within which every client must end. The default is 30 s.
	drainTimeout time.Duration
}

func newShortScenario(replicaCoreCount int) scenario {
	return scenario{
		replicaCoreCount: replicaCoreCount, slotCount: 1024, outputTokenCount: 20, tokenInterval: 5 * time.Millisecond,
	}
}

func (s scenario) getCost() simserver.CostModel {
	return simserver.CostModel{
		Fixed: 20 * time.Millisecond, PerInputToken: time.Microsecond, PerOutputToken: s.tokenInterval,
	}
}

// loadedCluster is a cluster whose replicas have cores of their own, with its clients.
type loadedCluster struct {
	*devcluster.Cluster
	scenario
	t         *testing.T
	clientTLS *tls.Config
	meter     *cpuMeter
	runCount  uint64
}

// phase is a period of Poisson arrivals. Their actual rate is rate times the current speed of the cpuMeter.
type phase struct {
	rate     float64
	duration time.Duration
}

func startScenario(t *testing.T, s scenario) *loadedCluster {
	s.replicaCoreCount, s.frontendCount = cmp.Or(*coreCount, s.replicaCoreCount), max(*frontendCount, s.frontendCount)
	replicaCores, cost := reserveReplicaCores(t, s.replicaCoreCount), s.getCost()
	c := &loadedCluster{scenario: s, t: t}
	options := devcluster.Options{
		ServerCount: serverCount, SlotCount: s.slotCount, FrontendCount: s.frontendCount, PartitionCount: *partitionCount,
		ServerArguments: []string{
			"--fixed-cost", cost.Fixed.String(), "--input-token-cost", cost.PerInputToken.String(),
			"--output-token-cost", cost.PerOutputToken.String(),
		},
		PrepareGatewayThread: func(int) error { return unix.SchedSetaffinity(0, &replicaCores) },
	}
	if !s.usesDisk {
		options.Directory = createMemoryDirectory(t)
	}
	if s.usesTLS {
		path := testutil.WriteCertificate(t, t.TempDir(), 1)
		options.EditConfig = func(edited *config.Config) {
			edited.TLS = config.ListenerTLS{CertFile: path, KeyFile: path}
		}
		var err error
		c.clientTLS, err = config.UpstreamTLS{CAFile: path}.LoadConfig()
		testutil.RequireNoError(t, err)
	}
	c.Cluster = startCluster(t, options)
	c.meter = startMeter(t, listCores(&replicaCores), c.ListProcesses()[:len(c.Gateways)])
	return c
}

// sendLoad returns once every client has ended. Each request has a key.
func (c *loadedCluster) sendLoad(refusalRetryCount int, phases ...phase) *history.History {
	c.runCount++
	seed := c.runCount // It makes the keys of each run unique.
	random := rand.New(rand.NewPCG(seed, 0))
	maxSpeed := 3 * max(c.meter.getCurrentSpeed(), 1)
	var rows []workload.TraceRow
	var offset, endOffset time.Duration
	for _, current := range phases {
		for endOffset += current.duration; offset < endOffset; {
			rows = append(rows, workload.TraceRow{
				Offset: offset, InputTokenCount: inputTokenCount, OutputTokenCount: c.outputTokenCount,
			})
			offset += time.Duration(random.ExpFloat64() / (maxSpeed * current.rate) * float64(time.Second))
		}
	}
	recorded, err := bench.Run(c.t.Context(), bench.Options{
		Workload: workload.Options{Name: workload.Replay, Seed: seed, Trace: rows}, URLs: c.getClientURLs(),
		SkipsArrival: func() bool { return random.Float64()*maxSpeed > c.meter.getCurrentSpeed() },
		TLS:          c.clientTLS, HTTP2: c.usesHTTP2, SpreadsEvenly: c.isBalanced, ImitatesSDK: c.isBalanced,
		Cost: c.getCost(), RefusalRetryCount: refusalRetryCount, RetryTimeout: 20 * time.Second,
		DuplicateShare: 0.01, MaxDuplicateCount: 2, DisconnectShare: 0.01,
		DrainTimeout: cmp.Or(c.drainTimeout, 30*time.Second),
	})
	if err != nil {
		c.reportFailure("%v", err)
	}
	return recorded
}

func (c *loadedCluster) getClientURLs() []string {
	if len(c.Frontends) > 0 {
		return c.GetFrontendURLs()
	}
	return c.GetURLs()
}

// readTerms returns the terms of all shards. The first gateways belong to different partitions.
func (c *loadedCluster) readTerms() (terms string) {
	for _, gateway := range c.Gateways[:len(c.Gateways)/devcluster.DefaultGatewayCount] {
		status, err := gateway.GetStatus(c.t.Context())
		testutil.RequireNoError(c.t, err)
		for _, shard := range status.Shards {
			terms += strconv.FormatUint(shard.Term, 10) + " "
		}
	}
	return terms
}

// readSettledTerms waits until a new cluster has spread its leaders.
func (c *loadedCluster) readSettledTerms() string {
	for terms := c.readTerms(); ; {
		time.Sleep(3 * time.Second)
		previousTerms := terms
		if terms = c.readTerms(); terms == previousTerms {
			return terms
		}
	}
}

// checkOverload expects refusals in overloaded, and no other failure, broken promise or change of a leader.
func (c *loadedCluster) checkOverload(recorded *history.History, overloaded summary, termsBefore string) {
	t := c.t
	if overloaded.refusalCount == 0 || overloaded.failureCount+overloaded.brokenCount > 0 {
		c.reportFailure("overload: %s; expected some 429, no other failure and no broken stream", overloaded)
	}
	if terms := c.readTerms(); terms != termsBefore {
		c.reportFailure("terms of the shards: expected %s, actual %s", termsBefore, terms)
	}
	attempts, err := c.ReadAttempts()
	testutil.RequireNoError(t, err)
	result := checker.Check(recorded, attempts, checker.Options{SlotCount: c.slotCount})
	if result.CountViolations()+result.UnloggedCount > 0 {
		c.reportFailure("broken promises: %s", result)
	}
	if !c.usesTLS {
		logSlowestRequest(t, c.Cluster, recorded, attempts)
	}
	if t.Failed() || *logsTimeline {
		c.logTimeline(recorded)
	}
}

// logTimeline logs a summary of every 2 s, and the first line with each message that a process logged during the run.
func (c *loadedCluster) logTimeline(recorded *history.History) {
	const interval = 2 * time.Second
	for offset := time.Duration(0); offset+interval/2 < time.Duration(recorded.Header.ArrivalEndTime); offset += interval {
		c.t.Logf("from %s: %s", offset, c.summarize(recorded, offset, offset+interval))
	}
	for _, process := range c.ListProcesses() {
		output, _ := os.ReadFile(process.LogPath)
		loggedMessages := map[string]bool{"request refused": true}
		for line := range strings.Lines(string(output)) {
			offset := gjson.Get(line, "time").Time().Sub(time.Unix(0, recorded.Header.StartUnixNanos))
			if message := gjson.Get(line, "msg").Str; offset > 0 && !loggedMessages[message] {
				c.t.Logf("at %s: %s", offset.Round(time.Millisecond), strings.TrimSpace(line))
				loggedMessages[message] = true
			}
		}
	}
}

// expectShare prints the line that a comparison of two builds needs.
func (c *loadedCluster) expectShare(minShare, capacity float64, overloaded summary) {
	share := overloaded.completedRate / capacity
	c.t.Logf(verdictPrefix+"%.0f%% of the capacity of %.0f/s; %s", 100*share, capacity, overloaded)
	if share < minShare {
		c.reportFailure("completed %.0f/s, expected at least %.0f/s", overloaded.completedRate, minShare*capacity)
	}
}
