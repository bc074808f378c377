package simulation

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"lengthwise/internal/testing/testutil"
	"lengthwise/internal/tools/history"
	"lengthwise/internal/tools/simserver"
)

// sendBehindPinnedReplies sends a request when the pinned replies in both slots have at most 3 s left at their speed so far.
func sendBehindPinnedReplies(t *testing.T, maxWait time.Duration, slowdownFactor float64) (statusCode int) {
	configure := func(c *cluster) {
		c.config.Pools[0].Continuation, c.config.Pools[0].Scheduler.MaxWait = "none", maxWait
	}
	runConfiguredScript(t, 1, configure, func(c *cluster) {
		c.submitReply("a", `"max_tokens":150,`, 140)
		c.submitReply("b", `"max_tokens":150,`, 140)
		time.Sleep(2 * time.Second)
		c.setFaultsOfAllServers(simserver.Faults{SlowdownFactor: slowdownFactor})
		reply, err := c.sendCall(c.replicas[0].buildChatCall("c", `"max_tokens":10,`), time.Minute)
		c.requireNoError(err)
		statusCode = reply.statusCode
	})
	return statusCode
}

// No slot becomes free within max_wait, so only a refusal keeps the promises.
func TestRequestBehindSlowedPinnedRepliesIsRefused(t *testing.T) {
	for _, factor := range []float64{10, 30} {
		testutil.ExpectEqual(t, "status", http.StatusTooManyRequests, sendBehindPinnedReplies(t, 10*time.Second, factor))
	}
}

func TestLongMaxWaitSurvivesSlowdownOfPinnedReplies(t *testing.T) {
	testutil.ExpectEqual(t, "status", http.StatusTooManyRequests, sendBehindPinnedReplies(t, 30*time.Second, 30))
}

// fullQueueFault describes a full queue that loses a server and its cell's host, on links that become slow.
type fullQueueFault struct {
	shardCount, tokenCount     int
	cutsPower, refusesWhenFull bool
	// isAccepted sends only as many streams as are accepted without a slot. Those of a deeper queue await their slots.
	isAccepted bool
}

func (fault fullQueueFault) checkQueueSurvives(t *testing.T) (violation error) {
	const faultDelay = 2 * time.Second
	configure := func(c *cluster) {
		c.SlotCount, c.ShardCount, c.RefuseWhenFull = 4, fault.shardCount, fault.refusesWhenFull
		c.config = c.buildConfig()
	}
	runConfiguredScript(t, 4, configure, func(c *cluster) {
		for _, tokenCount := range []int{300, 10, 10, 10, 10} {
			c.startBurst(20, tokenCount)
			c.clients.Wait()
		}
		host := c.findTarget(cellHost, newRandom(c.Seed))
		requestCount := 400
		if fault.isAccepted {
			requestCount = 2*c.ServerCount*c.SlotCount - 1
		}
		recorded := c.startBurst(requestCount, fault.tokenCount)
		time.Sleep(faultDelay)
		c.delayAllPeerLinks(300 * time.Millisecond)
		c.network.SetSilent(c.servers[0].name, true)
		if fault.cutsPower {
			host.cutPower(newRandom(c.Seed))
		} else {
			host.disconnectFromPeers(nil)
		}
		c.clients.Wait()
		violation = checkNoExplicitError(recorded)
		if fault.isAccepted {
			testutil.ExpectInRange(t, "accepted requests without a token at the fault",
				requestCount-c.ServerCount*c.SlotCount, requestCount, countAcceptedWithoutToken(recorded, faultDelay))
		}
	})
	return violation
}

func countAcceptedWithoutToken(recorded *history.History, offset time.Duration) (count int) {
	for _, request := range recorded.Requests {
		client := request.Clients[0]
		if first := client.Exchanges[0]; first.HttpStatus == http.StatusOK && first.ResponseTime < int64(offset) &&
			(client.FirstTokenTime == 0 || client.FirstTokenTime > int64(offset)) {
			count++
		}
	}
	return count
}

func TestAcceptedQueueSurvivesLossOfServerAndCellHostOnSlowLinks(t *testing.T) {
	for _, shardCount := range []int{1, 5} {
		fault := fullQueueFault{shardCount: shardCount, tokenCount: 200, isAccepted: true}
		testutil.ExpectEqual(t, fmt.Sprint("violation with shardCount=", shardCount), nil, fault.checkQueueSurvives(t))
	}
}

func TestFullQueueSurvivesLossOfServerAndCellHostOnSlowLinks(t *testing.T) {
	for _, tokenCount := range []int{20, 100} {
		if err := (fullQueueFault{shardCount: 1, tokenCount: tokenCount}).checkQueueSurvives(t); err != nil {
			t.Errorf("tokenCount=%d: %v", tokenCount, err)
		}
	}
}

// A start by a leader on another replica than the cell's holds a slot for three round trips.
func TestFullQueueOfSeveralShardsSurvivesFailoverOnSlowLinks(t *testing.T) {
	testutil.ExpectEqual(t, "violation", nil, fullQueueFault{shardCount: 5, tokenCount: 20}.checkQueueSurvives(t))
}

// The servers go on generating for the connections of a machine without power.
func TestQueueSurvivesOrphansInAllSlots(t *testing.T) {
	fault := fullQueueFault{shardCount: 1, tokenCount: 600, cutsPower: true, refusesWhenFull: true}
	testutil.ExpectEqual(t, "violation", nil, fault.checkQueueSurvives(t))
}

func TestAcceptedQueueSurvivesOrphansInAllSlots(t *testing.T) {
	fault := fullQueueFault{shardCount: 1, tokenCount: 600, cutsPower: true, refusesWhenFull: true, isAccepted: true}
	testutil.ExpectKnownBug(t, `start_timeout`, fault.checkQueueSurvives(t))
}

func TestBurstSurvivesLateReleaseOnRefusingEngine(t *testing.T) {
	for _, burst := range []struct{ slotCount, requestCount int }{{2, 80}, {8, 80}, {8, 37}, {8, 33}} {
		t.Run(fmt.Sprintf("%+v", burst), func(t *testing.T) {
			configure := func(c *cluster) {
				c.SlotCount, c.quirks.ReleaseDelay, c.RefuseWhenFull = burst.slotCount, 3*time.Second, true
				c.config = c.buildConfig()
			}
			runConfiguredScript(t, 4, configure, func(c *cluster) {
				c.startBurst(8, 20)
				c.clients.Wait()
				recorded := c.startBurst(burst.requestCount, 300)
				c.clients.Wait()
				c.checkNoError(checkNoExplicitError(recorded))
			})
		})
	}
}
