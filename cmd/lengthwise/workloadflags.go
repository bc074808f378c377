package main

import (
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"lengthwise/internal/workload"
)

// addWorkloadFlags registers the flags that select a workload. The returned function loads the files that they name.
func addWorkloadFlags(command *cobra.Command, defaultScale float64) func() (workload.Options, error) {
	var options workload.Options
	flags := command.Flags()
	flags.StringVar(&options.Name, "workload", workload.Burst, "one of "+strings.Join(workload.Names, ", "))
	flags.Uint64Var(&options.Seed, "seed", 1, "seed of the arrival sequence")
	flags.Float64Var(&options.Scale, "scale", defaultScale, "size of the workload; 1 is 833 requests a second, for 800 servers of 16 slots")
	flags.Float64Var(&options.LoadFactor, "load", 1, "further factor on the arrival rate")
	flags.Float64Var(&options.TimeScale, "time-scale", 1, "divide all times by this factor; the servers must use the same")
	phases := map[string]*time.Duration{"warm-up": &options.WarmUp, "peak": &options.Peak, "recovery": &options.Recovery}
	for _, name := range []string{"warm-up", "peak", "recovery"} {
		flags.DurationVar(phases[name], name, 0, "length of the "+name+" phase, before --time-scale (default: the workload's)")
	}
	promptsPath := flags.String("prompts", "", "JSON Lines file of prompt and output_tokens, plain or gzip (default: generated prompts)")
	tracePath := flags.String("trace", "", "CSV file of arrival_ms, input_tokens and output_tokens, plain or gzip, for the trace and replay workloads")
	return func() (_ workload.Options, err error) {
		if options.Scale == 0 || options.LoadFactor == 0 || options.TimeScale == 0 {
			return options, fmt.Errorf("--scale=%g, --load=%g and --time-scale=%g, expected above 0 each", options.Scale, options.LoadFactor, options.TimeScale)
		}
		for name, duration := range phases {
			if flags.Changed(name) && *duration == 0 {
				*duration = -1
			}
		}
		if *promptsPath != "" {
			if options.Corpus, err = workload.LoadCorpus(*promptsPath); err != nil {
				return options, err
			}
		}
		if *tracePath != "" {
			options.Trace, err = workload.LoadTrace(*tracePath)
			if !flags.Changed("workload") {
				options.Name = workload.Replay
			}
		}
		return options, err
	}
}
