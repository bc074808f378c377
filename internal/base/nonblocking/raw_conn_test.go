package nonblocking

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"testing"
	"time"

	"lengthwise/internal/testing/testutil"
)

func TestRawConnTransfersMoreThanTheSocketBuffers(t *testing.T) {
	local, remote := connectPair(t)
	expected := make([]byte, 32<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(expected)
	writeResult := make(chan error)
	go func() {
		_, err := io.Copy(UseRawSystemCalls(local), bytes.NewReader(expected))
		writeResult <- errors.Join(err, local.Close())
	}()
	actual, err := io.ReadAll(UseRawSystemCalls(remote))
	testutil.RequireNoError(t, errors.Join(err, <-writeResult))
	if !bytes.Equal(actual, expected) {
		t.Errorf("expected the %d written bytes in order, actual %d other bytes", len(expected), len(actual))
	}
}

func TestRawConnFailsLikeTCPConn(t *testing.T) {
	for name, breakConnection := range map[string]func(local, remote net.Conn) error{
		"expired deadline": func(local, _ net.Conn) error { return local.SetDeadline(time.Unix(1, 0)) },
		"deadline during the wait": func(local, _ net.Conn) error {
			return local.SetDeadline(time.Now().Add(10 * time.Millisecond))
		},
		"closed": func(local, _ net.Conn) error { return local.Close() },
		"reset": func(_, remote net.Conn) error {
			return errors.Join(remote.(*net.TCPConn).SetLinger(0), remote.Close())
		},
	} {
		describeErrors := func(wrap func(net.Conn) net.Conn) (description string) {
			local, remote := connectPair(t)
			conn := wrap(local)
			testutil.RequireNoError(t, breakConnection(local, remote))
			for _, transfer := range []func([]byte) (int, error){conn.Read, conn.Write} {
				byteCount, err := transfer(make([]byte, 1))
				failure, isOpError := errors.AsType[*net.OpError](err)
				if !isOpError {
					t.Fatalf("%s: expected a *net.OpError, actual %v", name, err)
				}
				description += fmt.Sprintln(byteCount, failure.Op, failure.Net, failure.Err, failure.Timeout())
			}
			return description
		}
		testutil.ExpectEqual(t, name, describeErrors(func(conn net.Conn) net.Conn { return conn }), describeErrors(UseRawSystemCalls))
	}
}
