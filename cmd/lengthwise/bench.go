package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"runtime/debug"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"lengthwise/internal/config"
	"lengthwise/internal/tools/bench"
	"lengthwise/internal/tools/history"
	"lengthwise/internal/tools/report"
	"lengthwise/internal/tools/simserver"
)

func init() { rootCommand.AddCommand(newBenchCommand()) }

type benchFlags struct {
	workload                        workloadFlags
	cost                            costFlags
	options                         bench.Options
	caPath, partition, startTime    string
	historyPath, jsonPath, htmlPath string
	simServerURLs                   []string
}

func newBenchCommand() *cobra.Command {
	var values benchFlags
	command := &cobra.Command{
		Use:   "bench",
		Short: "Send load to OpenAI-compatible URLs and report latency by reply length",
		Long: "Send a workload to OpenAI-compatible URLs, verify every stream, and report latency by reply length.\n" +
			"LENGTHWISE_API_KEY holds the bearer key. The default scale suits the 8 servers of `lengthwise dev`.",
		Example: "  lengthwise bench --url http://127.0.0.1:8081,http://127.0.0.1:8082 --workload burst --history run.history",
		Args:    cobra.NoArgs,
	}
	command.Flags().SortFlags = false
	values.addTargetFlags(command)
	values.workload.registerFlags(command, 0.01)
	command.Flags().Uint64Var(&values.workload.options.Seed, "seed", 1, "seed of the arrival sequence")
	command.Flags().Float64Var(&values.workload.options.TimeScale, "time-scale", 1, "divide all times by this factor; the servers must use the same")
	values.cost.registerFlags(command, workloadServerModel)
	values.addClientFlags(command)
	values.addOutputFlags(command)
	command.RunE = func(command *cobra.Command, _ []string) (err error) {
		if values.options.Workload, err = values.workload.loadOptions(command); err != nil {
			return err
		}
		if values.options.Cost, err = values.cost.buildCostModel(command, values.options.Workload.Name); err != nil {
			return err
		}
		if err := values.parseValues(); err != nil {
			return err
		}
		return runBench(command, values)
	}
	return command
}

func (values *benchFlags) addTargetFlags(command *cobra.Command) {
	flags, options := command.Flags(), &values.options
	flags.StringSliceVar(&options.URLs, "url", nil, "base URL of each replica, repeated or comma-separated (required)")
	flags.BoolVar(&options.SpreadsEvenly, "even-urls", false, "use the URLs in turn, instead of a Zipf distribution")
	flags.StringVar(&options.Model, "model", simserver.DefaultModel, "model name")
	flags.StringVar(&values.caPath, "ca-file", "", "PEM file that replaces the system's certificate authorities")
	flags.BoolVar(&options.HTTP2, "http2", false, "multiplex the requests over HTTP/2; for http URLs, by prior knowledge (h2c)")
	flags.IntVar(&options.HTTP2ConnectionCount, "http2-connections", 1, "with --http2, the connections to each URL")
	flags.BoolVar(&options.Plain, "plain", false, "the target is not a Lengthwise gateway: use no keys, retries or status reads")
	flags.BoolVar(&options.RealEngine, "real-engine", false, "the servers are not simulated: force lengths with max_tokens and ignore_eos, and do not verify text")
	flags.BoolVar(&options.SendPrediction, "send-prediction", false, "send X-Predicted-Length: short or long, as the prompt looks")
	cobra.CheckErr(command.MarkFlagRequired("url"))
}

