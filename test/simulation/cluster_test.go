package simulation

import (
	"context"
	"fmt"
	"log/slog"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"lengthwise/internal/base/descriptor"
	"lengthwise/internal/config"
	"lengthwise/internal/testing/memnet"
	"lengthwise/internal/tools/checker"
	"lengthwise/internal/tools/history"
	"lengthwise/internal/tools/simserver"
	"lengthwise/internal/tools/workload"
)

const (
	apiKey        = "simulation-api-key"
	clusterSecret = "simulation-cluster-secret"
	// recoveryTimeout bounds each wait for a repaired cluster, in virtual time.
	recoveryTimeout = 90 * time.Second
	pollInterval    = 100 * time.Millisecond
)

// cluster is the replicas, servers and clients of one scenario.
type cluster struct {
	settings
	t       *testing.T
	ctx     context.Context
	cancel  context.CancelFunc
	logger  *slog.Logger
	network *memnet.Network
	client  *http.Client
	config  *config.Config
	quirks  simserver.Quirks
	corpus  *workload.Corpus
	// descriptors, if set, is shared by all replicas.
	descriptors *descriptor.Budget

	replicas   []*replica
	servers    []*server
	frontends  []*frontendHost
	partitions partitionSet
	// processes includes crashed replicas that have not returned yet.
	processes, clients sync.WaitGroup

	attemptLog     *simserver.AttemptLog
	attemptBuffer  lockedBuffer
	operations     *operationLog
	apiStreams     streamSet
	deliveryDelays deliveryDelaySet
	// mayAwaitDeadMember and roundLinkDelay belong to the current round.
	mayAwaitDeadMember bool
	roundLinkDelay     time.Duration
	// forcedMembers is the --force-members of the processes that start.
	forcedMembers  []string
	firstFaultTime atomic.Pointer[time.Time]
	outages        []checker.Interval
	// serverOutages holds the outages in which too many servers were faulty or unreachable.
	serverOutages []checker.Interval
	// unreplicatedPeriod is the time before the loss of a majority, whose entries the survivors may lack.
	unreplicatedPeriod checker.Interval
	majorityLossTime   time.Time
	// lossPeriods holds the rounds in which a fault could end an attempt.
	lossPeriods []checker.Interval
	histories   []*history.History
	// frontendSecrets, if set, replaces frontendSecret for the processes that start or reload.
	frontendSecrets atomic.Pointer[config.SecretPair]
	faultCount      atomic.Int64
}

func newCluster(t *testing.T, settings settings, operations *operationLog) *cluster {
	c := &cluster{settings: settings, t: t, operations: operations, corpus: workload.GenerateCorpus(settings.Seed)}
	c.ctx, c.cancel = context.WithCancel(t.Context())
	c.logger = slog.New(slog.NewTextHandler(t.Output(), &slog.HandlerOptions{ReplaceAttr: formatLogTime}))
	c.network = memnet.New(memnet.Options{Seed: c.Seed, Latency: c.NetworkLatency, Jitter: c.NetworkLatency})
	c.partitions.network = c.network
	c.client = &http.Client{Transport: &http.Transport{DialContext: c.network.NewDialer(clientHost), DisableKeepAlives: true}}
	c.attemptLog = simserver.NewAttemptLog(&c.attemptBuffer)
	for index := range c.ReplicaCount * max(1, c.PartitionCount) {
		c.replicas = append(c.replicas, newReplica(c, fmt.Sprint("gw", index)))
		if c.PartitionCount > 0 {
			c.replicas[index].Partition = formatPartitionName(index / c.ReplicaCount)
		}
	}
	for index := range c.ServerCount {
		c.servers = append(c.servers, &server{cluster: c, name: fmt.Sprint("server", index)})
	}
	c.addSidecars(c.SidecarCount)
	var err error
	c.quirks, err = simserver.GetEngineQuirks(c.Engine)
	c.requireNoError(err)
	c.config = c.buildConfig()
	return c
}

// addSidecars puts a sidecar before the first sidecarCount servers. It must precede buildConfig.
func (c *cluster) addSidecars(sidecarCount int) {
	c.SidecarCount = sidecarCount
	for index, s := range c.servers[:sidecarCount] {
		s.sidecar = &sidecarHost{server: s, name: fmt.Sprint("sidecar", index)}
	}
}

