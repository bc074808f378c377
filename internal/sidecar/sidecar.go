// Package sidecar runs a runner beside one generation server, so that a generation outlives any replica. It stores
// nothing and has no configuration: each replica sends the pool's options with its attempts. The package also
// holds the replicas' side of the handshake.
package sidecar

import (
	"cmp"
	"context"
	"errors"
	"io"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"lengthwise/internal/base/secrettls"
	"lengthwise/internal/base/timing"
	"lengthwise/internal/runner"
)

const (
	// DefaultShutdownGrace covers a long reply that cannot be continued. A drain ends as soon as no attempt is left.
	DefaultShutdownGrace = 10 * time.Minute
	engineDialTimeout    = time.Second
	acceptRetryDelay     = 100 * time.Millisecond
	drainPollInterval    = 10 * time.Millisecond
	rejectionLogInterval = 10 * time.Second
)

// Options configures a Sidecar. EngineAddress is required.
type Options struct {
	// EngineAddress is the host:port at which the engine serves plain HTTP.
	EngineAddress string
	Credentials   Credentials
	// ShutdownGrace bounds the drain. The default is DefaultShutdownGrace, and a negative value skips the drain.
	ShutdownGrace time.Duration
	// Dial defaults to the operating system's.
	Dial   DialFunc
	Logger *slog.Logger
}

// Status is a snapshot of a Sidecar's state and counters.
type Status struct {
	runner.Status
	IsDraining                 bool
	StallCount, RejectionCount uint64
}

// Sidecar serves the replicas for one engine.
type Sidecar struct {
	options Options
	runner  *runner.Runner
	pools   poolSet

	handshakes     secrettls.HandshakeLimiter
	rejectionCount atomic.Uint64
	rejectionLog   rate.Sometimes
	isDraining     atomic.Bool
	isDrained      atomic.Bool
}

// New returns a Sidecar. The caller must call Serve, once.
func New(options Options) *Sidecar {
	options.Logger = cmp.Or(options.Logger, slog.Default())
	options.ShutdownGrace = cmp.Or(options.ShutdownGrace, DefaultShutdownGrace)
	if options.Dial == nil {
		options.Dial = (&net.Dialer{KeepAlive: -1}).DialContext
	}
	sidecar := &Sidecar{
		options:      options,
		rejectionLog: rate.Sometimes{Interval: rejectionLogInterval},
	}
	sidecar.runner = runner.New(runner.Options{IsSidecar: true, OpenPool: sidecar.openPool})
	return sidecar
}

// Serve accepts the replicas' connections until ctx ends. It then drains, closes listener and returns nil.
// If listener is closed earlier, it stops every attempt at once and returns that error.
func (sidecar *Sidecar) Serve(ctx context.Context, listener net.Listener) error {
	serving, stopServing := context.WithCancel(context.Background())
	running, stopRunning := context.WithCancel(serving)
	defer stopRunning()
	var goroutines sync.WaitGroup
	acceptError := make(chan error, 1)
	goroutines.Go(func() {
		acceptError <- sidecar.acceptConnections(serving, listener, func(socket net.Conn) {
			endHandshake := sidecar.handshakes.AddSocket(socket)
			goroutines.Go(func() { sidecar.serveSocket(running, serving, socket, endHandshake) })
		})
	})
	var err error
	select {
	case <-ctx.Done():
		sidecar.drain(stopRunning) // The listener stays open, because a new leader may have to attach.
	case err = <-acceptError:
	}
	stopServing()
	_ = listener.Close()
	sidecar.runner.Close()
	goroutines.Wait()
	sidecar.pools.close()
	return err
}

func (sidecar *Sidecar) drain(closeTunnels func()) {
	ctx, cancel := context.WithTimeout(context.Background(), sidecar.options.ShutdownGrace)
	defer cancel()
	sidecar.isDraining.Store(true)
	defer sidecar.isDrained.Store(true)
	sidecar.runner.GiveNotice(ctx)
	closeTunnels()
	sidecar.runner.BeginDrain()
	for sidecar.runner.GetStatus().AttemptCount > 0 && timing.Sleep(ctx, drainPollInterval) {
	}
	if runningCount := sidecar.runner.GetStatus().RunningCount; runningCount > 0 {
		sidecar.options.Logger.Warn("the shutdown grace period has ended", "stopped_attempt_count", runningCount)
	}
}