func (values *benchFlags) addClientFlags(command *cobra.Command) {
	flags, options := command.Flags(), &values.options
	flags.Float64Var(&options.KeylessShare, "keyless-share", 0, "share of requests without an idempotency key")
	flags.Float64Var(&options.DuplicateShare, "duplicate-share", 0, "share of keyed requests that other clients repeat on random replicas")
	flags.IntVar(&options.MaxDuplicateCount, "max-duplicates", 0, "most duplicates of one request; the number is Zipf-distributed (default 16)")
	flags.Float64Var(&options.DisconnectShare, "disconnect-share", 0, "share of clients that disconnect mid-stream and resume on another replica")
	flags.Float64Var(&options.StopReadingShare, "stop-reading-share", 0, "share of clients that stop reading after the response headers")
	flags.DurationVar(&options.StopReadingDuration, "stop-reading-for", 0, "time for which they read nothing (default: the reply's duration)")
	flags.Float64Var(&options.StatusReadShare, "status-read-share", 0.05, "share of requests whose stored result is read from another replica")
	flags.IntVar(&options.RefusalRetryCount, "refusal-retries", 0, "number of times that a client obeys the Retry-After of a 429")
	flags.DurationVar(&options.SilenceTimeout, "silence-timeout", 0, "resume elsewhere after this long without a byte (default 30s; none with --plain)")
	flags.DurationVar(&options.RetryTimeout, "retry-timeout", 0, "end a client whose retries have failed for this long (default 1m)")
	flags.DurationVar(&options.DrainTimeout, "drain-timeout", 0, "end the remaining clients this long after the last arrival (default 20m)")
	flags.BoolVar(&options.AbandonUndrained, "abandon-undrained", false, "leave the requests that remain at --drain-timeout out of the figures, instead of failing them")
	flags.BoolVar(&options.ExactGaps, "exact-gaps", false, "read the middle of long replies token by token instead of polling, at a higher CPU cost")
	flags.StringVar(&values.partition, "partition", "0/1", "INDEX/COUNT, from 0: send only that part of the workload")
	flags.StringVar(&values.startTime, "start-time", "", "common start of all partitions, in Unix seconds or RFC 3339")
}

func (values *benchFlags) addOutputFlags(command *cobra.Command) {
	flags := command.Flags()
	flags.StringVar(&values.options.Label, "label", "", "name of the system under test in reports")
	flags.DurationVar(&values.options.ProgressInterval, "progress-interval", 0, "time between progress lines on stderr (default 5s)")
	flags.StringSliceVar(&values.simServerURLs, "sim-server", nil,
		"URLs of simulated servers, one per process is enough, whose own lateness the report should show")
	flags.StringVar(&values.historyPath, "history", "", "record the client history in this file, for the check command")
	flags.StringVar(&values.jsonPath, "json", "", "write the report to this JSON file")
	flags.StringVar(&values.htmlPath, "html", "", "write the report with plots to this HTML file")
}

func (values *benchFlags) parseValues() (err error) {
	options := &values.options
	options.APIKey = os.Getenv("LENGTHWISE_API_KEY")
	if _, err := fmt.Sscanf(values.partition+"\n", "%d/%d\n", &options.PartitionIndex, &options.PartitionCount); err != nil || options.PartitionCount < 1 {
		return fmt.Errorf("--partition=%q, expected INDEX/COUNT such as 0/4", values.partition)
	}
	if seconds, parseErr := strconv.ParseInt(values.startTime, 10, 64); parseErr == nil {
		options.StartTime = time.Unix(seconds, 0)
	} else if values.startTime != "" || options.PartitionCount > 1 {
		if options.StartTime, err = time.Parse(time.RFC3339, values.startTime); err != nil {
			return fmt.Errorf("--start-time=%q, expected the partitions' common start in Unix seconds or RFC 3339", values.startTime)
		}
	}
	options.TLS, err = config.UpstreamTLS{CAFile: values.caPath}.LoadConfig()
	return err
}

func runBench(command *cobra.Command, values benchFlags) (err error) {
	options, figures := values.options, &history.ReportRecorder{}
	if err := bench.CheckReachable(command.Context(), options); err != nil {
		return err
	}
	reduceCollections()
	options.OnProgress = func(progress bench.Progress) { fmt.Fprintln(command.ErrOrStderr(), progress) }
	options.Recorders = []history.Recorder{figures}
	if values.historyPath != "" {
		writer, createErr := history.CreateFile(values.historyPath)
		if createErr != nil {
			return createErr
		}
		defer func() { err = errors.Join(err, writer.Close()) }()
		options.Recorders = append(options.Recorders, writer)
	}
	serverKey := os.Getenv("LENGTHWISE_SIM_API_KEY")
	initialLateness, err := bench.ReadServerLateness(command.Context(), values.simServerURLs, serverKey)
	if err != nil {
		return err
	}
	recorded, err := bench.Run(command.Context(), options)
	if recorded == nil {
		return err
	}
	result := figures.BuildReport()
	uncancelled := context.WithoutCancel(command.Context())
	lateness, readErr := bench.ReadServerLateness(uncancelled, values.simServerURLs, serverKey)
	if readErr == nil {
		result.ServerLateness = report.SummarizeValues(lateness.ListSecondsSince(initialLateness))
	}
	return errors.Join(err, readErr, result.WriteTable(command.OutOrStdout()),
		result.WriteFiles(values.jsonPath, values.htmlPath), result.CheckMeasured())
}

// reduceCollections spends memory on the timing of a load test: each collection delays the sends and tokens that it overlaps.
func reduceCollections() {
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(400)
	}
}
