package main

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"lengthwise/internal/base/asynclog"
	"lengthwise/internal/base/runtimetuning"
	"lengthwise/internal/config"
	"lengthwise/internal/frontend"
)

func init() { rootCommand.AddCommand(newFrontendCommand()) }

type frontendFlags struct {
	options    frontend.Options
	replicaTLS config.UpstreamTLS
	logLevel   slog.Level
}

func newFrontendCommand() *cobra.Command {
	var values frontendFlags
	command := &cobra.Command{
		Use:   "frontend --listen HOST:PORT --url URL,...",
		Short: "Run a stateless front end, whose clients survive the loss of any replica",
		Long: "Serve the client API for the cluster of the given replicas, without storing anything.\n" +
			"Models, aliases, API keys and limits come from the replicas, whose peer addresses must be reachable.\n" +
			"Off loopback, the front end and the replicas need the same " + config.FrontendSecretVariable + ".\n" +
			"SIGTERM lets the open calls finish. SIGHUP reloads the files with secrets and the certificate.",
		Example: "  lengthwise frontend --listen 127.0.0.1:8080 --url http://127.0.0.1:8081,http://127.0.0.1:8082",
		Args:    cobra.NoArgs,
		RunE:    func(command *cobra.Command, _ []string) error { return runFrontend(command, values) },
	}
	flags, options := command.Flags(), &values.options
	flags.SortFlags = false
	flags.StringVar(&options.ListenAddress, "listen", "", "`address` at which clients reach the front end")
	flags.StringSliceVar(&options.URLs, "url", nil, "base `URLs` of the client API of some replicas, separated by commas")
	flags.StringVar(&options.AdminAddress, "admin", "",
		"serve /metrics and /healthz, without authentication, at this `address`")
	addTLSFlags(command, &values.replicaTLS, &options.ListenerTLS)
	flags.TextVar(&values.logLevel, "log-level", slog.LevelInfo, "least severe `level` to log: debug, info, warn or error")
	cobra.CheckErr(command.MarkFlagRequired("listen"))
	cobra.CheckErr(command.MarkFlagRequired("url"))
	return command
}

func runFrontend(command *cobra.Command, values frontendFlags) error {
	options, err := values.buildOptions()
	if err != nil {
		return err
	}
	reloadSignals := make(chan os.Signal, 1)
	signal.Notify(reloadSignals, syscall.SIGHUP)
	handler := slog.NewJSONHandler(command.ErrOrStderr(), &slog.HandlerOptions{Level: values.logLevel})
	logger, stopLogger := asynclog.Start(slog.New(handler))
	defer stopLogger()
	context.AfterFunc(command.Context(), func() { signal.Reset(os.Interrupt) }) // A second Ctrl-C skips the drain.
	gate, stopGate := startGate()
	defer stopGate()
	go runtimetuning.Run(command.Context(), gate.IsShortOfCPU)
	options.Gate, options.Logger, options.ReloadSignals = gate, logger, reloadSignals
	options.OnListen = func(address net.Addr, limits config.Limits) {
		go runtimetuning.LimitMemory(command.Context(), limits.ComputeMemoryBound())
		scheme := "http"
		if options.ListenerTLS.CertFile != "" {
			scheme = "https"
		}
		fmt.Fprintf(command.OutOrStdout(), "%s://%s\n", scheme, address)
	}
	return frontend.Run(command.Context(), options)
}

func (values *frontendFlags) buildOptions() (options frontend.Options, err error) {
	options = values.options
	if options.ListenAddress, err = parseListenAddress(options.ListenAddress); err != nil {
		return options, err
	}
	if options.URLs, err = config.NormalizeReplicaURLs(options.URLs); err != nil {
		return options, err
	}
	if options.ReplicaTLS, err = values.replicaTLS.LoadConfig(); err != nil {
		return options, fmt.Errorf("--ca-file: %w", err)
	}
	options.HostName, err = os.Hostname()
	return options, err
}
