package main

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"math"
	"net"
	"net/http"
	"net/url"
	"os"
	"os/signal"
	"runtime"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"lengthwise/internal/base/asynclog"
	"lengthwise/internal/base/runtimetuning"
	"lengthwise/internal/config"
	"lengthwise/internal/sidecar"
)

func init() { rootCommand.AddCommand(newSidecarCommand()) }

const (
	sidecarAdminTimeout = 10 * time.Second
	// sidecarsPerProcessor is the number of sidecars whose streams need well under one core.
	sidecarsPerProcessor = 16
	// sidecarMemoryBytes is the size past which the heap stays within a quarter above the live data, instead of doubling.
	sidecarMemoryBytes = 256 << 20
)

type sidecarFlags struct {
	engineURL, listenAddress, adminAddress string
	count                                  int
	shutdownGrace                          time.Duration
	logLevel                               slog.Level
	registration                           registrationFlags
}

func newSidecarCommand() *cobra.Command {
	var values sidecarFlags
	command := &cobra.Command{
		Use:   "sidecar --engine URL --listen HOST:PORT",
		Short: "Run beside one generation server, so that its generations outlive any replica",
		Long: "Run beside one generation server and hold its connections, so that generations outlive any replica.\n" +
			"A pool lists the server as sidecar://HOST:PORT, or takes it from --register.\n" +
			"The pool's options come from the replicas.\n" +
			"Off loopback, the sidecar and the replicas need the same " + config.SidecarSecretVariable + ".",
		Example: "  lengthwise sidecar --engine http://127.0.0.1:8000 --listen 127.0.0.1:7100",
		Args:    cobra.NoArgs,
		RunE:    func(command *cobra.Command, _ []string) error { return runSidecars(command, values) },
	}
	flags := command.Flags()
	flags.SortFlags = false
	flags.StringVar(&values.engineURL, "engine", "", "base `URL` of the generation server, as http://HOST:PORT")
	flags.StringVar(&values.listenAddress, "listen", "", "`address` at which the replicas reach the sidecar")
	flags.IntVar(&values.count, "count", 1, "number of independent sidecars, on consecutive ports of both addresses")
	flags.StringVar(
		&values.adminAddress,
		"admin",
		"",
		"serve /metrics, /healthz and /drained, without authentication, at this `address`",
	)
	flags.DurationVar(&values.shutdownGrace, "shutdown-grace", sidecar.DefaultShutdownGrace,
		"longest time for which replies may finish after SIGTERM")
	flags.TextVar(&values.logLevel, "log-level", slog.LevelInfo, "least severe `level` to log: debug, info, warn or error")
	values.registration.addFlags(command)
	cobra.CheckErr(command.MarkFlagRequired("engine"))
	cobra.CheckErr(command.MarkFlagRequired("listen"))
	return command
}

