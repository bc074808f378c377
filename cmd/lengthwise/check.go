package main

import (
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"lengthwise/internal/tools/checker"
	"lengthwise/internal/tools/report"
)

func init() { rootCommand.AddCommand(newCheckCommand()) }

type checkFlags struct {
	options            checker.Options
	outages            []string
	requireGuards      bool
	jsonPath, htmlPath string
}

func newCheckCommand() *cobra.Command {
	var values checkFlags
	command := &cobra.Command{
		Use:   "check FILE...",
		Short: "Check recorded client histories and server logs against the five promises",
		Long: "Check a run against the five promises and report its figures and guards.\n" +
			"Each FILE is a history of `lengthwise bench`, one per partition, or an attempt log of `lengthwise sim-server`.\n" +
			"The exit status is 1 if a promise was broken or the evidence is incomplete.",
		Example: "  lengthwise check run.history attempts.jsonl --html report.html",
		Args:    cobra.MinimumNArgs(1),
		RunE:    func(command *cobra.Command, paths []string) error { return runCheck(command, paths, values) },
	}
	flags, options := command.Flags(), &values.options
	flags.SortFlags = false
	flags.DurationVar(&options.MaxWait, "max-wait", 0, "the gateway's max_wait (default 10s)")
	flags.DurationVar(&options.MaxPause, "max-pause", 0, "the gateway's max_pause (default 1m)")
	flags.Float64Var(&options.MaxSlowdown, "max-slowdown", 0, "the gateway's max_slowdown (default 3)")
	flags.IntVar(&options.QuantumTokenCount, "quantum-tokens", 0, "the gateway's quantum_tokens (default 256)")
	flags.IntVar(&options.SlotCount, "slots", 0, "slots of each server (default 16)")
	flags.DurationVar(&options.Tolerance, "tolerance", 0, "allowance for network delay and clock offset between clients and servers (default 250ms)")
	flags.BoolVar(&options.FaultsInjected, "faults", false,
		"faults were injected: permit server_lost after a token and late attempts, and report each minute")
	flags.StringSliceVar(&values.outages, "outage", nil,
		"START-END in Unix seconds: a period without a majority or enough servers, which does not count toward "+
			"max_wait, and with --faults permits start_timeout, resume_timeout and attempts_exhausted while it lasts")
	flags.DurationVar(&options.MeasureFrom, "measure-from", 0, "offset at which the figures start (default: the end of the warm-up)")
	flags.DurationVar(&options.MeasureUntil, "measure-until", 0, "offset at which the figures end (default: the end of the run)")
	flags.BoolVar(&values.requireGuards, "require-guards", false, "also exit with status 1 if a guard fails")
	flags.StringVar(&values.jsonPath, "json", "", "write the verdicts and the report to this JSON file")
	flags.StringVar(&values.htmlPath, "html", "", "write the report with plots to this HTML file")
	return command
}

func runCheck(command *cobra.Command, paths []string, values checkFlags) error {
	for _, outage := range values.outages {
		var start, end int64
		if _, err := fmt.Sscanf(outage+"\n", "%d-%d\n", &start, &end); err != nil || end < start {
			return fmt.Errorf("--outage=%q, expected START-END in Unix seconds", outage)
		}
		values.options.Outages = append(values.options.Outages, checker.Interval{Start: time.Unix(start, 0), End: time.Unix(end, 0)})
	}
	result, err := checker.CheckFiles(paths, values.options)
	if err != nil {
		return err
	}
	fmt.Fprintln(command.OutOrStdout(), result)
	err = errors.Join(result.Report.WriteTable(command.OutOrStdout()), result.Report.WriteFiles("", values.htmlPath), result.Err())
	err = errors.Join(err, report.WriteJSONFile(values.jsonPath, result), result.Report.CheckMeasured())
	if values.requireGuards && !result.Report.MeetsGuards() {
		err = errors.Join(err, errors.New("a guard failed"))
	}
	return err
}
