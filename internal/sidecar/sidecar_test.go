package sidecar

import (
	"context"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"lengthwise/internal/config"
	"lengthwise/internal/testing/memnet"
	"lengthwise/internal/testing/testutil"
)

const testAddress = "sidecar:7100"

func deriveTestCredentials(t *testing.T, primary, secondary string) Credentials {
	credentials, err := DeriveCredentials(config.SecretPair{Primary: primary, Secondary: secondary})
	testutil.RequireNoError(t, err)
	return credentials
}

func startTestSidecar(t *testing.T, credentials Credentials) (*Sidecar, DialFunc) {
	network := memnet.New(memnet.Options{})
	listener, err := network.Listen(testAddress)
	testutil.RequireNoError(t, err)
	started := New(Options{
		EngineAddress: "engine:8000", Credentials: credentials, Dial: network.NewDialer("sidecar"),
		Logger: slog.New(slog.DiscardHandler),
	})
	done := make(chan error, 1)
	go func() { done <- started.Serve(t.Context(), listener) }()
	t.Cleanup(func() { testutil.RequireNoError(t, <-done) })
	return started, network.NewDialer("replica")
}

func connectToRunner(ctx context.Context, dial DialFunc, credentials Credentials) error {
	connection, err := Dialer{
		Dial:           dial,
		GetCredentials: func() Credentials { return credentials },
	}.DialRunner(
		ctx,
		testAddress,
	)
	if err == nil {
		_ = connection.Close()
	}
	return err
}

func TestSecretRotatesWithoutARefusal(t *testing.T) {
	steps := [][2]string{{"old", ""}, {"old", "new"}, {"new", "old"}, {"new", ""}}
	for index := range len(steps) - 1 {
		for _, pair := range [][2][2]string{{steps[index], steps[index+1]}, {steps[index+1], steps[index]}} {
			synctest.Test(t, func(t *testing.T) {
				_, dial := startTestSidecar(t, deriveTestCredentials(t, pair[0][0], pair[0][1]))
				testutil.RequireNoError(t, connectToRunner(t.Context(), dial, deriveTestCredentials(t, pair[1][0], pair[1][1])))
			})
		}
	}
}

func TestSidecarVerifiesAReplicaThatAcceptsItsKey(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		started, dial := startTestSidecar(t, deriveTestCredentials(t, "old", ""))
		testutil.ExpectErrorContains(
			t,
			connectToRunner(t.Context(), dial, deriveTestCredentials(t, "new", "old")),
			"secret mismatch",
		)
		synctest.Wait()
		recorder := httptest.NewRecorder()
		NewAdminHandler([]*Sidecar{started}).ServeHTTP(recorder, httptest.NewRequest(http.MethodGet, "/metrics", nil))
		if expected := `lengthwise_sidecar_rejected_connections_total{engine="engine:8000"} 1`; !strings.Contains(
			recorder.Body.String(),
			expected,
		) {
			t.Errorf("metrics: expected %q, actual %s", expected, recorder.Body)
		}
	})
}

func TestOtherVersionOrProtocolIsNamed(t *testing.T) {
	for preamble, expected := range map[string]string{
		protocolMagic + "\x04\x05\x00\n": "versions 4 to 5",
		"HTTP/1.1 400 Bad Request\r\n":   "an engine as http://",
	} {
		synctest.Test(t, func(t *testing.T) {
			network := memnet.New(memnet.Options{})
			listener, err := network.Listen(testAddress)
			testutil.RequireNoError(t, err)
			defer listener.Close()
			go func() {
				if connection, err := listener.Accept(); err == nil {
					_, _ = io.WriteString(connection, preamble)
				}
			}()
			testutil.ExpectErrorContains(t, connectToRunner(t.Context(), network.NewDialer("replica"), Credentials{}), expected)
		})
	}
}

func TestSilentConnectionIsClosed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, dial := startTestSidecar(t, Credentials{})
		connection, err := dial(t.Context(), "tcp", testAddress)
		testutil.RequireNoError(t, err)
		startTime := time.Now()
		_, _ = io.ReadAll(connection)
		testutil.ExpectInRange(
			t,
			"time until the close",
			handshakeTimeout-time.Second,
			handshakeTimeout+time.Second,
			time.Since(startTime),
		)
	})
}

func TestSidecarRefusesReplicaThatSendsNoProfiles(t *testing.T) {
	for isSidecar, isRefused := range map[bool]bool{true: true, false: false} {
		previousRelease := struct {
			io.Reader
			io.Writer
		}{strings.NewReader(protocolMagic + "\x01\x02\x00\n"), io.Discard}
		if err := exchangePreambles(previousRelease, false, isSidecar); (err != nil) != isRefused {
			t.Errorf("isSidecar=%t with a peer of versions 1 to 2: expected a refusal=%t, actual error %v",
				isSidecar, isRefused, err)
		}
	}
}
