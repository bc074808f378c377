package main

import (
	"context"
	"log/slog"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"lengthwise/internal/base/overload"
	"lengthwise/internal/base/runtimetuning"
	"lengthwise/internal/config"
	"lengthwise/internal/gateway"
)

func init() { rootCommand.AddCommand(newServeCommand()) }

func newServeCommand() *cobra.Command {
	var (
		options    gateway.Options
		configPath string
		logLevel   slog.Level
	)
	command := &cobra.Command{
		Use:   "serve --config FILE --node NAME --data-dir DIR",
		Short: "Run one gateway replica",
		Long: "Run one gateway replica. Start every replica on an empty data directory, and then run\n" +
			"`lengthwise init`. If all peer addresses are on loopback, the replicas found the cluster alone.\n" +
			"The same command line restarts a replica, also after its directory was lost or restored from an old copy.\n" +
			"SIGHUP reloads the configuration file, the files with secrets and the certificate.",
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) (err error) {
			reloadSignals := make(chan os.Signal, 1)
			signal.Notify(reloadSignals, syscall.SIGHUP)
			options.ReloadSignals, options.ReloadConfig = reloadSignals, func() (*config.Config, error) { return config.Load(configPath) }
			if options.Config, err = options.ReloadConfig(); err != nil {
				return err
			}
			handler := slog.NewJSONHandler(command.ErrOrStderr(), &slog.HandlerOptions{Level: logLevel})
			options.Logger = slog.New(handler).With("replica", options.Name)
			context.AfterFunc(command.Context(), func() { signal.Reset(os.Interrupt) }) // A second Ctrl-C skips the drain.
			gate, stopGate := startGate()
			defer stopGate()
			options.Gate = gate
			go runtimetuning.Run(command.Context(), gate.IsShortOfCPU)
			go runtimetuning.LimitMemory(command.Context(), options.Config.Limits.ComputeMemoryBound())
			return gateway.Run(command.Context(), options)
		},
	}
	flags := command.Flags()
	flags.StringVar(&configPath, "config", "", "configuration `file`, the same on every replica")
	flags.StringVar(&options.Name, "node", "", "`name` of this replica in the configuration")
	flags.StringVar(&options.DataDirectory, "data-dir", "", "`directory` for this replica's log and results")
	flags.StringVar(&options.RuntimeDirectory, "runtime-dir", "",
		"`directory` in memory for the sync marker (default $RUNTIME_DIRECTORY, /dev/shm, or on macOS $TMPDIR)")
	flags.StringVar(&options.BindIP, "bind", "", "listen on this `IP` address with the configured ports")
	flags.TextVar(&logLevel, "log-level", slog.LevelInfo, "least severe `level` to log: debug, info, warn or error")
	flags.BoolVar(&options.Replication.AssumeIntactLog, "assume-intact-log", false,
		"recovery step: vouch for the log, as 'lengthwise replica release' does; unsafe on a restored directory")
	flags.StringSliceVar(&options.Replication.ForceMembers, "force-members", nil,
		"recovery step after the permanent loss of a majority: `names` of the surviving replicas, which become the only members")
	for _, name := range []string{"config", "node", "data-dir"} {
		cobra.CheckErr(command.MarkFlagRequired(name))
	}
	return command
}

// startGate returns a gate that runs until stop, because it also serves during the drain.
func startGate() (gate *overload.Gate, stop func()) {
	ctx, stop := context.WithCancel(context.Background())
	gate = overload.NewGate(overload.SampleSchedulingDelay, runtimetuning.ReadCPUTime)
	go gate.Run(ctx)
	return gate, stop
}
