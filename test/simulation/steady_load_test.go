package simulation

import (
	"flag"
	"testing"
	"time"

	"lengthwise/internal/tools/bench"
	"lengthwise/internal/tools/checker"
	"lengthwise/internal/tools/history"
	"lengthwise/internal/tools/simserver"
	"lengthwise/internal/tools/workload"
)

var (
	measuredRequestRate = flag.Float64("request-rate", 0, "run TestMeasurePeerTraffic with this many requests a second")
	measuredShardCount  = flag.Int("shards", 20, "with -request-rate: number of shards")
)

// steadyLoad is Poisson arrivals from clients that add no fault of their own.
type steadyLoad struct {
	requestRate                  float64
	duration                     time.Duration
	minTokenCount, maxTokenCount int
	kinds                        workload.KindShares
	// proxyURL, if set, receives all calls, without keys.
	proxyURL string
}

// resize replaces the replicas and the configuration of a cluster that has not started.
func (c *cluster) resize(replicaCount, shardCount, slotCount int) {
	c.ReplicaCount, c.ShardCount, c.SlotCount = replicaCount, shardCount, slotCount
	for len(c.replicas) < replicaCount {
		c.replicas = append(c.replicas, newReplica(c, "gw"+string(rune('a'+len(c.replicas)))))
	}
	c.config = c.buildConfig()
}

// startSteadyLoad returns a function that waits for the clients, stops the cluster and checks the promises.
func (c *cluster) startSteadyLoad(load steadyLoad) (finish func(isFaulty bool) *checker.Result) {
	var rows []workload.TraceRow
	random := newRandom(c.Seed)
	for offset := time.Duration(0); offset < load.duration; offset += time.Duration(random.ExpFloat64() / load.requestRate * 1e9) {
		tokenCount := load.minTokenCount + random.IntN(load.maxTokenCount-load.minTokenCount+1)
		rows = append(rows, workload.TraceRow{Offset: offset, InputTokenCount: 10, OutputTokenCount: tokenCount})
	}
	recorded := &history.History{}
	options := bench.Options{
		Workload: workload.Options{Name: workload.Replay, Seed: c.Seed, Corpus: c.corpus, Trace: rows, TimeScale: 1, Kinds: load.kinds},
		APIKey:   apiKey, Dial: c.network.NewDialer(clientHost), Recorders: []history.Recorder{recorded}, ExactGaps: true,
	}
	for _, r := range c.listEntries() {
		options.URLs = append(options.URLs, "http://"+r.Listen)
	}
	if load.proxyURL != "" {
		options.URLs, options.Plain = []string{load.proxyURL}, true
	}
	c.clients.Go(func() {
		_, err := bench.Run(c.ctx, options)
		c.checkNoError(err)
	})
	return func(isFaulty bool) *checker.Result {
		c.clients.Wait()
		c.stopAll()
		var records []simserver.AttemptRecord
		c.requireNoError(simserver.ReadAttemptLog(&c.attemptBuffer, func(record simserver.AttemptRecord) { records = append(records, record) }))
		result := checker.Check(recorded, records, checker.Options{FaultsInjected: isFaulty, SlotCount: c.SlotCount})
		if result.CountViolations() > 0 || result.CompletedCount != len(rows) {
			c.t.Errorf("expected %d completed requests and no violation, actual\n%s", len(rows), result)
		}
		return result
	}
}

// measurePeerWriteRate returns the writes per second and replica on the peer connections during duration.
func (c *cluster) measurePeerWriteRate(duration time.Duration) float64 {
	var names []string
	for _, r := range c.replicas {
		names = append(names, r.Name)
	}
	initialCount := c.network.CountWrites(names)
	time.Sleep(duration)
	return float64(c.network.CountWrites(names)-initialCount) / duration.Seconds() / float64(len(names))
}

// TestMeasurePeerTraffic prints the peer writes and the added wait of 20 replicas at a round trip of 4 to 8 ms. Replies
// have 8 tokens, so that ten times the peak's requests take about a minute.
func TestMeasurePeerTraffic(t *testing.T) {
	if *measuredRequestRate == 0 {
		t.Skip("requires -request-rate")
	}
	const serverCount = 800
	runConfiguredScript(t, serverCount, func(c *cluster) {
		c.SyncLatency = time.Millisecond
		c.resize(20, *measuredShardCount, 16)
	}, func(c *cluster) {
		c.network.SetLatency(2*time.Millisecond, 2*time.Millisecond)
		time.Sleep(10 * time.Second) // The leaders spread.
		finish := c.startSteadyLoad(steadyLoad{requestRate: *measuredRequestRate, duration: 3 * time.Second, minTokenCount: 8, maxTokenCount: 8})
		time.Sleep(2 * time.Second)
		writeRate := c.measurePeerWriteRate(time.Second)
		for _, point := range finish(false).Report.Series {
			c.t.Logf("summary: from %v s, added wait %+v", point.OffsetSeconds, point.ShortAddedWait)
		}
		c.t.Logf("summary: %.0f peer writes per second and replica", writeRate)
	})
}
