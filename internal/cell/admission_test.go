package cell

import (
	"errors"
	"testing"
	"time"

	"lengthwise/internal/request"
)

func TestRequestsBehindSilentAttemptsAreRefused(t *testing.T) {
	for _, serverCount := range []int{2, 300} {
		runCluster(t, clusterOptions{serverCount: serverCount, slotCount: 1}, func(t *testing.T, cluster *testCluster) {
			cluster.setFault(serverCount, faultHung)
			cluster.submitRequests(2*serverCount, 0, 1000)
			time.Sleep(1500 * time.Millisecond)
			expectEqual(t, "accepted requests", serverCount, cluster.countRequests(func(live *testRequest) bool { return live.isAccepted }))
			expectEqual(t, "refused requests", serverCount, cluster.countRequests(func(live *testRequest) bool {
				var refusal *request.RefusedError
				return errors.As(live.err, &refusal)
			}))
		})
	}
}
