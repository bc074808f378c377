// Package simulator runs the production cell, scheduler and predictor against modelled
// servers in virtual time. It models slots, prefill, late slot release, periodic
// progress reports and preemption latency, but no network, replication or faults,
// so a wait that it reports is the wait for a slot. Equal Options give equal results.
package simulator

import (
	"context"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"time"

	"lengthwise/internal/scheduling/cell"
	"lengthwise/internal/scheduling/predictor"
	"lengthwise/internal/scheduling/scheduler"
	"lengthwise/internal/tools/report"
	"lengthwise/internal/tools/simserver"
	"lengthwise/internal/tools/workload"
)

const (
	// herdJoinFraction is the number of idle servers that join during the herd workload, relative to the pool.
	herdJoinFraction = 0.05
	// cancellationCheckEventCount is the number of events between checks of the context.
	cancellationCheckEventCount = 4096
)

// Result is a report and the figures that only a simulation has. Those cover the warm-up too.
type Result struct {
	*report.Report
	Seed        uint64 `json:"seed"`
	ServerCount int    `json:"server_count"`
	// LongestWaitSeconds is the longest time from the send to a slot.
	LongestWaitSeconds float64 `json:"longest_wait_seconds"`
	// RefusalDelayP99Seconds is the time from the send within which 99% of the measured period's refusals came.
	RefusalDelayP99Seconds float64 `json:"refusal_delay_p99_seconds"`
	// ServedWaitP99Seconds is the p99 added wait of the measured period's short replies, without the refused ones.
	ServedWaitP99Seconds float64 `json:"served_wait_p99_seconds"`
	// SustainedLoad is the slot time that the last phase's requests needed, relative to what the pool has
	// in that phase. Above 1, the run ended with a backlog that more of the same traffic would increase.
	SustainedLoad float64 `json:"sustained_load"`
	// PrefixCacheHitShare is the share of the measured period's input tokens that needed no prefill.
	PrefixCacheHitShare float64 `json:"prefix_cache_hit_share"`
	// PeakCacheShare is the highest sampled use of a server's KV cache, relative to ServerOptions.TokenCapacity.
	PeakCacheShare float64 `json:"peak_cache_share,omitempty"`
	// SlowShortCount counts the measured period's short replies that ended on a server of ServerOptions.SlowFraction.
	SlowShortCount int `json:"slow_short_count,omitempty"`
	// Batch is nil without BatchOptions.IsEnabled.
	Batch *BatchResult `json:"batch,omitempty"`
	// RetriedCount counts the requests that were refused and sent again, and RetryAdmittedCount those then admitted.
	RetriedCount       int `json:"retried_count"`
	RetryAdmittedCount int `json:"retry_admitted_count"`
}

type simulation struct {
	options   Options
	clock     virtualClock
	generator *workload.Generator
	predictor *predictor.Predictor
	collector *report.Collector
	// continuationRandom is separate from random so that every policy gets the same requests.
	random, continuationRandom *rand.Rand

	servers                []*server
	serversByURL           map[string]*server
	hosts                  []*cellHost
	router                 cacheAwareRouter
	cellLoadView           []cell.Load
	serverLoadViews        [replicaCount][]float64
	jobs                   map[scheduler.JobID]*job
	keyCounters            [replicaCount]cell.KeyCounter
	pendingSubmissionCount int
	// batch is nil without BatchOptions.IsEnabled.
	batch *batchQueue
	// overtakenCount counts the preemptions within a first quantum.
	overtakenCount int
	// refusalDelays and servedWaits are the samples of the fields of Result with those names.
	refusalDelays, servedWaits []time.Duration
	usage                      usageMeter
	result                     Result
}

// RunSimulation simulates one workload until every accepted request has completed.
func RunSimulation(ctx context.Context, options Options) (*Result, error) {
	simulation, err := newSimulation(options)
	if err != nil {
		return nil, err
	}
	simulation.startPool()
	if options.Batch.IsEnabled && len(simulation.hosts) > 0 {
		if err := simulation.startBatchQueue(); err != nil {
			return nil, err
		}
	}
	simulation.scheduleNextArrival()
	for _, session := range simulation.generator.NewSessions() {
		simulation.scheduleNextTurn(session)
	}
	for eventIndex := 0; simulation.pendingSubmissionCount+len(simulation.jobs) > 0; eventIndex++ {
		if eventIndex%cancellationCheckEventCount == 0 && ctx.Err() != nil {
			return nil, ctx.Err()
		}
		simulation.usage.advanceTime(simulation.clock.events[0].offset)
		simulation.clock.runNextEvent()
	}
	result, usage := simulation.result, &simulation.usage
	result.Report = simulation.collector.BuildReport(report.Evidence{
		Pool: usage.buildPoolUsage(len(simulation.servers)), OvertakenCount: &simulation.overtakenCount,
	})
	result.PrefixCacheHitShare = result.Throughput.CachedInputShare
	result.SustainedLoad = usage.computeSustainedLoad(simulation.generator)
	result.RefusalDelayP99Seconds = computeP99(simulation.refusalDelays).Seconds()
	result.ServedWaitP99Seconds = computeP99(simulation.servedWaits).Seconds()
	if simulation.batch != nil {
		result.Batch = simulation.batch.buildResult(usage.slotCount)
	}
	return &result, nil
}

