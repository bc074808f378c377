package sidecar

import (
	"context"
	"crypto/tls"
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
	// A sidecar needs the profile that version 3 adds to each attempt, while a replica still serves version 2.
	minProtocolVersion = 2
	protocolVersion    = 3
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

// With TLS, the purpose has finalizedFlag, and a foundingClusterID follows it. A sidecar of release 0.4 offers protocol
// version 1, and with it its key, until it has received both from every cluster that uses it.
const finalizedFlag = 0x80

// foundingClusterID is hexadecimal, or zero if the replica has no cluster yet.
type foundingClusterID [16]byte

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
func DeriveCredentials(secrets config.SecretPair) (Credentials, error) {
	tlsConfig, err := secrettls.DeriveConfig(keySalt, secrets.Primary, secrets.Secondary, errSecretMismatch)
	return Credentials{tlsConfig}, err
}

func (credentials Credentials) usesTLS() bool { return credentials.tlsConfig != nil }

// runHandshake secures socket and calls exchange with the result. It closes socket on failure.
func (credentials Credentials) runHandshake(ctx context.Context, socket net.Conn,
	isSidecar bool, exchange func(connection net.Conn) error,
) (net.Conn, error) {
	return secrettls.Handshake{
		Config: credentials.tlsConfig, IsAcceptor: isSidecar, Timeout: handshakeTimeout, MismatchError: errSecretMismatch,
		ExchangePreambles: func(socket net.Conn) error { return exchangePreambles(socket, credentials.usesTLS(), isSidecar) },
		ExchangeGreetings: exchange,
	}.Run(ctx, socket)
}

func exchangePreambles(socket io.ReadWriter, usesTLS, isSidecar bool) error {
	minVersion := byte(minProtocolVersion)
	if isSidecar {
		minVersion = protocolVersion
	}
	var tlsFlag byte
	if usesTLS {
		tlsFlag = 1
	}
	// The line end makes an HTTP server answer at once, which names the mistake better than a timeout.
	preamble := append([]byte(protocolMagic), minVersion, protocolVersion, tlsFlag, '\n')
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
	case oldest > protocolVersion || newest < minVersion:
		return fmt.Errorf("%w: the other end supports sidecar protocol versions %d to %d, and this one %d to %d: "+
			"upgrade the older one", runner.ErrRejected, oldest, newest, minVersion, protocolVersion)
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
