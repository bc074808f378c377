package main

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"os/signal"

	"github.com/spf13/cobra"

	"lengthwise/internal/base/asynclog"
	"lengthwise/internal/config"
	"lengthwise/internal/proxy"
)

func init() { rootCommand.AddCommand(newProxyCommand()) }

type proxyFlags struct {
	options                    proxy.Options
	listenAddress              string
	discovers                  bool
	maxBodyMiB, maxBufferedMiB uint16
	replicaTLS                 config.UpstreamTLS
	listenerTLS                config.ListenerTLS
	logLevel                   slog.Level
}

func newProxyCommand() *cobra.Command {
	var values proxyFlags
	command := &cobra.Command{
		Use:   "proxy --listen HOST:PORT --url URL,...",
		Short: "Run beside an application, so that its unmodified SDK survives the loss of replicas",
		Long: "Serve the client API beside an application, from the given replicas and those that they announce.\n" +
			"The proxy gives each call an idempotency key, and continues a broken call or stream on another replica.\n" +
			"It stores nothing and has no secret: clients send their own API keys.",
		Example: "  lengthwise proxy --listen 127.0.0.1:8080 --url https://gw1:8081,https://gw2:8081",
		Args:    cobra.NoArgs,
		RunE:    func(command *cobra.Command, _ []string) error { return runProxy(command, values) },
	}
	flags, options := command.Flags(), &values.options
	flags.SortFlags = false
	flags.StringVar(&values.listenAddress, "listen", "", "`address` at which the application reaches the proxy")
	flags.StringSliceVar(&options.URLs, "url", nil, "base `URLs` of replicas, separated by commas")
	flags.BoolVar(&values.discovers, "discover", true, "also use the replicas that the cluster announces")
	flags.DurationVar(&options.FailureTimeout, "failure-timeout", proxy.DefaultFailureTimeout,
		"silence after which a replica's calls move to other replicas")
	flags.DurationVar(&options.RetryTimeout, "retry-timeout", proxy.DefaultRetryTimeout,
		"longest time for which a call is retried while no replica serves it")
	flags.DurationVar(&options.ShutdownGrace, "shutdown-grace", proxy.DefaultShutdownGrace,
		"longest time for which replies may finish after SIGTERM")
	flags.IntVar(&options.MaxConnections, "max-connections", proxy.DefaultMaxConnections,
		"most client connections; further ones wait")
	flags.Uint16Var(&values.maxBodyMiB, "max-body-mib", proxy.DefaultMaxBodyBytes>>20, "largest request body, in `MiB`")
	flags.Uint16Var(&values.maxBufferedMiB, "max-buffered-mib", proxy.DefaultMaxBufferedBytes>>20,
		"most memory for bodies, in `MiB`")
	addTLSFlags(command, &values.replicaTLS, &values.listenerTLS)
	flags.TextVar(&values.logLevel, "log-level", slog.LevelInfo,
		"least severe `level` to log: debug, info, warn or error")
	cobra.CheckErr(command.MarkFlagRequired("listen"))
	cobra.CheckErr(command.MarkFlagRequired("url"))
	return command
}

func runProxy(command *cobra.Command, values proxyFlags) error {
	options, err := values.buildOptions()
	if err != nil {
		return err
	}
	listener, scheme, err := values.openListener()
	if err != nil {
		return err
	}
	defer listener.Close()
	handler := slog.NewJSONHandler(command.ErrOrStderr(), &slog.HandlerOptions{Level: values.logLevel})
	logger, stopLogger := asynclog.Start(slog.New(handler))
	defer stopLogger()
	options.Logger, options.RequiresAPIKeys = logger, !config.IsLoopbackAddress(listener.Addr().String())
	server, err := proxy.New(options)
	if err != nil {
		return err
	}
	context.AfterFunc(command.Context(), func() { signal.Reset(os.Interrupt) }) // A second Ctrl-C skips the drain.
	fmt.Fprintf(command.OutOrStdout(), "%s://%s\n", scheme, listener.Addr())
	return server.Serve(command.Context(), listener)
}

func (values *proxyFlags) buildOptions() (options proxy.Options, err error) {
	options = values.options
	switch {
	case options.FailureTimeout < proxy.MinFailureTimeout:
		return options, fmt.Errorf("--failure-timeout=%s, expected at least %s",
			options.FailureTimeout, proxy.MinFailureTimeout)
	case options.RetryTimeout <= 0:
		return options, fmt.Errorf("--retry-timeout=%s, expected a positive duration", options.RetryTimeout)
	case options.MaxConnections < 1:
		return options, fmt.Errorf("--max-connections=%d, expected at least 1", options.MaxConnections)
	case values.maxBodyMiB == 0 || values.maxBufferedMiB == 0:
		return options, errors.New("--max-body-mib or --max-buffered-mib is 0, expected at least 1")
	}
	options.ShutdownGrace = cmp.Or(options.ShutdownGrace, -1)
	options.DisablesDiscovery = !values.discovers
	options.MaxBodyBytes, options.MaxBufferedBytes = int64(values.maxBodyMiB)<<20, int64(values.maxBufferedMiB)<<20
	if options.ReplicaTLS, err = values.replicaTLS.LoadConfig(); err != nil {
		return options, fmt.Errorf("--ca-file: %w", err)
	}
	return options, nil
}

func (values *proxyFlags) openListener() (listener net.Listener, scheme string, err error) {
	tlsConfig, err := values.listenerTLS.LoadConfig()
	if err != nil {
		return nil, "", fmt.Errorf("--tls-cert-file: %w", err)
	}
	address, err := parseListenAddress(values.listenAddress)
	if err != nil {
		return nil, "", err
	}
	if tlsConfig == nil {
		if err := config.CheckPlaintext(os.Getenv, "--tls-cert-file and --tls-key-file", address); err != nil {
			return nil, "", err
		}
	}
	if listener, err = net.Listen("tcp", address); err != nil {
		return nil, "", fmt.Errorf("--listen: %w", err)
	}
	if tlsConfig != nil {
		return tls.NewListener(listener, tlsConfig), "https", nil
	}
	return listener, "http", nil
}