// computeP99 sorts samples. It returns 0 if there are none.
func computeP99(samples []time.Duration) time.Duration {
	if slices.Sort(samples); len(samples) == 0 {
		return 0
	}
	return samples[len(samples)*99/100]
}

func newSimulation(options Options) (*simulation, error) {
	options.Workload.ReplicaCount, options.Workload.TimeScale = replicaCount, 1
	generator, err := workload.NewGenerator(options.Workload)
	if err != nil {
		return nil, err
	}
	resolved := generator.GetOptions()
	if options, err = options.applyDefaults(resolved); err != nil {
		return nil, err
	}
	lengthPredictor, err := predictor.New(options.Predictor)
	if err != nil {
		return nil, err
	}
	label := string(options.Scheduler.Policy)
	if options.Routing != RoutingCells {
		label = options.Routing
	}
	return &simulation{
		options: options, generator: generator, predictor: lengthPredictor,
		collector: report.NewCollector(report.Options{
			Workload: resolved.Name, Label: label, LoadFactor: resolved.LoadFactor, WarmUp: generator.GetPhaseEnd(workload.PhaseWarmUp),
			MaxPause: options.Scheduler.MaxPause, MaxSlowdown: options.Scheduler.MaxSlowdown,
			ArrivalEnd:       generator.GetDuration(),
			HasVariableSpeed: options.Servers.Cost.IsCaching() || options.Servers.BatchSlowdown > 0,
		}),
		random:             rand.New(rand.NewPCG(resolved.Seed, 2)),
		continuationRandom: rand.New(rand.NewPCG(resolved.Seed, 3)),
		router:             cacheAwareRouter{routes: make(map[uint64]route)},
		serversByURL:       make(map[string]*server),
		jobs:               make(map[scheduler.JobID]*job),
		result:             Result{Seed: resolved.Seed, ServerCount: options.Servers.Count},
	}, nil
}

func (simulation *simulation) startPool() {
	options, clock := &simulation.options, &simulation.clock
	for index := 0; options.Routing == RoutingCells && index < options.CellCount; index++ {
		simulation.hosts = append(simulation.hosts, newCellHost(simulation, index))
	}
	for range options.Servers.Count {
		simulation.addServer()
	}
	simulation.cellLoadView = make([]cell.Load, len(simulation.hosts))
	for _, host := range simulation.hosts {
		host.runStep(host.configuration, listSources(), cell.Start{})
		clock.callPeriodically(cell.TickInterval, host.reportProgress)
	}
	if simulation.generator.GetOptions().Name == workload.Herd {
		joinCount := time.Duration(math.Ceil(herdJoinFraction * float64(options.Servers.Count)))
		start := simulation.generator.GetPhaseEnd(workload.PhaseWarmUp)
		for index := range joinCount {
			clock.callAfter(start+(simulation.generator.GetDuration()-start)/joinCount*index, func() {
				if host := simulation.addServer(); host != nil {
					host.runStep(host.configuration)
				}
			})
		}
	}
	simulation.refreshLoadViews()
	clock.callPeriodically(options.LoadViewDelay, simulation.refreshLoadViews)
	clock.callPeriodically(usageSamplePeriod, simulation.usage.recordPoint)
}

// addServer returns the host of the new server's cell, or nil without cells.
func (simulation *simulation) addServer() *cellHost {
	options, index := &simulation.options.Servers, len(simulation.servers)
	server := &server{
		simulation: simulation, url: "server" + strconv.Itoa(index), cost: options.Cost,
		slotCount: options.SlotCount, tokenCapacity: options.TokenCapacity,
		cache: simserver.NewPrefixCache(options.PrefixCacheTokenCount),
	}
	if server.isSlow = float64(index) < options.SlowFraction*float64(options.Count); server.isSlow {
		server.cost.PerOutputToken *= 2
		server.slotCount = max(1, server.slotCount/2)
	}
	if server.cost.IsCaching() {
		server.batch = simserver.NewBatch(server.cost, server.cache)
	}
	server.completionTimer = wakeTimer{clock: &simulation.clock, callback: server.completeNextAttempt}
	simulation.servers = append(simulation.servers, server)
	simulation.usage.slotCount += server.slotCount
	simulation.serversByURL[server.url] = server
	if len(simulation.hosts) == 0 {
		return nil
	}
	// The catalog gives a new server to the smallest cell.
	host := simulation.hosts[(len(simulation.servers)-1)%len(simulation.hosts)]
	host.addServer(server)
	return host
}