func formatTime(instant time.Time) string { return instant.UTC().Format("04:05.000") }

func formatLogTime(_ []string, attribute slog.Attr) slog.Attr {
	if attribute.Key == slog.TimeKey {
		attribute.Value = slog.StringValue(formatTime(attribute.Value.Time()))
	}
	return attribute
}

func (c *cluster) buildConfig() *config.Config {
	pool := config.Pool{Model: simserver.DefaultModel, Slots: c.SlotCount, Continuation: "prefill"}
	if c.Kinds != (workload.KindShares{}) {
		if pool.ReasoningContinuation = "field"; c.Engine != simserver.EnginePlain {
			pool.Continuation, pool.ReasoningContinuation = "probed", "auto"
		}
	}
	pool.Scheduler.QuantumTokenCount = c.QuantumTokenCount
	for _, s := range c.servers {
		pool.Servers = append(pool.Servers, config.Server{URL: s.getPoolURL()})
	}
	file := config.Config{Pools: []config.Pool{pool}, ShardCount: c.ShardCount, Streams: config.Streams{KeepAlive: time.Second}}
	if c.AlwaysBatches {
		file.Streams.Coalescing = config.CoalescingAlways
	}
	if file.Retention = c.Retention; c.ExpiresResults {
		file.Retention.Results = shortRetention
	}
	for _, r := range c.replicas {
		file.Replicas = append(file.Replicas, r.Replica)
	}
	encoded, err := file.Marshal()
	c.requireNoError(err)
	parsed, err := config.Parse("simulation.yaml", encoded)
	c.requireNoError(err)
	return parsed
}

// requireNoError belongs to the test goroutine.
func (c *cluster) requireNoError(err error) {
	c.t.Helper()
	if !c.checkNoError(err) {
		c.t.FailNow()
	}
}

func (c *cluster) checkNoError(err error) bool {
	c.t.Helper()
	if err != nil {
		c.t.Errorf("violation at %s: %v", formatTime(time.Now()), err)
	}
	return err == nil
}

func (c *cluster) startAll() {
	for _, s := range c.servers {
		s.startHost()
	}
	for _, r := range c.replicas {
		r.startProcess()
	}
	c.foundCluster()
	c.requireNoError(waitUntilSuccess(c.checkReady))
}

func (r *replica) buildInitCall() httpCall {
	return httpCall{method: http.MethodPost, address: r.Admin, path: "/admin/v1/init", body: "{}"}
}

// foundCluster does what `lengthwise init` does, because the simulated hosts are not loopback.
func (c *cluster) foundCluster() {
	c.requireNoError(waitUntilSuccess(func() error {
		_, err := c.fetchBody(c.replicas[0].buildInitCall(), callTimeout)
		return err
	}))
}

func (c *cluster) stopAll() {
	c.cancel()
	c.clients.Wait()
	for _, s := range c.servers {
		s.killHost()
	}
	c.processes.Wait()
	// Lets net/http's lingering closes end. Virtual time stops when the test function returns.
	time.Sleep(time.Second)
}

func (c *cluster) logCells() {
	for ; c.ctx.Err() == nil; time.Sleep(5 * pollInterval) {
		for _, r := range c.replicas {
			status, _ := r.fetchStatus() // An unreachable replica has no cells.
			for _, hosted := range status.Cells {
				c.logger.Info("CELL", "replica", r.Name, "cell", hosted.Index, "slots", hosted.Slots, "queued", hosted.QueuedCount,
					"paused", hosted.PausedCount, "preemptions", hosted.PreemptionCount, "leaders", status.Shards)
			}
		}
	}
}

// waitUntilSuccess returns the last error of check if none of its calls within recoveryTimeout succeeds.
func waitUntilSuccess(check func() error) error {
	for deadline := time.Now().Add(recoveryTimeout); ; time.Sleep(pollInterval) {
		if err := check(); err == nil {
			return nil
		} else if time.Now().After(deadline) {
			return fmt.Errorf("after %s: %w", recoveryTimeout, err)
		}
	}
}
