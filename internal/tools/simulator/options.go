package simulator

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"lengthwise/internal/catalog"
	"lengthwise/internal/scheduling/predictor"
	"lengthwise/internal/scheduling/scheduler"
	"lengthwise/internal/tools/simserver"
	"lengthwise/internal/tools/workload"
)

// PolicyOracle is scheduler.PolicyGittins with every true reply length known: shortest remaining time first.
const PolicyOracle scheduler.Policy = "oracle"

// Values of Options.Routing.
const (
	// RoutingCells is the gateway's design: the better of two cells admits the request and grants a slot.
	RoutingCells = "cells"
	// RoutingLeastLoaded has no scheduler: each replica sends to the least-loaded server of its load view.
	RoutingLeastLoaded = "least-loaded"
	// RoutingTwoChoices has no scheduler: each replica sends to the less loaded of two random servers.
	RoutingTwoChoices = "two-choices"
	// RoutingCacheAware has no scheduler: it is the cache_aware policy of one SGLang router.
	RoutingCacheAware = "cache-aware"
)

const (
	replicaCount         = 20
	maxServerCount       = 1_000_000
	herdLoadViewDelay    = 200 * time.Millisecond
	defaultLoadViewDelay = 50 * time.Millisecond
)

// ServerOptions describes the simulated pool. Zero values mean the reference set-up.
type ServerOptions struct {
	// Count defaults to the number that belongs to the workload's scale.
	Count     int
	SlotCount int
	// Cost selects the server model. The default is that of the workload.
	Cost simserver.CostModel
	// ReleaseDelay is the time for which a slot stays busy after a disconnect. The default is up to one token.
	ReleaseDelay time.Duration
	// RefuseWhenFull answers 429 instead of queueing. It applies only to RoutingCells.
	RefuseWhenFull bool
	// BatchSlowdown is the relative increase of the time per token when every slot is busy.
	BatchSlowdown float64
	// PrefixCacheTokenCount is the capacity of each server's prefix cache.
	// The default is none on a plain server, and simserver.DefaultPrefixCacheTokenCount on the others.
	PrefixCacheTokenCount int
	// TokenCapacity is the size of each server's KV cache, or 0 if the servers report none.
	TokenCapacity int
	// SlowFraction is the fraction of servers with half the slots and twice the time per token.
	SlowFraction float64
}

// Options describes one simulation. Zero values mean the defaults.
type Options struct {
	Workload workload.Options
	// Scheduler configures every cell. Its Policy may also be PolicyOracle.
	Scheduler scheduler.Options
	Predictor predictor.Options
	Servers   ServerOptions
	// Batch applies only to RoutingCells.
	Batch BatchOptions
	// CellCount defaults to one cell per 200 servers, rounded as in a gateway.
	CellCount int
	Routing   string
	// BalanceThreshold is the difference in open requests between two servers
	// above which RoutingCacheAware ignores the caches. A negative value means 0.
	BalanceThreshold int
	// LoadViewDelay is the refresh period of the load figures that routing reads.
	LoadViewDelay time.Duration
	// NonContinuableFraction is the fraction of requests that cannot be preempted.
	NonContinuableFraction float64
	// PinsReasoning pins a reply that reasons at its first token, as a pool that cannot continue reasoning does.
	PinsReasoning bool
	// IsUnstreamed makes every client wait for its whole reply, so that no request is accepted without a slot.
	IsUnstreamed bool
	// ExtraInputTokenCount is added to every request's history.
	ExtraInputTokenCount int
	// MaxRetryCount is the number of times that a refused client tries again, each after its Retry-After.
	MaxRetryCount int
}

