package main

import (
	"errors"
	"fmt"
	"runtime"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"lengthwise/internal/scheduling/predictor"
	"lengthwise/internal/scheduling/scheduler"
	"lengthwise/internal/tools/report"
	"lengthwise/internal/tools/simulator"
	"lengthwise/internal/tools/workload"
)

func init() { rootCommand.AddCommand(newSimulateCommand()) }

type simulateFlags struct {
	workload           workloadFlags
	cost               costFlags
	options            simulator.Options
	policies, routings []string
	seeds              []uint
	findServerCount    bool
	compare            bool
	shortWaitTarget    time.Duration
	jsonPath, htmlPath string
}

func newSimulateCommand() *cobra.Command {
	var values simulateFlags
	command := &cobra.Command{
		Use:   "simulate",
		Short: "Run the production cell, scheduler and predictor in virtual time",
		Example: `  lengthwise simulate --workload burst --scale 0.1
  lengthwise simulate --scale 0.1 --policy gittins,fcfs --max-wait 24h --html burst.html
  lengthwise simulate --workload agents --scale 0.01 --load-factor 1.5 --routing cells,cache-aware
  lengthwise simulate --trace requests.csv --find-servers
  lengthwise simulate --trace /var/log/lengthwise --compare --html sizing.html`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return values.runSimulations(command) },
	}
	flags := command.Flags()
	flags.SortFlags = false
	values.workload.registerFlags(command, 1)
	flags.UintSliceVar(&values.seeds, "seed", []uint{1}, "random seeds, one run each")
	flags.Float64Var(&values.options.NonContinuableFraction, "non-continuable", 0, "fraction of requests that cannot be preempted")
	flags.BoolVar(&values.options.PinsReasoning, "pin-reasoning", false, "a reply that reasons cannot be preempted after its first token")
	flags.BoolVar(&values.options.IsUnstreamed, "unstreamed", false, "clients wait for whole replies, so no request is accepted without a slot")
	flags.BoolVar(&values.options.Batch.IsEnabled, "batch", false, "fill the idle slots with an endless queue of low-priority requests")
	flags.Float64Var(&values.options.Batch.DiscardedFraction, "batch-non-continuable", 0, "fraction of those whose output a preemption discards")
	flags.IntVar(&values.options.ExtraInputTokenCount, "extra-input-tokens", 0, "tokens added to every request's history")
	flags.IntVar(&values.options.MaxRetryCount, "retries", 0, "times that a refused client tries again, each after its Retry-After")
	values.registerServerFlags(command)
	values.registerSchedulerFlags(command)
	flags.BoolVar(&values.findServerCount, "find-servers", false, "find the fewest servers that refuse nothing and meet --target-wait and --max-slowdown")
	flags.BoolVar(&values.compare, "compare", false,
		"find the servers needed with Lengthwise and behind a least-loaded balancer, and compare both on one pool")
	command.MarkFlagsMutuallyExclusive("compare", "routing")
	flags.DurationVar(&values.shortWaitTarget, "target-wait", 10*time.Millisecond, "short p99 added wait that --find-servers must meet")
	flags.StringVar(&values.jsonPath, "json", "", "write a JSON array with one result per run to this file")
	flags.StringVar(&values.htmlPath, "html", "", "write a self-contained HTML report to this file")
	return command
}

func (values *simulateFlags) registerServerFlags(command *cobra.Command) {
	flags, servers := command.Flags(), &values.options.Servers
	flags.IntVar(&servers.Count, "servers", 0, "number of servers (default: 800 times --scale)")
	flags.IntVar(&servers.SlotCount, "slots", workload.ReferenceSlotCount, "concurrent generations per server")
	values.cost.registerFlags(command, workloadServerModel)
	flags.DurationVar(&servers.ReleaseDelay, "server-release-delay", 0, "time for which a slot stays busy after a disconnect (default: up to one token)")
	flags.BoolVar(&servers.RefuseWhenFull, "refuse-when-full", false, "a full server answers 429 instead of queueing")
	flags.Float64Var(&servers.BatchSlowdown, "batch-slowdown", 0, "relative increase of the time per token when every slot is busy")
	flags.IntVar(&servers.PrefixCacheTokenCount, "prefix-cache-tokens", 0,
		"capacity of each server's prefix cache (default: none, or 500000 on a caching server)")
	flags.IntVar(&servers.TokenCapacity, "kv-cache-tokens", 0, "size of each server's KV cache (default: unlimited)")
	flags.Float64Var(&servers.SlowFraction, "slow-servers", 0, "fraction of servers with half the slots and half the speed")
}

