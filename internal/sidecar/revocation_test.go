package sidecar

import (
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
