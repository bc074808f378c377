package main

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"lengthwise/internal/sidecar"
	"lengthwise/internal/tools/simserver"
)

func init() { rootCommand.AddCommand(newSimServerCommand()) }

type simServerFlags struct {
	bindAddress, engine, logPath string
	firstPort, serverCount       int
	hasSidecars                  bool
	options                      simserver.Options
	cost                         costFlags
	// quirks overrides the quirks of engine.
	quirks       simserver.Quirks
	joinSchedule simserver.JoinSchedule
}

func newSimServerCommand() *cobra.Command {
	var values simServerFlags
	command := &cobra.Command{
		Use:   "sim-server",
		Short: "Run simulated OpenAI-compatible generation servers",
		Long: "Run simulated OpenAI-compatible generation servers on consecutive ports and print their URLs.\n" +
			"If LENGTHWISE_SIM_API_KEY is set, requests need it as their bearer key.",
		Example: "  lengthwise sim-server --count 80 --port 10001 --log attempts.jsonl",
		Args:    cobra.NoArgs,
		RunE:    func(command *cobra.Command, _ []string) error { return runSimServers(command, values) },
	}
	flags, options := command.Flags(), &values.options
	flags.SortFlags = false
	flags.StringVar(&values.bindAddress, "bind", "127.0.0.1", "IP address to listen on")
	flags.IntVar(&values.firstPort, "port", 10001, "port of the first server; 0 selects any free ports")
	flags.IntVar(&values.serverCount, "count", 1, "number of servers")
	flags.BoolVar(&values.hasSidecars, "sidecars", false,
		"listen as sidecars that reach their servers through memory, which takes far less CPU than separate sidecars")
	flags.StringVar(&options.Model, "model", simserver.DefaultModel, "model name")
	flags.IntVar(&options.SlotCount, "slots", simserver.DefaultSlotCount, "concurrent generations per server")
	flags.BoolVar(&options.RefuseWhenFull, "refuse-when-full", false, "answer 429 when no slot is free, instead of queueing")
	flags.StringVar(&values.logPath, "log", "", "append the JSON Lines attempt log to this file")
	flags.Float64Var(&options.TimeScale, "time-scale", 1, "divide all simulated durations by this factor")
	values.cost.registerFlags(command, simserver.ModelPlain)
	flags.Float64Var(&options.BatchSlowdown, "batch-slowdown", 0, "relative increase of the time per token when every slot is busy")
	flags.IntVar(&options.PrefixCacheTokenCount, "prefix-cache-tokens", 0,
		"capacity of each server's prefix cache (default: none on a plain server, otherwise 500000)")
	flags.IntVar(&options.ContextLength, "context-length", 0, "tokens of context, which /v1/models reports; 0 is unlimited")
	flags.StringVar(&options.Revision, "revision", "", "version of the weights, which /v1/models reports as their path")
	flags.IntVar(&options.MaxInputTokenCount, "max-input-tokens", 0, "answer 400 to longer inputs; 0 is unlimited")
	flags.IntVar(&options.KVTokenCount, "kv-tokens", 0, "tokens that fit in each server's memory; beyond them generations pause; 0 is unlimited")
	flags.StringVar(&values.engine, "engine", "plain", "imitate the quirks of an engine: plain, vllm, sglang or llamacpp")
	flags.StringVar((*string)(&values.quirks.Continuation), "continuation", "honor", "reaction to continue_final_message: honor, reject or ignore")
	flags.DurationVar(&values.quirks.ReleaseDelay, "release-delay", 0, "time for which a slot stays busy after a disconnect (default: up to one token)")
	flags.IntVar(&values.quirks.TokensPerChunk, "tokens-per-chunk", 1, "tokens in each chunk after the first")
	flags.IntVar(&options.TokensPerWrite, "tokens-per-write", 0,
		"tokens after the first whose chunks share one write, which divides the CPU time (default: --tokens-per-chunk)")
	flags.IntVar(&options.LateTokensPerWrite, "late-tokens-per-write", 0,
		"a larger --tokens-per-write for the tokens after a reply's first 256")
	flags.BoolVar(&values.quirks.TrailingSpaces, "trailing-spaces", false, "end each token with a space instead of starting the next with it")
	flags.BoolVar(&values.quirks.BuffersToolCalls, "buffer-tool-calls", false, "send nothing from the start of a tool call to its end")
	flags.IntVar(&values.joinSchedule.Count, "join-count", 0, "number of servers, the last ones, that start down and join later")
	flags.DurationVar(&values.joinSchedule.Delay, "join-delay", 4*time.Minute, "time until the first of them joins")
	flags.DurationVar(&values.joinSchedule.Interval, "join-interval", 10*time.Second, "time between joins")
	return command
}

