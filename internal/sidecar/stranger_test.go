package sidecar

import (
	"crypto/tls"
	"errors"
	"io"
	"net"
	"strings"
	"testing"
	"testing/synctest"

	"lengthwise/internal/runner"
	"lengthwise/internal/testing/memnet"
	"lengthwise/internal/testing/testutil"
)

// exchangeTestPreambles offers versions 1 to newestVersion with TLS, and ignores the other end's versions.
func exchangeTestPreambles(socket net.Conn, newestVersion byte) {
	preamble := append([]byte(protocolMagic), 1, newestVersion, 1, '\n')
	_, _ = socket.Write(preamble)
	_, _ = io.ReadFull(socket, preamble)
}

// obtainsKey reports whether a client without the secret sees a certificate in any version and TLS role.
func obtainsKey(t *testing.T, dial DialFunc) bool {
	hasKey, config := false, deriveTestCredentials(t, "wrong", "").tlsConfig
	config.VerifyConnection = func(state tls.ConnectionState) error {
		hasKey = hasKey || len(state.PeerCertificates) > 0
		return nil
	}
	for version := byte(1); version <= protocolVersion; version++ {
		for _, wrap := range []func(net.Conn, *tls.Config) *tls.Conn{tls.Client, tls.Server} {
			socket, err := dial(t.Context(), "tcp", testAddress)
			testutil.RequireNoError(t, err)
			exchangeTestPreambles(socket, version)
			_, _ = wrap(socket, config).Handshake(), socket.Close()
		}
	}
	return hasKey
}

func TestStrangerObtainsNoKeyFromNewSidecar(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, dial := startTestSidecar(t, deriveTestCredentials(t, "secret", ""))
		testutil.ExpectEqual(t, "the key was presented", false, obtainsKey(t, dial))
	})
}

func TestStrangerObtainsNoKeyFromSidecar(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		credentials := deriveTestCredentials(t, "secret", "")
		_, dial := startTestSidecar(t, credentials)
		testutil.RequireNoError(t, connectToRunner(t.Context(), dial, credentials))
		testutil.ExpectEqual(t, "the key was presented", false, obtainsKey(t, dial))
		testutil.RequireNoError(t, connectToRunner(t.Context(), dial, credentials))
	})
}

func TestReplicaRefusesSidecarOfVersion1(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		credentials, network := deriveTestCredentials(t, "secret", ""), memnet.New(memnet.Options{})
		listener, err := network.Listen(testAddress)
		testutil.RequireNoError(t, err)
		defer listener.Close()
		go func() {
			if socket, err := listener.Accept(); err == nil {
				exchangeTestPreambles(socket, 1)
			}
		}()
		err = connectToRunner(t.Context(), network.NewDialer("replica"), credentials)
		testutil.ExpectEqual(t, "the sidecar is rejected", true, errors.Is(err, runner.ErrRejected))
		testutil.ExpectEqual(t, "the error names the step", true, strings.Contains(err.Error(), "upgrade the older one"))
	})
}
