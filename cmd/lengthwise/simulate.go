package main

import (
	"errors"
	"fmt"
	"runtime"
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
	options            simulator.Options
	policies           []string
	seeds              []uint
	findServerCount    bool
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
  lengthwise simulate --workload replay --trace requests.csv --find-servers`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return values.runSimulations(command) },
	}
	flags := command.Flags()
	flags.SortFlags = false
	values.workload.registerFlags(command, 1)
	flags.UintSliceVar(&values.seeds, "seed", []uint{1}, "random seeds, one run each")
	flags.Float64Var(&values.options.NonContinuableFraction, "non-continuable", 0, "fraction of requests that cannot be preempted")
	flags.BoolVar(&values.options.PinsReasoning, "pin-reasoning", false, "a reply that reasons cannot be preempted after its first token")
	flags.IntVar(&values.options.ExtraInputTokenCount, "extra-input-tokens", 0, "tokens added to every request's history")
	flags.IntVar(&values.options.MaxRetryCount, "retries", 0, "times that a refused client tries again, each after its Retry-After")
	values.registerServerFlags(command)
	values.registerSchedulerFlags(command)
	flags.BoolVar(&values.findServerCount, "find-servers", false, "find the fewest servers that refuse nothing and meet --target-wait and --max-slowdown")
	flags.DurationVar(&values.shortWaitTarget, "target-wait", 10*time.Millisecond, "short p99 added wait that --find-servers must meet")
	flags.StringVar(&values.jsonPath, "json", "", "write a JSON array with one result per run to this file")
	flags.StringVar(&values.htmlPath, "html", "", "write a self-contained HTML report to this file")
	return command
}

func (values *simulateFlags) registerServerFlags(command *cobra.Command) {
	flags, servers := command.Flags(), &values.options.Servers
	flags.IntVar(&servers.Count, "servers", 0, "number of servers (default: 800 times --scale)")
	flags.IntVar(&servers.SlotCount, "slots", workload.ReferenceSlotCount, "concurrent generations per server")
	registerCostFlags(command, &servers.Cost)
	flags.DurationVar(&servers.ReleaseDelay, "server-release-delay", 0, "time for which a slot stays busy after a disconnect (default: up to one token)")
	flags.BoolVar(&servers.RefuseWhenFull, "refuse-when-full", false, "a full server answers 429 instead of queueing")
	flags.Float64Var(&servers.BatchSlowdown, "batch-slowdown", 0, "relative increase of the time per token when every slot is busy")
	flags.IntVar(&servers.PrefixCacheTokenCount, "prefix-cache-tokens", 0, "capacity of each server's prefix cache")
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
	flags.StringVar(&values.options.Routing, "routing", simulator.RoutingCells, "cells, or a baseline without a scheduler: least-loaded or two-choices")
	flags.DurationVar(&values.options.LoadViewDelay, "load-view-delay", 0, "refresh period of the load view (default: 50ms, or 200ms for herd)")
}

func (values *simulateFlags) runSimulations(command *cobra.Command) (err error) {
	if len(values.policies) == 0 {
		return errors.New("--policy is empty, expected at least one policy")
	}
	if values.options.Workload, err = values.workload.loadOptions(); err != nil {
		return err
	}
	results := make([]*simulator.Result, len(values.policies)*len(values.seeds))
	group, ctx := errgroup.WithContext(command.Context())
	group.SetLimit(runtime.GOMAXPROCS(0))
	printTrial := func(trial *simulator.Result, isSufficient bool) {
		command.PrintErrf("%s, seed %d, %d servers: %s\n", trial.Label, trial.Seed, trial.ServerCount, report.FormatVerdict(isSufficient))
	}
	for index := range results {
		options := values.options
		options.Scheduler.Policy = scheduler.Policy(values.policies[index/len(values.seeds)])
		options.Workload.Seed = uint64(values.seeds[index%len(values.seeds)])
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
	return errors.Join(simulator.WriteTable(command.OutOrStdout(), results...), simulator.WriteFiles(values.jsonPath, values.htmlPath, results))
}
