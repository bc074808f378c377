package sidecar

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"time"

	"lengthwise/internal/base/secrettls"
	"lengthwise/internal/config"
	"lengthwise/internal/runner"
)

// A connection begins with a plaintext preamble from each end: the magic, the oldest and the newest protocol version
// that the end supports, and a TLS flag. After the TLS handshake the replica sends a purpose, and the sidecar a status.
const (
	protocolMagic = "LWSIDE"
	// Messages gain fields without a new version. protocolVersion rises when one end must not ignore a change.
	minProtocolVersion = 1
	protocolVersion    = 1
	keySalt            = "lengthwise sidecar key 1"
	handshakeTimeout   = 3 * time.Second
)

// purpose tells what follows the handshake.
type purpose byte

const (
	// purposeRunner carries the calls of the replica's leaders to the sidecar's runner.
	purposeRunner purpose = 1 + iota
	// purposeTunnel carries HTTP to the engine, so that health checks and probes work as for a plain server.
	purposeTunnel
)

type status byte

const (
	statusAccepted status = iota
	statusEngineDown
	statusDraining
	statusUnknownPurpose
)

var errSecretMismatch = fmt.Errorf("%w: sidecar secret mismatch, expected the same %s on the replicas and the sidecar",
	runner.ErrRejected, config.SidecarSecretVariable)

// Credentials holds the keys that are derived from a pair of secrets. The zero value selects plaintext.
type Credentials struct{ tlsConfig *tls.Config }

// DeriveCredentials takes some milliseconds, so the sidecars of one process share its result.
func DeriveCredentials(secrets config.SidecarSecrets) (Credentials, error) {
	tlsConfig, err := secrettls.DeriveConfig(keySalt, secrets.Primary, secrets.Secondary, errSecretMismatch)
	return Credentials{tlsConfig}, err
}

// runHandshake secures socket and calls exchange with the result. It closes socket on failure.
func (credentials Credentials) runHandshake(ctx context.Context, socket net.Conn,
	wrap func(net.Conn, *tls.Config) *tls.Conn, exchange func(net.Conn) error,
) (net.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, handshakeTimeout)
	defer cancel()
	keepOpen := context.AfterFunc(ctx, func() { _ = socket.Close() })
	connection := socket
	if credentials.tlsConfig != nil {
		connection = wrap(socket, credentials.tlsConfig)
	}
	err := exchangePreambles(socket, credentials.tlsConfig != nil)
	if err == nil {
		err = exchange(connection)
	}
	// crypto/tls reports the other end's rejection of the certificate as a "remote error" operation.
	if alert, ok := errors.AsType[*net.OpError](err); ok && alert.Op == "remote error" {
		err = fmt.Errorf("%w (%w)", errSecretMismatch, err)
	}
	if !keepOpen() {
		return nil, fmt.Errorf("handshake: %w", ctx.Err())
	}
	if err != nil {
		_ = socket.Close()
		return nil, err
	}
	return connection, nil
}

func exchangePreambles(socket net.Conn, usesTLS bool) error {
	var tlsFlag byte
	if usesTLS {
		tlsFlag = 1
	}
	// The line end makes an HTTP server answer at once, which names the mistake better than a timeout.
	preamble := append([]byte(protocolMagic), minProtocolVersion, protocolVersion, tlsFlag, '\n')
	if _, err := socket.Write(preamble); err != nil {
		return err
	}
	if _, err := io.ReadFull(socket, preamble); err != nil {
		return err
	}
	fields := preamble[len(protocolMagic):]
	switch oldest, newest := fields[0], fields[1]; {
	case string(preamble[:len(protocolMagic)]) != protocolMagic:
		return fmt.Errorf("%w: preamble=%q, expected %q: a pool lists a sidecar as sidecar://, and an engine as http://",
			runner.ErrRejected, preamble, protocolMagic)
	case oldest > protocolVersion || newest < minProtocolVersion:
		return fmt.Errorf("%w: the other end supports sidecar protocol versions %d to %d, and this one %d to %d: "+
			"upgrade the older one", runner.ErrRejected, oldest, newest, minProtocolVersion, protocolVersion)
	case fields[2] != tlsFlag:
		return fmt.Errorf("%w (only one end has a secret)", errSecretMismatch)
	}
	return nil
}

func readByte(connection net.Conn) (byte, error) {
	var value [1]byte
	_, err := io.ReadFull(connection, value[:])
	return value[0], err
}
