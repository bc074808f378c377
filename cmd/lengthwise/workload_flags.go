package main

import (
	"strings"

	"github.com/spf13/cobra"

	"lengthwise/internal/tools/simserver"
	"lengthwise/internal/tools/workload"
)

// workloadFlags holds the flags that select a workload.
type workloadFlags struct {
	options               workload.Options
	promptPath, tracePath string
}

func (values *workloadFlags) registerFlags(command *cobra.Command, defaultScale float64) {
	flags, options := command.Flags(), &values.options
	flags.StringVar(&options.Name, "workload", workload.Burst, "one of "+strings.Join(workload.Names, ", "))
	flags.Float64Var(&options.Scale, "scale", defaultScale, "size relative to 833 arrivals a second on 800 servers")
	flags.Float64Var(&options.LoadFactor, "load-factor", 1, "multiply only the arrival rate by this factor")
	flags.DurationVar(&options.WarmUp, "warm-up", 0, "length of the unmeasured warm-up; 0 is the workload's own, negative omits it")
	flags.DurationVar(&options.Peak, "peak", 0, "length of the peak phase; 0 is the workload's own")
	flags.DurationVar(&options.Recovery, "recovery", 0, "length of the recovery phase; 0 is the workload's own, negative omits it")
	flags.Float64Var(&options.MediumShare, "medium-share", 0, "share of arrivals with 201 to 1,000 tokens, in place of short replies")
	flags.Float64Var(&options.Kinds.Reasoning, "reasoning-share", 0, "share of replies that reason first (mixed: 0.5)")
	flags.Float64Var(&options.Kinds.ToolCall, "tool-share", 0, "share of replies that end in a tool call (mixed: 0.2)")
	flags.Float64Var(&options.Kinds.Schema, "schema-share", 0, "share of replies under a JSON schema (mixed: 0.1)")
	flags.IntVar(&options.MeanPromptByteCount, "mean-prompt-bytes", 0, "send multi-turn conversations of this mean size, such as 100000")
	flags.StringVar(&values.promptPath, "prompts", "", "JSON Lines file with prompt and output_tokens (default: generated prompts)")
	flags.StringVar(&values.tracePath, "trace", "", "CSV file with arrival_ms, input_tokens and output_tokens, for the trace and replay workloads")
}

// loadOptions returns the workload options with the named files loaded.
func (values *workloadFlags) loadOptions() (options workload.Options, err error) {
	options = values.options
	if values.promptPath != "" {
		if options.Corpus, err = workload.LoadCorpus(values.promptPath); err != nil {
			return options, err
		}
	}
	if values.tracePath != "" {
		options.Trace, err = workload.LoadTrace(values.tracePath)
	}
	return options, err
}

// registerCostFlags adds the flags that describe a server's speed.
func registerCostFlags(command *cobra.Command, cost *simserver.CostModel) {
	flags, defaults := command.Flags(), simserver.GetDefaultCostModel()
	flags.DurationVar(&cost.Fixed, "fixed-cost", defaults.Fixed, "server time per attempt")
	flags.DurationVar(&cost.PerInputToken, "input-token-cost", defaults.PerInputToken, "server time per input token")
	flags.DurationVar(&cost.PerOutputToken, "output-token-cost", defaults.PerOutputToken, "server time per output token")
}