func (options Options) applyDefaults(resolved workload.Options) (Options, error) {
	servers := &options.Servers
	servers.Count = cmp.Or(servers.Count, resolved.GetServerCount())
	servers.SlotCount = cmp.Or(servers.SlotCount, workload.ReferenceSlotCount)
	servers.Cost = cmp.Or(servers.Cost, simserver.GetWorkloadCostModel(resolved.Name))
	if servers.Cost.HasPrefixCache() {
		servers.PrefixCacheTokenCount = cmp.Or(servers.PrefixCacheTokenCount, simserver.DefaultPrefixCacheTokenCount)
	}
	options.BalanceThreshold = max(0, cmp.Or(options.BalanceThreshold, DefaultBalanceThreshold))
	options.CellCount = cmp.Or(options.CellCount, catalog.CountCells(servers.Count, catalog.DefaultServersPerCell))
	options.Routing = cmp.Or(strings.ToLower(options.Routing), RoutingCells)
	options.Scheduler.MaxWait = cmp.Or(options.Scheduler.MaxWait, scheduler.DefaultMaxWait)
	if resolved.Name == workload.Herd {
		options.LoadViewDelay = cmp.Or(options.LoadViewDelay, herdLoadViewDelay)
	}
	options.LoadViewDelay = cmp.Or(options.LoadViewDelay, defaultLoadViewDelay)
	if strings.EqualFold(string(options.Scheduler.Policy), string(PolicyOracle)) {
		options.Scheduler.Policy = PolicyOracle
		return options, options.validateRanges()
	}
	var err error
	if options.Scheduler.Policy, err = scheduler.ParsePolicy(string(options.Scheduler.Policy)); err != nil {
		return options, fmt.Errorf("%w or %q", err, PolicyOracle)
	}
	return options, options.validateRanges()
}

func (options Options) validateRanges() error {
	routings := []string{RoutingCells, RoutingLeastLoaded, RoutingTwoChoices, RoutingCacheAware}
	if !slices.Contains(routings, options.Routing) {
		return fmt.Errorf("unknown routing %q, expected one of %q", options.Routing, routings)
	}
	const maxSeconds, maxTokenCount = 1e7, 1e9
	servers := &options.Servers
	if servers.Cost.IsCaching() && (servers.BatchSlowdown > 0 || servers.Cost.Fixed > 0) {
		return fmt.Errorf("batch slowdown is %g and fixed cost is %s, expected 0 on a caching server",
			servers.BatchSlowdown, servers.Cost.Fixed)
	}
	for _, parameter := range []struct {
		name                    string
		value, minimum, maximum float64
	}{
		{"server count", float64(servers.Count), 1, maxServerCount},
		{"slot count", float64(servers.SlotCount), 1, 4096},
		{"cell count", float64(options.CellCount), 1, float64(servers.Count)},
		{"fixed cost in seconds", servers.Cost.Fixed.Seconds(), 0, 600},
		{"input token cost in seconds", servers.Cost.PerInputToken.Seconds(), 0, 1},
		{"output token cost in seconds", servers.Cost.PerOutputToken.Seconds(), 1e-6, 10},
		{"server release delay in seconds", servers.ReleaseDelay.Seconds(), 0, 600},
		{"batch slowdown", servers.BatchSlowdown, 0, 100},
		{"prefix cache token count", float64(servers.PrefixCacheTokenCount), 0, maxTokenCount},
		{"KV cache token count", float64(servers.TokenCapacity), 0, maxTokenCount},
		{"slow server fraction", servers.SlowFraction, 0, 1},
		{"non-continuable fraction", options.NonContinuableFraction, 0, 1},
		{"discarded fraction of the batch", options.Batch.DiscardedFraction, 0, 1},
		{"extra input token count", float64(options.ExtraInputTokenCount), 0, maxTokenCount},
		{"retry count", float64(options.MaxRetryCount), 0, 1000},
		{"load view delay in seconds", options.LoadViewDelay.Seconds(), 0.001, 600},
		{"max_wait in seconds", options.Scheduler.MaxWait.Seconds(), 0, maxSeconds},
		{"max_pause in seconds", options.Scheduler.MaxPause.Seconds(), 0, maxSeconds},
		{"max_slowdown", cmp.Or(options.Scheduler.MaxSlowdown, scheduler.DefaultMaxSlowdown), 1, 1e6},
		{"quantum token count", float64(options.Scheduler.QuantumTokenCount), 0, maxTokenCount},
	} {
		if isInRange := parameter.value >= parameter.minimum && parameter.value <= parameter.maximum; !isInRange {
			return fmt.Errorf("%s is %g, expected %g to %g", parameter.name, parameter.value, parameter.minimum, parameter.maximum)
		}
	}
	return nil
}
