//go:build external

package sdk

import (
	"context"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"
	"time"

	"lengthwise/internal/base/timing"
	"lengthwise/internal/tools/devcluster"
	"lengthwise/internal/tools/simserver"
)

// startCrashControl returns the base URL of the steps with which a test script keeps its replies in progress across
// the crash of the first gateway, however slow the script is. A retry without a key attaches only to such a reply.
func startCrashControl(t *testing.T, cluster *devcluster.Cluster, requestCount int) string {
	pollUntil := func(ctx context.Context, condition func() bool) {
		for isActive := true; isActive && !condition(); {
			isActive = timing.Sleep(ctx, 20*time.Millisecond)
		}
	}
	router := http.NewServeMux()
	router.HandleFunc("POST /throttle", func(_ http.ResponseWriter, call *http.Request) {
		setServerFaults(call.Context(), t, cluster, throttled)
	})
	router.HandleFunc("POST /await-requests", func(_ http.ResponseWriter, call *http.Request) {
		pollUntil(call.Context(), func() bool {
			count, err := countLongRequests(cluster)
			return err == nil && count >= requestCount
		})
	})
	router.HandleFunc("POST /restore", func(_ http.ResponseWriter, call *http.Request) {
		pollUntil(call.Context(), func() bool { return hasFailedOver(call.Context(), cluster) })
		setServerFaults(call.Context(), t, cluster, simserver.Faults{})
	})
	server := httptest.NewServer(router)
	t.Cleanup(server.Close)
	return server.URL
}

// hasFailedOver reports whether every shard has another leader than the first gateway.
func hasFailedOver(ctx context.Context, cluster *devcluster.Cluster) bool {
	status, err := cluster.Gateways[1].GetStatus(ctx)
	return err == nil && !slices.ContainsFunc(status.Shards, func(shard devcluster.ShardStatus) bool {
		return shard.Leader == "" || shard.Leader == cluster.Gateways[0].Name
	})
}

// countLongRequests returns the number of requests for longReply that have reached a server.
func countLongRequests(cluster *devcluster.Cluster) (int, error) {
	attempts, err := cluster.ReadAttempts()
	requestIDs := map[string]bool{}
	for _, attempt := range attempts {
		if attempt.Nonce == longReply.Nonce {
			requestIDs[attempt.RequestID] = true
		}
	}
	return len(requestIDs), err
}
