package simulation

import (
	"time"

	"lengthwise/internal/tools/bench"
	"lengthwise/internal/tools/history"
	"lengthwise/internal/tools/simserver"
	"lengthwise/internal/tools/workload"
)

const (
	// maxLoadedSlotCount bounds the CPU time of a scenario with many servers.
	maxLoadedSlotCount = 32
	// drainTimeout bounds the end of every reply that can leave a slow server, from the last arrival.
	drainTimeout = 5 * time.Minute
	// slowestTokenInterval is that of a server that is 100 times slower than the others.
	slowestTokenInterval = 100 * 30 * time.Millisecond
	// pinnedDrainTimeout also covers a pinned reply of 500 tokens on such a server.
	pinnedDrainTimeout = drainTimeout + 500*slowestTokenInterval
)

// generateTrace returns Poisson arrivals that offer from half to twice the capacity of the servers.
func (c *cluster) generateTrace(seed uint64, duration time.Duration) (rows []workload.TraceRow) {
	const inputTokenCount, meanOutputTokenCount = 40, 80
	random := newRandom(seed)
	offeredSlotCount := drawElement(random, 0.5, 1, 2) * float64(min(c.ServerCount*c.SlotCount, maxLoadedSlotCount))
	meanGap := float64(simserver.GetDefaultCostModel().ComputeTotalTime(inputTokenCount, meanOutputTokenCount)) / offeredSlotCount
	duration = time.Duration(float64(duration) * c.TimeScale) // The load generator divides each offset.
	for offset := time.Duration(0); offset < duration || len(rows) < 2; offset += time.Duration(random.ExpFloat64() * meanGap) {
		outputTokenCount := 1 + random.IntN(50)
		if random.IntN(6) == 0 {
			outputTokenCount = 200 + random.IntN(300)
		}
		rows = append(rows, workload.TraceRow{Offset: offset, InputTokenCount: inputTokenCount, OutputTokenCount: outputTokenCount})
	}
	return rows
}

// startLoad sends arrivals for duration, in the background.
func (c *cluster) startLoad(seed uint64, duration time.Duration) {
	c.startTrace(seed, c.generateTrace(seed, duration))
}

// startTrace returns a history that is complete once the clients have ended.
func (c *cluster) startTrace(seed uint64, rows []workload.TraceRow) *history.History {
	recorded := &history.History{}
	c.histories = append(c.histories, recorded)
	options := bench.Options{
		Workload: workload.Options{
			Name: workload.Replay, Seed: seed, Corpus: c.corpus, Trace: rows, TimeScale: c.TimeScale, UserCount: 10, Kinds: c.Kinds,
		},
		APIKey: apiKey, Dial: c.network.NewDialer(clientHost), Recorders: []history.Recorder{recorded},
		KeylessShare: 0.25, DuplicateShare: 0.2, MaxDuplicateCount: 3, DisconnectShare: 0.2, StopReadingShare: 0.03, StatusReadShare: 0.5,
		SilenceTimeout: silenceTimeout, RetryTimeout: recoveryTimeout, DrainTimeout: pinnedDrainTimeout,
	}
	for _, r := range c.listEntries() {
		options.URLs = append(options.URLs, "http://"+r.Listen)
	}
	c.clients.Go(func() {
		if _, err := bench.Run(c.ctx, options); c.ctx.Err() == nil {
			c.checkNoError(err)
		}
	})
	return recorded
}
