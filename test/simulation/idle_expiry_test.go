package simulation

import (
	"math/rand/v2"
	"net/http"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// unstoredRetention is the documented retention of a result with store: false.
const unstoredRetention = 2 * time.Minute

func (c *cluster) createUnstoredResult(r *replica) (statusCall httpCall) {
	id := c.createResponse(r, `"store":false,"input":"hello","max_output_tokens":16`).requestID
	return httpCall{address: r.Listen, path: requestsPath + id}
}

func TestIdleShardExpiresResultOnTime(t *testing.T) {
	runScript(t, func(c *cluster, leader, _ *replica) {
		statusCall, endTime := c.createUnstoredResult(leader), time.Now()
		time.Sleep(15 * time.Second)
		c.createUnstoredResult(leader) // The shard's idle period begins here.
		time.Sleep(time.Until(endTime.Add(unstoredRetention - time.Second)))
		c.requireStatus(statusCall, http.StatusOK)
		time.Sleep(2500 * time.Millisecond)
		c.requireStatus(statusCall, http.StatusGone)
	})
}

func TestResultExpiresWhileAllReplicasAreDown(t *testing.T) {
	runScript(t, func(c *cluster, leader, _ *replica) {
		statusCall := c.createUnstoredResult(leader)
		for _, r := range c.replicas {
			r.killProcess(newRandom(1))
		}
		time.Sleep(2 * unstoredRetention)
		for _, r := range c.replicas {
			r.startProcess()
		}
		c.requireNoError(waitUntilSuccess(c.checkReady))
		c.requireStatus(statusCall, http.StatusGone)
	})
}

func TestOutagesOfAllReplicasCountOnceTowardsRetention(t *testing.T) {
	runScript(t, func(c *cluster, leader, _ *replica) {
		statusCall, endTime := c.createUnstoredResult(leader), time.Now()
		for range 2 {
			time.Sleep(20 * time.Second)
			c.stopAllReplicas((*replica).killProcess, 25*time.Second)
			c.findLeader().terminateProcess(nil)()
		}
		time.Sleep(time.Until(endTime.Add(unstoredRetention - time.Second)))
		c.requireStatus(statusCall, http.StatusOK)
		time.Sleep(6 * time.Second)
		c.requireStatus(statusCall, http.StatusGone)
	})
}

func TestPowerLossOfAllReplicasExpiresNoResult(t *testing.T) {
	runScript(t, func(c *cluster, leader, _ *replica) {
		statusCall := c.createUnstoredResult(leader)
		time.Sleep(5 * time.Second)
		c.stopAllReplicas(func(r *replica, random *rand.Rand) repairFunc {
			r.process.cutPower(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: random})
			return r.startProcess
		}, 2*unstoredRetention)
		c.requireStatus(statusCall, http.StatusOK)
	})
}

func (c *cluster) stopAllReplicas(stop func(*replica, *rand.Rand) repairFunc, duration time.Duration) {
	for _, r := range c.replicas {
		stop(r, newRandom(1))
	}
	time.Sleep(duration)
	for _, r := range c.replicas {
		r.startProcess()
	}
	c.requireNoError(waitUntilSuccess(c.checkReady))
}
