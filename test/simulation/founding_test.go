package simulation

import (
	"flag"
	"fmt"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"
)

var foundingCount = flag.Uint64("foundings", 3, "number of seeds of TestInitFoundsAllPartitionsInAnyOrderOfStarts")

func (c *cluster) expectReply(call httpCall, expectedStatus int, expectedText string) {
	c.t.Helper()
	reply, err := c.sendCall(call, callTimeout)
	if err != nil || reply.statusCode != expectedStatus || !strings.Contains(string(reply.body), expectedText) {
		c.t.Errorf("%s%s: expected status %d with %q, actual %d %s, error %v",
			call.address, call.path, expectedStatus, expectedText, reply.statusCode, reply.body, err)
	}
}

func TestEmptyReplicasOffLoopbackAwaitInit(t *testing.T) {
	runConfiguredScript(t, 1, func(*cluster) {}, func(c *cluster) {
		eraseHosts(c.replicas...)
		startHosts(c.replicas[:2]...)
		time.Sleep(time.Second)
		c.expectReply(c.replicas[1].buildInitCall(), http.StatusGatewayTimeout, c.replicas[2].Name)
		time.Sleep(time.Second)
		startHosts(c.replicas[2])
		time.Sleep(time.Minute)
		for _, r := range c.replicas {
			for _, path := range []string{"/readyz", "/readyz/replica"} {
				call := httpCall{address: r.Listen, path: path}
				c.expectReply(call, http.StatusServiceUnavailable, "`lengthwise init`")
			}
		}
		c.expectReply(c.replicas[2].buildInitCall(), http.StatusOK, `"new":true`)
		c.requireNoError(waitUntilSuccess(c.checkReady))
		c.expectReply(c.replicas[0].buildInitCall(), http.StatusOK, `"new":false`)

		eraseHosts(c.replicas[:2]...)
		startHosts(c.replicas[:2]...)
		time.Sleep(time.Millisecond)
		c.expectReply(c.replicas[0].buildInitCall(), http.StatusConflict, "other replicas have the data")
	})
}

func TestInterruptedFoundingOfPartitionsAsksForInit(t *testing.T) {
	runPartitionedScript(t, func(*settings) {}, func(c *cluster) {
		first, second := c.replicas[:3], c.replicas[3:]
		eraseHosts(c.replicas...)
		startHosts(first...)
		c.expectReply(first[0].buildInitCall(), http.StatusGatewayTimeout, "partition "+second[0].Partition)
		startHosts(second...)
		time.Sleep(time.Minute)
		for _, r := range c.replicas {
			c.expectReply(httpCall{address: r.Listen, path: "/readyz"}, http.StatusServiceUnavailable, "`lengthwise init`")
		}
		c.expectReply(first[0].buildInitCall(), http.StatusOK, `"new":true`)
		c.requireNoError(waitUntilSuccess(c.checkReady))
		c.expectReply(second[0].buildInitCall(), http.StatusOK, `"new":false`)
	})
}

// TestInitFoundsAllPartitionsInAnyOrderOfStarts also crashes a replica of each partition around its founding.
func TestInitFoundsAllPartitionsInAnyOrderOfStarts(t *testing.T) {
	for seed := range *foundingCount {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			runPartitionedScript(t, func(initial *settings) { initial.PartitionCount = 3 }, func(c *cluster) {
				random := newRandom(seed)
				drawDelay := func() time.Duration { return time.Duration(random.Int64N(int64(2 * time.Second))) }
				eraseHosts(c.replicas...)
				entry, crashedIndex := c.replicas[random.IntN(len(c.replicas))], random.IntN(c.ReplicaCount)
				startHosts(entry)
				var starts sync.WaitGroup
				for index, r := range c.replicas {
					startDelay, crashDelay, restartDelay := drawDelay(), 2*drawDelay(), drawDelay()/4
					starts.Go(func() {
						time.Sleep(startDelay)
						if startHosts(r); r != entry && index%c.ReplicaCount == crashedIndex {
							time.Sleep(crashDelay)
							killHosts(r)
							time.Sleep(restartDelay)
							startHosts(r)
						}
					})
				}
				// The command repeats the call only after this status.
				reply := httpReply{statusCode: http.StatusGatewayTimeout}
				for callCount := 0; reply.statusCode == http.StatusGatewayTimeout && callCount < 100; callCount++ {
					time.Sleep(pollInterval)
					reply, _ = c.sendCall(entry.buildInitCall(), callTimeout)
				}
				starts.Wait()
				if reply.statusCode != http.StatusOK {
					c.t.Fatalf("init at %s: status=%d, expected 200: %s", entry.Name, reply.statusCode, reply.body)
				}
				c.requireNoError(waitUntilSuccess(c.checkReady))
			})
		})
	}
}