func runSidecars(command *cobra.Command, values sidecarFlags) error {
	engineAddresses, listenAddresses, err := values.listAddresses()
	if err != nil {
		return err
	}
	secrets, credentials, err := loadSidecarCredentials(listenAddresses[0])
	if err != nil {
		return err
	}
	registrar, err := values.registration.buildRegistrar(listenAddresses, secrets.Primary)
	if err != nil {
		return err
	}
	if os.Getenv("GOMAXPROCS") == "" { // Idle processors spin after each token, and a GPU host has many.
		runtime.GOMAXPROCS(min(runtime.GOMAXPROCS(0), 1+values.count/sidecarsPerProcessor))
	}
	limitContext, stopLimit := context.WithCancel(context.Background()) // The limit also holds during the drain.
	defer stopLimit()
	go runtimetuning.LimitMemory(limitContext, sidecarMemoryBytes)
	handler := slog.NewJSONHandler(command.ErrOrStderr(), &slog.HandlerOptions{Level: values.logLevel})
	logger, stopLogger := asynclog.Start(slog.New(handler))
	defer stopLogger()
	context.AfterFunc(command.Context(), func() { signal.Reset(os.Interrupt) }) // A second Ctrl-C skips the drain.

	group, ctx := errgroup.WithContext(command.Context())
	sidecars := make([]*sidecar.Sidecar, values.count)
	for index, address := range listenAddresses {
		listener, err := (&net.ListenConfig{KeepAlive: sidecar.KeepAliveInterval}).Listen(ctx, "tcp", address)
		if err != nil {
			return fmt.Errorf("--listen: %w", err)
		}
		sidecars[index] = sidecar.New(sidecar.Options{
			EngineAddress: engineAddresses[index], Credentials: credentials,
			ShutdownGrace: cmp.Or(values.shutdownGrace, -1), Logger: logger.With("engine", engineAddresses[index]),
		})
		group.Go(func() error { return sidecars[index].Serve(ctx, listener) })
		fmt.Fprintf(command.OutOrStdout(), "sidecar://%s\n", listener.Addr())
	}
	if values.adminAddress != "" {
		listener, err := net.Listen("tcp", values.adminAddress)
		if err != nil {
			return fmt.Errorf("--admin: %w", err)
		}
		server := &http.Server{
			Handler: sidecar.NewAdminHandler(sidecars), ReadTimeout: sidecarAdminTimeout, WriteTimeout: sidecarAdminTimeout,
		}
		defer stopAdminServer(server)
		go func() { _ = server.Serve(listener) }() // It fails only once it is closed.
	}
	registrar.Logger = logger
	registered, release := context.WithCancel(context.Background()) // The leases also hold during the drain.
	var renewals sync.WaitGroup
	defer renewals.Wait()
	defer release()
	renewals.Go(func() { registrar.Run(registered) })
	return group.Wait()
}

// stopAdminServer lets the calls of /drained answer.
func stopAdminServer(server *http.Server) {
	ctx, cancel := context.WithTimeout(context.Background(), time.Second)
	defer cancel()
	_ = server.Shutdown(ctx) // The process exits in any case.
}

func loadSidecarCredentials(listenAddress string) (config.SecretPair, sidecar.Credentials, error) {
	secrets, err := config.LoadSidecarSecrets(os.Getenv)
	if err == nil {
		err = secrets.CheckSidecarListener(listenAddress)
	}
	if err != nil {
		return secrets, sidecar.Credentials{}, err
	}
	credentials, err := sidecar.DeriveCredentials(secrets)
	return secrets, credentials, err
}

func (values *sidecarFlags) listAddresses() (engineAddresses, listenAddresses []string, err error) {
	if values.count < 1 {
		return nil, nil, fmt.Errorf("--count=%d, expected at least 1", values.count)
	}
	engineURL, err := config.NormalizeServerURL(values.engineURL)
	if err != nil {
		return nil, nil, fmt.Errorf("--engine: %w", err)
	}
	parsed, err := url.Parse(engineURL)
	if err != nil || parsed.Scheme != "http" || parsed.Path != "" {
		return nil, nil, fmt.Errorf("--engine=%s, expected http://HOST:PORT without TLS and without a path", values.engineURL)
	}
	engineAddress := net.JoinHostPort(parsed.Hostname(), cmp.Or(parsed.Port(), "80"))
	if engineAddresses, err = listConsecutiveAddresses(engineAddress, values.count); err != nil {
		return nil, nil, fmt.Errorf("--engine: %w", err)
	}
	if listenAddresses, err = listConsecutiveAddresses(trimSidecarURL(values.listenAddress), values.count); err != nil {
		return nil, nil, fmt.Errorf("--listen: %w", err)
	}
	return engineAddresses, listenAddresses, nil
}

// trimSidecarURL returns the address of a flag that was written as a sidecar's URL.
func trimSidecarURL(text string) string {
	return strings.TrimRight(strings.TrimPrefix(strings.TrimSpace(text), "sidecar://"), "/")
}

func listConsecutiveAddresses(first string, count int) ([]string, error) {
	first, err := config.NormalizeAddress(first)
	if err != nil {
		return nil, err
	}
	host, portText, _ := net.SplitHostPort(first)
	port, _ := strconv.Atoi(portText)
	if count > math.MaxUint16-port+1 {
		return nil, fmt.Errorf("--count=%d ports from %d exceed %d", count, port, math.MaxUint16)
	}
	addresses := make([]string, count)
	for index := range addresses {
		addresses[index] = net.JoinHostPort(host, strconv.Itoa(port+index))
	}
	return addresses, nil
}
