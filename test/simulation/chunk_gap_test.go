package simulation

import (
	"flag"
	"fmt"
	"testing"
	"time"

	"lengthwise/internal/testing/testutil"
)

var (
	gapReplicaCount = flag.Int("gap-replicas", 5, "replicas of TestBatchesKeepTheLimitsOnGapsAndSlowdown")
	gapRequestRate  = flag.Float64("gap-request-rate", 20, "its requests per second")
)

// The batches and the commits share one limit on the time between a client's chunks, at a round trip of 2 to 4 ms.
func TestBatchesKeepTheLimitsOnGapsAndSlowdown(t *testing.T) {
	serverCount := int(*gapRequestRate * 0.6)
	for _, counts := range [][2]int{{0, 0}, {serverCount, 0}, {serverCount, 2}} {
		sidecarCount, frontendCount := counts[0], counts[1]
		t.Run(fmt.Sprint("sidecars=", sidecarCount, ",frontends=", frontendCount), func(t *testing.T) {
			runConfiguredScript(t, serverCount, func(c *cluster) {
				c.SyncLatency, c.AlwaysBatches = time.Millisecond, true
				c.addSidecars(sidecarCount)
				c.resize(*gapReplicaCount, 20, 16)
			}, func(c *cluster) {
				c.network.SetLatency(time.Millisecond, time.Millisecond)
				c.startFrontends(frontendCount)
				time.Sleep(10 * time.Second) // The leaders spread.
				load := steadyLoad{requestRate: *gapRequestRate, duration: 8 * time.Second, minTokenCount: 40, maxTokenCount: 400}
				report := c.startSteadyLoad(load)(false).Report
				t.Logf("summary: gaps of %s early and %s later, short p99 slowdown %.3f",
					report.HeadGaps, report.LaterGaps, report.Short.Slowdown.P99)
				testutil.ExpectInRange(t, "median early gap", 0.09, 0.11, report.HeadGaps.P50)
				testutil.ExpectInRange(t, "p99 early gap", 0.1, 0.15, report.HeadGaps.P99)
				testutil.ExpectInRange(t, "p99 later gap", 0.2, 0.25, report.LaterGaps.P99)
				testutil.ExpectInRange(t, "short p99 slowdown", 1, 1.05, report.Short.Slowdown.P99)
			})
		})
	}
}
