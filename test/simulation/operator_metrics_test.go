package simulation

import (
	"math"
	"net/http"
	"testing"
	"time"

	"github.com/tidwall/gjson"

	"lengthwise/internal/testing/testutil"
	"lengthwise/internal/tools/simserver"
)

func TestDisconnectIsNotCountedAsPreemption(t *testing.T) {
	runScript(t, func(c *cluster, leader, _ *replica) {
		requestID := c.submitAndDisconnect("a", 600, "")
		time.Sleep(3 * time.Second)
		c.expectState(requestID, `["paused",1]`)
		c.requireStatus(httpCall{method: http.MethodPost, address: leader.Listen, path: requestsPath + requestID + "/cancel"}, http.StatusOK)
		time.Sleep(time.Second)
		c.expectMetric(leader, `lengthwise_interrupted_attempts_total{model="sim",reason="preempted"} 0`)
		testutil.ExpectEqual(c.t, "preemption_count", "0", c.readStatusField(leader, requestID, "preemption_count").Raw)
	})
}

func TestNeededServerCountFollowsOfferedLoadInSlowdown(t *testing.T) {
	for _, slowdownFactor := range []float64{1, 4} {
		runScript(t, func(c *cluster, _, _ *replica) {
			c.setFaultsOfAllServers(simserver.Faults{SlowdownFactor: slowdownFactor})
			var demand gjson.Result
			c.observePoolUnderLoad(func(pool gjson.Result) { demand = pool.Get("demand") })
			c.t.Logf("demand with SlowdownFactor=%v: %s", slowdownFactor, demand.Raw)
			offeredLoad := demand.Get("offered_slot_count").Float()
			testutil.ExpectEqual(c.t, "needed_server_count", math.Ceil(offeredLoad/0.8/demand.Get("slots_per_server").Float()),
				demand.Get("needed_server_count").Float())
			// There are 8 arrivals a second, of 90 tokens at 30 ms. The estimate is higher while few replies have ended.
			trueLoad := 8 * 90 * 0.03 * slowdownFactor
			testutil.ExpectInRange(t, "offered_slot_count", 0.8*trueLoad, 1.5*trueLoad, offeredLoad)
		})
	}
}