func (values *simulateFlags) registerSchedulerFlags(command *cobra.Command) {
	flags, options := command.Flags(), &values.options.Scheduler
	flags.StringSliceVar(&values.policies, "policy", []string{string(scheduler.PolicyGittins)},
		fmt.Sprint("policies to compare, from ", append(scheduler.ListPolicies(), simulator.PolicyOracle)))
	flags.StringVar(&values.options.Predictor.Variant, "predictor", predictor.VariantLearned, fmt.Sprint("one of ", predictor.ListVariants()))
	flags.DurationVar(&options.MaxWait, "max-wait", scheduler.DefaultMaxWait, "bound from acceptance to start; fcfs queues only under a large one, such as 24h")
	flags.DurationVar(&options.MaxPause, "max-pause", scheduler.DefaultMaxPause, "bound on one pause")
	flags.Float64Var(&options.MaxSlowdown, "max-slowdown", scheduler.DefaultMaxSlowdown, "forecast slowdown of long replies above which they are refused")
	flags.IntVar(&options.QuantumTokenCount, "quantum", scheduler.DefaultQuantumTokenCount, "tokens for which a start or resumption is protected")
	flags.Float64Var(&options.HeadroomFraction, "headroom", 0, "fraction of slots kept free; 0 adapts to the load, negative keeps none")
	flags.DurationVar(&options.ReleaseDelay, "release-delay", 0, "minimum time for which the scheduler leaves a slot unused after a disconnect")
	flags.BoolVar(&options.DisableAffinity, "no-affinity", false, "always select the least-loaded server")
	flags.BoolVar(&options.DisableCalibration, "no-calibration", false, "use predictions as given, without the scheduler's correction")
	flags.IntVar(&values.options.CellCount, "cells", 0, "number of cells (default: one per 200 servers)")
	flags.StringSliceVar(&values.routings, "routing", []string{simulator.RoutingCells},
		"routings to compare: cells, and the baselines without a scheduler least-loaded, two-choices and cache-aware")
	flags.IntVar(&values.options.BalanceThreshold, "balance-threshold", simulator.DefaultBalanceThreshold,
		"difference in open requests above which cache-aware selects the least-loaded server; negative means 0")
	flags.DurationVar(&values.options.LoadViewDelay, "load-view-delay", 0, "refresh period of the load view (default: 50ms, or 200ms for herd)")
}

// listRuns returns one run per routing, policy and seed. A routing without a scheduler has no policies.
func (values *simulateFlags) listRuns() (runs []simulator.Options) {
	options := values.options
	for _, options.Routing = range values.routings {
		for _, policy := range values.policies {
			for _, seed := range values.seeds {
				options.Scheduler.Policy, options.Workload.Seed = scheduler.Policy(policy), uint64(seed)
				runs = append(runs, options)
			}
			if !strings.EqualFold(options.Routing, simulator.RoutingCells) {
				break
			}
		}
	}
	return runs
}

func (values *simulateFlags) runSimulations(command *cobra.Command) (err error) {
	if len(values.policies) == 0 || len(values.routings) == 0 {
		return errors.New("--policy or --routing is empty, expected at least one value in each")
	}
	if values.options.Workload, err = values.workload.loadOptions(command); err != nil {
		return err
	}
	if values.options.Servers.Cost, err = values.cost.buildCostModel(command, values.options.Workload.Name); err != nil {
		return err
	}
	isReplay := strings.EqualFold(values.options.Workload.Name, workload.Replay)
	if values.options.Servers.Count == 0 && isReplay && (values.findServerCount || values.compare) {
		values.options.Servers.Count = simulator.EstimateServerCount(values.options)
	}
	runs := values.listRuns()
	results := make([]*simulator.Result, len(runs))
	group, ctx := errgroup.WithContext(command.Context())
	group.SetLimit(runtime.GOMAXPROCS(0))
	printTrial := func(trial *simulator.Result, isSufficient bool) {
		command.PrintErrf("%s, seed %d, %d servers: %s\n", trial.Label, trial.Seed, trial.ServerCount, report.FormatVerdict(isSufficient))
	}
	if values.compare {
		if len(runs) != 1 {
			return errors.New("--compare takes one --policy and one --seed")
		}
		comparison, err := simulator.CompareWithBaseline(ctx, runs[0], values.shortWaitTarget, printTrial)
		if err != nil {
			return err
		}
		return values.writeResults(command, comparison.ListResults(), comparison.ListConclusions())
	}
	for index, options := range runs {
		group.Go(func() (err error) {
			if values.findServerCount {
				results[index], err = simulator.FindServerCount(ctx, options, values.shortWaitTarget, printTrial)
			} else {
				results[index], err = simulator.RunSimulation(ctx, options)
			}
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	var conclusions []string
	for _, result := range results {
		if values.findServerCount {
			conclusions = append(conclusions, result.DescribeSizing())
		}
	}
	return values.writeResults(command, results, conclusions)
}

func (values *simulateFlags) writeResults(
	command *cobra.Command, results []*simulator.Result, conclusions []string,
) error {
	err := simulator.WriteTable(command.OutOrStdout(), results...)
	if len(conclusions) > 0 {
		fmt.Fprintf(command.OutOrStdout(), "\n%s\n", strings.Join(conclusions, "\n"))
	}
	return errors.Join(err, simulator.WriteFiles(values.jsonPath, values.htmlPath, results, conclusions...))
}
