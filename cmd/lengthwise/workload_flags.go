package main

import (
	"cmp"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"lengthwise/internal/tools/requestlog"
	"lengthwise/internal/tools/simserver"
	"lengthwise/internal/tools/workload"
)

// workloadFlags holds the flags that select a workload.
type workloadFlags struct {
	options    workload.Options
	promptPath string
	trace      requestlog.TraceOptions
}

func (values *workloadFlags) registerFlags(command *cobra.Command, defaultScale float64) {
	flags, options := command.Flags(), &values.options
	flags.StringVar(&options.Name, "workload", workload.Burst, "one of "+strings.Join(workload.Names, ", "))
	flags.Float64Var(&options.Scale, "scale", defaultScale, "size relative to 833 arrivals a second on 800 servers")
	flags.Float64Var(&options.LoadFactor, "load-factor", 1,
		"multiply only the arrival rate by this factor; in a closed-loop workload, conversations per slot")
	flags.DurationVar(&options.WarmUp, "warm-up", 0, "length of the unmeasured warm-up; 0 is the workload's own, negative omits it")
	flags.DurationVar(&options.Peak, "peak", 0, "length of the peak phase; 0 is the workload's own")
	flags.DurationVar(&options.Recovery, "recovery", 0, "length of the recovery phase; 0 is the workload's own, negative omits it")
	flags.Float64Var(&options.MediumShare, "medium-share", 0, "share of arrivals with 201 to 1,000 tokens, in place of short replies")
	flags.Float64Var(&options.Kinds.Reasoning, "reasoning-share", 0, "share of replies that reason first (mixed: 0.5)")
	flags.Float64Var(&options.Kinds.ToolCall, "tool-share", 0, "share of replies that end in a tool call (mixed: 0.2)")
	flags.Float64Var(&options.Kinds.Schema, "schema-share", 0, "share of replies under a JSON schema (mixed: 0.1)")
	flags.IntVar(&options.MeanPromptByteCount, "mean-prompt-bytes", 0, "send multi-turn conversations of this mean size, such as 100000")
	flags.StringVar(&values.promptPath, "prompts", "", "JSON Lines file with prompt and output_tokens (default: generated prompts)")
	flags.StringArrayVar(&values.trace.Paths, "trace", nil,
		"requests to replay: a usage log or its directory, a log for "+
			"train, or CSV with arrival_ms, input_tokens and output_tokens; JSON Lines may be given several times")
	flags.StringVar(&values.trace.Model, "trace-model", "",
		"the pool whose requests to take from a trace that has several")
	flags.Float64Var(&values.trace.ArrivalRate, "trace-rate", 0,
		"requests a second, at random times, in place of the trace's own times")
	flags.BoolVar(&values.trace.ExcludesCachedTokens, "exclude-cached-tokens", false,
		"subtract the cached tokens that the trace records from each input")
}

// loadOptions returns the workload options with the named files loaded. With a trace, the default workload is replay.
func (values *workloadFlags) loadOptions(command *cobra.Command) (options workload.Options, err error) {
	options = values.options
	if values.promptPath != "" {
		if options.Corpus, err = workload.LoadCorpus(values.promptPath); err != nil {
			return options, err
		}
	}
	if values.trace.Paths = slices.DeleteFunc(values.trace.Paths, isEmpty); len(values.trace.Paths) == 0 {
		return options, nil
	}
	if !command.Flags().Changed("workload") {
		options.Name = workload.Replay
	}
	values.trace.Warn = func(message string) { command.PrintErrln("Warning:", message) }
	options.Trace, err = requestlog.LoadTrace(command.Context(), values.trace)
	return options, err
}

func isEmpty(text string) bool { return text == "" }

// costFlags holds the flags that describe a server's speed.
type costFlags struct {
	modelName string
	overrides simserver.CostModel
}

func (values *costFlags) registerFlags(command *cobra.Command, defaultModel string) {
	flags, overrides, defaults := command.Flags(), &values.overrides, simserver.GetDefaultCostModel()
	flags.StringVar(&values.modelName, "server-model", "",
		"plain; plain-cached, which adds a prefix cache; or caching, which also has steps that all streams and prefills "+
			"share (default: "+defaultModel+")")
	flags.DurationVar(&overrides.Fixed, "fixed-cost", defaults.Fixed, "time per attempt of a plain server")
	flags.DurationVar(&overrides.PerInputToken, "input-token-cost", defaults.PerInputToken,
		"server time per input token; 100µs on a caching server")
	flags.DurationVar(&overrides.PerOutputToken, "output-token-cost", defaults.PerOutputToken,
		"server time per output token; 15ms per step on a caching server")
}

// workloadServerModel describes the default of --server-model in the commands that have a workload.
const workloadServerModel = "caching for agents, shared-prefix and agents-burst, plain-cached for production, otherwise plain"

// buildCostModel returns the costs of the selected server model, with those that the command line sets replaced.
func (values *costFlags) buildCostModel(command *cobra.Command, workloadName string) (simserver.CostModel, error) {
	cost, err := simserver.ParseCostModel(cmp.Or(values.modelName, simserver.SelectWorkloadModel(workloadName)))
	if command.Flags().Changed("fixed-cost") {
		cost.Fixed = values.overrides.Fixed
	}
	if command.Flags().Changed("input-token-cost") {
		cost.PerInputToken = values.overrides.PerInputToken
	}
	if command.Flags().Changed("output-token-cost") {
		cost.PerOutputToken = values.overrides.PerOutputToken
	}
	return cost, err
}