// acceptConnections passes each socket to serve.
func (sidecar *Sidecar) acceptConnections(ctx context.Context, listener net.Listener, serve func(net.Conn)) error {
	for ctx.Err() == nil {
		socket, err := listener.Accept()
		if err == nil {
			serve(socket)
			continue
		}
		if errors.Is(err, net.ErrClosed) {
			return err
		}
		sidecar.options.Logger.Warn("cannot accept a connection", "error", err)
		timing.Sleep(ctx, acceptRetryDelay)
	}
	return nil
}

// serveSocket ends a tunnel with running, so that health checks fail during the drain, and anything else with serving.
func (sidecar *Sidecar) serveSocket(running, serving context.Context, socket net.Conn, endHandshake func()) {
	var engineSocket net.Conn
	answer, credentials := statusAccepted, sidecar.options.Credentials
	connection, err := credentials.runHandshake(serving, socket, true, func(connection net.Conn) error {
		requested, err := readByte(connection)
		if err == nil && credentials.usesTLS() {
			_, err = io.ReadFull(connection, new(foundingClusterID)[:])
		}
		if err != nil {
			return err
		}
		switch purpose(requested &^ finalizedFlag) {
		case purposeRunner:
		case purposeTunnel:
			engineSocket, answer = sidecar.openTunnel(running)
		default:
			answer = statusUnknownPurpose
		}
		_, err = connection.Write([]byte{byte(answer)})
		return err
	})
	endHandshake()
	defer socket.Close()
	if engineSocket != nil {
		defer engineSocket.Close()
	}
	switch {
	case errors.Is(err, runner.ErrRejected):
		sidecar.rejectionCount.Add(1)
		sidecar.rejectionLog.Do(func() {
			sidecar.options.Logger.Error("rejected a connection", "address", socket.RemoteAddr().String(), "error", err)
		})
	case err != nil || answer != statusAccepted:
	case engineSocket != nil:
		relayTunnel(running, socket, connection, engineSocket)
	default:
		err := sidecar.runner.Serve(connection)
		sidecar.options.Logger.Debug("a replica disconnected", "address", socket.RemoteAddr().String(), "error", err)
	}
}

func (sidecar *Sidecar) dialEngine(ctx context.Context, _, _ string) (net.Conn, error) {
	return sidecar.options.Dial(ctx, "tcp", sidecar.options.EngineAddress)
}

func (sidecar *Sidecar) openTunnel(running context.Context) (net.Conn, status) {
	if running.Err() != nil {
		return nil, statusDraining
	}
	ctx, cancel := context.WithTimeout(running, engineDialTimeout)
	defer cancel()
	engineSocket, err := sidecar.dialEngine(ctx, "", "")
	if err != nil {
		return nil, statusEngineDown
	}
	return engineSocket, statusAccepted
}

// relayTunnel copies in both directions until one end closes or ctx ends. connection is socket, or TLS over it.
func relayTunnel(ctx context.Context, socket, connection, engineSocket net.Conn) {
	const bufferBytes = 4096
	closeSockets := func() { _, _ = socket.Close(), engineSocket.Close() }
	defer context.AfterFunc(ctx, closeSockets)()
	copyBytes := func(destination io.Writer, source io.Reader) {
		// The wrappers hide the sockets' own copy methods, which take two more descriptors each for splice.
		_, _ = io.CopyBuffer(struct{ io.Writer }{destination}, struct{ io.Reader }{source}, make([]byte, bufferBytes))
		closeSockets()
	}
	var requests sync.WaitGroup
	requests.Go(func() { copyBytes(engineSocket, connection) })
	copyBytes(connection, engineSocket)
	requests.Wait()
}

// GetStatus returns a snapshot of the sidecar's state.
func (sidecar *Sidecar) GetStatus() Status {
	return Status{
		Status: sidecar.runner.GetStatus(), IsDraining: sidecar.isDraining.Load(),
		StallCount: sidecar.pools.countStalls(), RejectionCount: sidecar.rejectionCount.Load(),
	}
}
