package bodystore

import (
	"sync/atomic"
	"testing"
	"time"

	"lengthwise/internal/testing/testutil"
)

func TestKnownBodyIsReadOnceByOneMajority(t *testing.T) {
	runCluster(t, func(c *testCluster) {
		c.network.SetLatency(hedgeDelay/10, 0)
		body := generateBody(1, 100_000)
		c.a.commit("caller", body)
		time.Sleep(time.Second)
		var openCount atomic.Int64
		for _, r := range []*testReplica{c.a, c.b, c.c} {
			r.beforeOpen = func(string) error {
				openCount.Add(1)
				return nil
			}
		}
		c.a.commit("caller", body)
		time.Sleep(time.Second)
		testutil.ExpectEqual(t, "opened files", 2, openCount.Load())
	})
}

func TestSilentPreferredVoterCostsOnlyHedgeDelay(t *testing.T) {
	runCluster(t, func(c *testCluster) {
		c.network.SetLatency(hedgeDelay/10, 0)
		body := generateBody(1, 100_000)
		c.a.commit("caller", body)
		time.Sleep(time.Second)
		for _, voter := range *c.a.lastMajority.Load() {
			c.network.SetSilent(voter, voter != "a")
		}
		startTime := time.Now()
		c.a.commit("caller", body)
		testutil.ExpectInRange(t, "duration of the commit", hedgeDelay, 2*hedgeDelay-1, time.Since(startTime))
	})
}
