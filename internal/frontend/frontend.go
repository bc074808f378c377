// Package frontend runs the client API without a replica. A front end stores nothing and grants nothing: it takes its
// settings from the replicas, and reaches every request through package remote. The network is an option, so that it
// also runs inside a test process.
package frontend

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"lengthwise/internal/api"
	"lengthwise/internal/base/descriptor"
	"lengthwise/internal/base/overload"
	"lengthwise/internal/cluster/transport"
	"lengthwise/internal/config"
	"lengthwise/internal/frontend/protocol"
	"lengthwise/internal/router/remote"
	"lengthwise/internal/telemetry"
)

var errDraining = errors.New("the front end is shutting down")

// Options configures a front end. HostName, ListenAddress and URLs are required.
type Options struct {
	// HostName and ListenAddress identify the front end to proxies, also after a restart.
	HostName      string
	ListenAddress string
	// AdminAddress, if set, serves metrics and a liveness check.
	AdminAddress string
	// URLs are normalized base URLs of the client API of some replicas, or of a load balancer in front of them.
	URLs []string
	// ReplicaTLS verifies https URLs. Nil uses the system's authorities.
	ReplicaTLS  *tls.Config
	ListenerTLS config.ListenerTLS
	// ReloadSignals makes the front end read its secrets and its certificate again.
	ReloadSignals <-chan os.Signal
	// Gate is gateway.Options.Gate.
	Gate *overload.Gate
	// OnListen, if set, is called once the client API accepts connections.
	OnListen func(address net.Addr, limits config.Limits)
	// Logger must not block.
	Logger *slog.Logger

	// These default to the operating system's.
	Descriptors *descriptor.Budget
	Listen      func(address string) (net.Listener, error)
	Dial        transport.DialFunc
	Getenv      func(name string) string
}

func (options *Options) applyDefaults() {
	options.Logger = cmp.Or(options.Logger, slog.Default())
	options.Descriptors = cmp.Or(options.Descriptors, descriptor.NewBudget(0))
	if options.Listen == nil {
		options.Listen = func(address string) (net.Listener, error) { return net.Listen("tcp", address) }
	}
	if options.Getenv == nil {
		options.Getenv = os.Getenv
	}
	if options.OnListen == nil {
		options.OnListen = func(net.Addr, config.Limits) {}
	}
}

// frontend holds the components of a running front end.
type frontend struct {
	options     Options
	credentials atomic.Pointer[credentials]
	registry    *prometheus.Registry
	recorder    *telemetry.Recorder
	links       *transport.Transport
	remotes     *remote.Client
	reporter    *reporter
	// settings and clientAPI are nil until a replica has answered.
	settings  atomic.Pointer[settings]
	clientAPI atomic.Pointer[api.Server]
	// fixedSettings is set with the first settings.
	fixedSettings protocol.FixedSettings
	readerCount   atomic.Int64
	isDraining    atomic.Bool
}

// Run serves until ctx ends, lets the open calls finish and returns nil, or returns an unrecoverable error. It listens
// for clients only once a replica has sent the settings, and waits for that without a limit.
func Run(ctx context.Context, options Options) error {
	options.applyDefaults()
	frontend := &frontend{options: options, registry: prometheus.NewRegistry()}
	if err := frontend.openComponents(); err != nil {
		return err
	}
	defer frontend.closeComponents()
	stopAdminAPI, err := frontend.startAdminAPI()
	if err != nil {
		return err
	}
	defer stopAdminAPI()
	if err := frontend.reporter.waitForSettings(ctx); err != nil || ctx.Err() != nil {
		return err
	}
	return frontend.serveClients(ctx)
}

func (frontend *frontend) openComponents() error {
	options := &frontend.options
	loaded, err := loadCredentials(options)
	if err != nil {
		return err
	}
	frontend.credentials.Store(loaded)
	// Replicas take a second link with one name for a replacement of the first.
	name := fmt.Sprintf("%.200s-%06x", options.HostName, rand.Uint32N(1<<24))
	frontend.links, err = transport.New(transport.Options{
		Name: name, Network: transport.FrontendNetwork, Secret: loaded.Primary, SecondarySecret: loaded.Secondary,
		Dial: options.Dial, Logger: options.Logger,
	})
	if err != nil {
		return err
	}
	frontend.recorder = telemetry.NewRecorder(telemetry.Options{
		ReplicaName: name, Registerer: frontend.registry, Logger: options.Logger,
	})
	frontend.remotes = remote.NewClient(remote.ClientOptions{
		Transport: frontend.links, AddReaders: func(delta int) { frontend.readerCount.Add(int64(delta)) },
	})
	frontend.reporter = &reporter{
		links: frontend.links, logger: options.Logger,
		discoverReplicas: frontend.discoverReplicas, buildReport: frontend.buildReport, apply: frontend.applySettings,
	}
	frontend.links.Start()
	return nil
}

func (frontend *frontend) closeComponents() {
	frontend.links.Close()
	_ = frontend.recorder.Close() // It fails only with tracing, which the leaders do.
}

func (frontend *frontend) serveClients(ctx context.Context) error {
	options := &frontend.options
	// The workers also serve during the drain.
	workerContext, stopWorkers := context.WithCancel(context.Background())
	var workers sync.WaitGroup
	defer workers.Wait()
	defer stopWorkers()
	backend := newBackend(frontend)
	backend.watcher.Poll(ctx)
	workers.Go(func() { backend.watcher.Run(workerContext) })
	server := frontend.newClientAPI(backend)
	defer server.Close()
	listener, err := options.Listen(options.ListenAddress)
	if err != nil {
		return fmt.Errorf("--listen: %w", err)
	}
	serveErrors, settingsErrors := make(chan error, 1), make(chan error, 1)
	go func() { serveErrors <- server.Serve(listener) }()
	workers.Go(func() { settingsErrors <- frontend.reporter.run(workerContext) })
	workers.Go(func() { frontend.reportStreamLoad(workerContext) })
	options.Logger.Info("front end started", "listen", listener.Addr().String(), "name", frontend.links.GetName())
	options.OnListen(listener.Addr(), frontend.fixedSettings.Limits)
	for {
		select {
		case <-ctx.Done():
			frontend.drain(server)
			return nil
		case <-options.ReloadSignals:
			frontend.reloadCredentials()
		case err := <-settingsErrors:
			return err
		case err := <-serveErrors:
			return fmt.Errorf("serve HTTP: %w", err)
		}
	}
}

// drain fails readiness, and returns once the calls have ended or shutdown_grace is nearly over.
func (frontend *frontend) drain(server *api.Server) {
	grace := frontend.settings.Load().ShutdownGrace
	frontend.options.Logger.Info("shutting down", "shutdown_grace", grace.String())
	frontend.isDraining.Store(true)
	server.Drain(time.Now(), grace)
	frontend.options.Logger.Info("front end drained", "aborted_stream_count", server.GetStatus().StreamCount)
}
