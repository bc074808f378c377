package transport

import (
	"crypto/tls"
	"io"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"lengthwise/internal/base/secrettls"
	"lengthwise/internal/testing/memnet"
	"lengthwise/internal/testing/testutil"
)

// countUntilClosed includes socket in openCount until its other end closes it.
func countUntilClosed(socket net.Conn, openCount *atomic.Int64) {
	openCount.Add(1)
	go func() {
		defer socket.Close()
		_, _ = io.Copy(io.Discard, socket)
		openCount.Add(-1)
	}()
}

func TestSilentConnectionsAreBoundedAndDisplaceNoPeer(t *testing.T) {
	runPair(t, "secret", func(t *testing.T, network *memnet.Network, _, b *testReplica) {
		network.SetLatency(100*time.Millisecond, 0)
		result := make(chan error)
		go func() {
			_, err := b.CallBulk(t.Context(), "a", kindEcho, nil)
			result <- err
		}()
		time.Sleep(150 * time.Millisecond) // The peer's handshake is now the oldest.
		var openCount atomic.Int64
		for range 2 * secrettls.MaxHandshakeCount {
			go func() {
				if socket, err := network.NewDialer("stranger")(t.Context(), "tcp", "a:1"); err == nil {
					countUntilClosed(socket, &openCount)
				}
			}()
			time.Sleep(100 * time.Microsecond)
		}
		testutil.RequireNoError(t, <-result)
		testutil.ExpectInRange(t, "open silent connections", 1, secrettls.MaxHandshakeCount, int(openCount.Load()))
		time.Sleep(2 * handshakeTimeout)
		testutil.ExpectEqual(t, "open silent connections after the timeout", 0, openCount.Load())
	})
}

func TestRotationClosesConnectionsOfOldSecret(t *testing.T) {
	for _, isPeerRotated := range []bool{false, true} {
		runPair(t, "old", func(t *testing.T, network *memnet.Network, a, b *testReplica) {
			network.SetLatency(380*time.Millisecond, 0)
			var openCount atomic.Int64
			for dialer, acceptor := range map[*testReplica]*testReplica{a: b, b: a} {
				acceptor.HandleStream(kindEcho, func(_ string, stream net.Conn) { _, _ = io.Copy(io.Discard, stream) })
				stream, err := dialer.OpenStream(t.Context(), acceptor.name, kindEcho)
				testutil.RequireNoError(t, err)
				countUntilClosed(stream, &openCount)
			}
			for step, secrets := range [][2]string{{"old", "new"}, {"new", "old"}, {"new", ""}} {
				testutil.RequireNoError(t, a.SetSecrets(secrets[0], secrets[1]))
				if isPeerRotated {
					testutil.RequireNoError(t, b.SetSecrets(secrets[0], secrets[1]))
				}
				if time.Sleep(4 * revocationDelay); step == 0 {
					testutil.ExpectEqual(t, "open streams after the first step", 2, openCount.Load())
				}
			}
			testutil.ExpectEqual(t, "open streams of the old secret", 0, openCount.Load())
			_, err := b.Call(t.Context(), "a", kindEcho, nil)
			testutil.ExpectEqual(t, "the peer's call succeeds", isPeerRotated, err == nil)
			if isPeerRotated {
				a.expectStates(t, Connected)
			}
		})
	}
}

func TestStrangerObtainsNoKey(t *testing.T) {
	runPair(t, "secret", func(t *testing.T, network *memnet.Network, a, b *testReplica) {
		for _, wrap := range []func(net.Conn, *tls.Config) *tls.Conn{tls.Client, tls.Server} {
			socket, err := network.NewDialer("stranger")(t.Context(), "tcp", "a:1")
			testutil.RequireNoError(t, err)
			defer socket.Close()
			testutil.RequireNoError(t, b.exchangePreambles(socket, true))
			config, err := secrettls.DeriveConfig(keySalt, "guess", "", errSecretMismatch)
			testutil.RequireNoError(t, err)
			config.VerifyConnection = func(state tls.ConnectionState) error {
				testutil.ExpectEqual(t, "certificates that the stranger received", 0, len(state.PeerCertificates))
				return nil
			}
			testutil.ExpectEqual(t, "the stranger's handshake succeeds", false, wrap(socket, config).Handshake() == nil)
		}
		for dialer, acceptor := range map[*testReplica]*testReplica{a: b, b: a} {
			_, err := dialer.CallBulk(t.Context(), acceptor.name, kindEcho, nil)
			testutil.RequireNoError(t, err)
		}
	})
}
