package sidecar

import (
	"log/slog"
	"net"
	"testing"
	"testing/synctest"

	"lengthwise/internal/testing/testutil"
)

func TestRevocationClosesOnlyConnectionsOfRejectedKey(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		credentials := deriveTestCredentials(t, "old", "")
		_, dial := startTestSidecar(t, credentials)
		dialer := Dialer{Dial: dial, GetCredentials: func() Credentials { return credentials }, Connections: &ConnectionList{}}
		for _, secrets := range [][2]string{{"old", "new"}, {"new", "old"}, {"new", ""}} {
			connection, err := dialer.DialRunner(t.Context(), testAddress)
			testutil.RequireNoError(t, err)
			dialer.Connections.CloseRevoked(deriveTestCredentials(t, secrets[0], secrets[1]))
			_, err = connection.Write([]byte{0})
			testutil.ExpectEqual(t, "the connection is closed", secrets[1] == "", err != nil)
			_ = connection.Close()
		}
	})
}

func TestFirstSecretClosesPlaintextConnections(t *testing.T) {
	listener, err := (&net.ListenConfig{}).Listen(t.Context(), "tcp", "127.0.0.1:0")
	testutil.RequireNoError(t, err)
	done := make(chan error, 1)
	go func() { done <- New(Options{Logger: slog.New(slog.DiscardHandler)}).Serve(t.Context(), listener) }()
	t.Cleanup(func() { testutil.RequireNoError(t, <-done) })
	dialer := Dialer{GetCredentials: func() Credentials { return Credentials{} }, Connections: &ConnectionList{}}
	for _, secret := range []string{"", "first"} {
		credentials := deriveTestCredentials(t, secret, "")
		connection, err := dialer.DialRunner(t.Context(), listener.Addr().String())
		testutil.RequireNoError(t, err)
		dialer.Connections.CloseRevoked(credentials)
		_, err = connection.Write([]byte{0})
		testutil.ExpectEqual(t, "the connection is closed", secret != "", err != nil)
		_ = connection.Close()
	}
}