func runSimServers(command *cobra.Command, values simServerFlags) (err error) {
	options := values.options
	if options.Cost, err = values.cost.buildCostModel(command, ""); err != nil {
		return err
	}
	if options.Quirks, err = simserver.GetEngineQuirks(strings.ToLower(values.engine)); err != nil {
		return err
	}
	options.Quirks.Continuation, options.Quirks.TokensPerChunk = values.quirks.Continuation, values.quirks.TokensPerChunk
	options.Quirks.TrailingSpaces, options.Quirks.BuffersToolCalls = values.quirks.TrailingSpaces, values.quirks.BuffersToolCalls
	options.Quirks.ReleaseDelay = cmp.Or(values.quirks.ReleaseDelay, options.Quirks.ReleaseDelay)
	options.TokensPerWrite = cmp.Or(options.TokensPerWrite, options.Quirks.TokensPerChunk)
	options.APIKey = os.Getenv("LENGTHWISE_SIM_API_KEY")
	if values.serverCount < 1 || options.SlotCount < 1 {
		return fmt.Errorf("--count=%d and --slots=%d, expected at least 1 each", values.serverCount, options.SlotCount)
	}
	reduceCollections()
	if values.logPath != "" {
		logFile, openError := os.OpenFile(values.logPath, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
		if openError != nil {
			return fmt.Errorf("open attempt log: %w", openError)
		}
		options.Log = simserver.NewAttemptLog(logFile)
		defer func() { err = errors.Join(err, options.Log.GetError(), logFile.Close()) }()
	}
	listeners := make([]net.Listener, values.serverCount)
	for index := range listeners {
		port := 0
		if values.firstPort != 0 {
			port = values.firstPort + index
		}
		if listeners[index], err = net.Listen("tcp", net.JoinHostPort(values.bindAddress, strconv.Itoa(port))); err != nil {
			return err
		}
	}
	if values.hasSidecars {
		return serveBehindSidecars(command, listeners, options, values.joinSchedule)
	}
	for _, listener := range listeners {
		fmt.Fprintf(command.OutOrStdout(), "http://%s\n", listener.Addr())
	}
	return simserver.ServeGroup(command.Context(), listeners, options, values.joinSchedule)
}

// serveBehindSidecars runs a real sidecar on each listener. The replicas get the same traffic as from separate ones.
func serveBehindSidecars(command *cobra.Command, listeners []net.Listener, options simserver.Options,
	schedule simserver.JoinSchedule,
) error {
	_, credentials, err := loadSidecarCredentials(listeners[0].Addr().String())
	if err != nil {
		return err
	}
	logger := slog.New(slog.NewJSONHandler(command.ErrOrStderr(), nil))
	group, ctx := errgroup.WithContext(command.Context())
	serverListeners := make([]net.Listener, len(listeners))
	for index, listener := range listeners {
		address, serverListener := listener.Addr().String(), simserver.NewMemoryListener(listener.Addr())
		serverListeners[index] = serverListener
		started := sidecar.New(sidecar.Options{
			EngineAddress: address, Dial: serverListener.DialServer, Credentials: credentials,
			ShutdownGrace: -1, Logger: logger.With("engine", address), // The server stops at the same time.
		})
		group.Go(func() error { return started.Serve(ctx, listener) })
		fmt.Fprintf(command.OutOrStdout(), "sidecar://%s\n", address)
	}
	group.Go(func() error { return simserver.ServeGroup(ctx, serverListeners, options, schedule) })
	return group.Wait()
}
