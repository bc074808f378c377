package sidecar

import (
	"context"
	"fmt"
	"net"
	"syscall"
	"time"

	"lengthwise/internal/engine/httpstream"
	"lengthwise/internal/runner"
)

// KeepAliveInterval is the idle time after which TCP tests whether the other end's host still has the connection.
// With Go's default of 15 s, 8,000 idle sidecars would cost each replica 1,000 packets per second.
const KeepAliveInterval = 2 * time.Minute

// DialFunc opens a connection, like net.Dialer.DialContext.
type DialFunc = func(ctx context.Context, network, address string) (net.Conn, error)

// Dialer opens a replica's connections to servers of both kinds.
type Dialer struct {
	// Dial defaults to the operating system's.
	Dial           DialFunc
	GetCredentials func() Credentials
	// GetFoundingClusterID and Connections may be nil.
	GetFoundingClusterID func() string
	Connections          *ConnectionList
}

// DialRunner returns a connection to the runner of the sidecar at address.
func (dialer Dialer) DialRunner(ctx context.Context, address string) (net.Conn, error) {
	return dialer.dialSidecar(ctx, address, purposeRunner)
}

// DialServer is an engine.Options.Dial. For a sidecar it returns a tunnel to the engine.
func (dialer Dialer) DialServer(ctx context.Context, network, address string) (net.Conn, error) {
	switch {
	case network == httpstream.SidecarScheme:
		return dialer.dialSidecar(ctx, address, purposeTunnel)
	case dialer.Dial == nil:
		return httpstream.DialServer(ctx, network, address)
	default:
		return dialer.Dial(ctx, network, address)
	}
}

func (dialer Dialer) dialSidecar(ctx context.Context, address string, requested purpose) (net.Conn, error) {
	dial := dialer.Dial
	if dial == nil {
		dial = (&net.Dialer{KeepAlive: KeepAliveInterval}).DialContext
	}
	socket, err := dial(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	credentials := dialer.GetCredentials()
	exchange := func(connection net.Conn) error {
		if _, err := connection.Write(dialer.encodePurpose(requested, credentials.usesTLS())); err != nil {
			return err
		}
		answer, err := readByte(connection)
		switch {
		case err != nil || status(answer) == statusAccepted:
			return err
		case status(answer) == statusEngineDown: // The replica then treats the server as one that is down.
			return fmt.Errorf("the sidecar cannot connect to its engine: %w", syscall.ECONNREFUSED)
		case status(answer) == statusDraining:
			return fmt.Errorf("the sidecar is shutting down: %w", syscall.ECONNREFUSED)
		default:
			return fmt.Errorf("%w: status=%d for purpose=%d", runner.ErrRejected, answer, requested)
		}
	}
	connection, err := credentials.runHandshake(ctx, socket, false, exchange)
	dialer.trackConnection(connection)
	return connection, err
}

// encodePurpose adds finalizedFlag and the foundingClusterID to requested if usesTLS.
func (dialer Dialer) encodePurpose(requested purpose, usesTLS bool) []byte {
	if !usesTLS {
		return []byte{byte(requested)}
	}
	var id foundingClusterID
	if dialer.GetFoundingClusterID != nil {
		copy(id[:], dialer.GetFoundingClusterID())
	}
	return append([]byte{byte(requested | finalizedFlag)}, id[:]...)
}
