package operations

import (
	"fmt"
	"net"
	"net/http"
	"testing"
	"time"

	"lengthwise/internal/api/directory"
	lengthwiseproxy "lengthwise/internal/proxy"
	"lengthwise/internal/testing/devclustertest"
	"lengthwise/internal/testing/testutil"
	"lengthwise/internal/tools/devcluster"
)

func TestProxyRefusesReplicasOfSecondCluster(t *testing.T) {
	f := startFixture(t, devcluster.Options{})
	other := devclustertest.StartCluster(t, devcluster.Options{ServerCount: 1, APIKeys: "team:" + apiKey}).Gateways[0]
	proxy, err := lengthwiseproxy.New(lengthwiseproxy.Options{
		URLs: []string{f.Gateways[0].URL, other.URL}, FailureTimeout: 10 * time.Second,
	})
	testutil.RequireNoError(t, err)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	testutil.RequireNoError(t, err)
	served := make(chan error, 1)
	go func() { served <- proxy.Serve(t.Context(), listener) }()
	t.Cleanup(func() { testutil.RequireNoError(t, <-served) })
	testutil.WaitUntil(t, "the first URL is ready", func() bool { return proxy.GetStatus().Replicas[0].State == "ready" })

	entry := &devcluster.Gateway{URL: "http://" + listener.Addr().String()}
	for index := range 20 {
		call := clientCall{headers: map[string]string{"Idempotency-Key": fmt.Sprint("order-", index)}}
		id := f.requireStatus(http.StatusOK, f.sendCall(entry, call)).Get("id").Str
		testutil.ExpectEqual(t, "ID of the retry", id, f.sendCall(entry, call).Get("id").Str)
		for _, url := range []string{entry.URL, f.Gateways[1].URL} {
			f.requireStatus(http.StatusOK, f.sendRequest(http.MethodGet, url+"/v1/requests/"+id, apiKey, "", nil))
		}
	}
	testutil.ExpectEqual(t, "state of the other cluster's replica", "excluded", proxy.GetStatus().Replicas[1].State)

	// A load balancer can take a call to another cluster than that of its last readiness check.
	headers := map[string]string{directory.ProxyHeader: directory.NoVersion}
	readiness := f.sendRequest(http.MethodGet, f.Gateways[0].URL+"/readyz/replica", "", "", headers)
	headers[directory.ClusterHeader] = readiness.header.Get(directory.ClusterHeader)
	f.requireStatus(http.StatusOK, f.sendCall(f.Gateways[1], clientCall{headers: headers}))
	f.requireStatus(http.StatusServiceUnavailable, f.sendCall(other, clientCall{headers: headers}))
}
