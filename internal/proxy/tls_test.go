package proxy

import (
	"crypto/tls"
	"crypto/x509"
	"io"
	"log"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"lengthwise/internal/testing/testutil"
)

func TestTLSToReplicasIsVerified(t *testing.T) {
	for serverName, expectedStatus := range map[string]int{"example.com": 200, "other.invalid": 503} {
		t.Run(serverName, func(t *testing.T) {
			runFixture(t, func(f *fixture) {
				listener, err := f.network.Listen("gw0:8443")
				testutil.RequireNoError(f.t, err)
				server := &httptest.Server{
					Listener: listener, TLS: &tls.Config{NextProtos: []string{"h2", "http/1.1"}},
					Config: &http.Server{Handler: f.replicas[0], ErrorLog: log.New(io.Discard, "", 0)},
				}
				server.StartTLS()
				f.t.Cleanup(func() { _ = server.Config.Close() })
				f.options.URLs = []string{"https://gw0:8443"}
				f.options.ReplicaTLS = &tls.Config{RootCAs: x509.NewCertPool(), ServerName: serverName}
				f.options.ReplicaTLS.RootCAs.AddCert(server.Certificate())
				f.options.RetryTimeout = time.Second
				f.startProxy()
				testutil.ExpectEqual(f.t, "status", expectedStatus, f.fetchChat().status)
				testutil.ExpectEqual(f.t, "credentials arrived", expectedStatus == 200, len(f.listCalls("")) > 0)
			})
		})
	}
}
