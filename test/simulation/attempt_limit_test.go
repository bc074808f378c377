package simulation

import (
	"fmt"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"lengthwise/internal/testing/testutil"
	"lengthwise/internal/tools/simserver"
)

func TestTwoCrashesDuringPrefillFailRequestOnlyAtItsLimit(t *testing.T) {
	const completed, exhausted = `["completed"]`, `["failed","attempts_exhausted"]`
	for _, testCase := range []struct {
		serverCount, maxAttempts int
		expected                 string
	}{{3, 3, completed}, {8, 0, completed}, {3, 0, exhausted}, {8, 2, exhausted}} {
		configure := func(c *cluster) { c.config.Pools[0].MaxAttempts = testCase.maxAttempts }
		runConfiguredScript(t, testCase.serverCount, configure, func(c *cluster) {
			var attemptCount atomic.Int32
			for _, s := range c.servers {
				s.replaceProcess(func(writer http.ResponseWriter, _ []byte) {
					if time.Sleep(100 * time.Millisecond); attemptCount.Add(1) <= 2 {
						c.network.Crash(s.name)
					}
					writeDelta(writer, `{"content":"a"}`)
					writeFinishReason(writer, "stop")
				})
			}
			status := c.waitForResult(c.replicas[0], c.submitReply("key", "", 1))
			testutil.ExpectEqual(t, "state", testCase.expected, status.Get("[status,error.code]").Raw)
		})
	}
}

func TestOnlyFailuresWithLittleProgressExhaustAttempts(t *testing.T) {
	for cutTokenCount, expected := range map[int]string{300: `["completed"]`, 30: `["failed","attempts_exhausted"]`} {
		runConfiguredScript(t, 4, func(*cluster) {}, func(c *cluster) {
			for _, s := range c.servers {
				c.requireNoError(s.process.SetFaults(simserver.Faults{CutAfterTokenCount: cutTokenCount}))
			}
			status := c.waitForResult(c.replicas[0], c.submitReply("key", "", 2000))
			testutil.ExpectEqual(t, "state", expected, status.Get("[status,error.code]").Raw)
		})
	}
}

// Each attempt crashes its server after enough tokens to separate other failures.
func TestDistantCrashesExhaustAttempts(t *testing.T) {
	for _, sidecarCount := range []int{0, 8} {
		configure := func(c *cluster) {
			c.addSidecars(sidecarCount)
			c.config = c.buildConfig()
		}
		runConfiguredScript(t, 8, configure, func(c *cluster) {
			var crashCount atomic.Int32
			for _, s := range c.servers {
				s.replaceProcess(func(writer http.ResponseWriter, _ []byte) {
					for range 300 {
						writeDelta(writer, `{"content":" a"}`)
					}
					time.Sleep(time.Second)
					crashCount.Add(1)
					c.network.Crash(s.name)
				})
			}
			id := c.submitReply("key", "", 4000)
			time.Sleep(20 * time.Second)
			testutil.ExpectEqual(t, "crashed servers", 5, crashCount.Load())
			c.expectState(id, `["failed",5,"attempts_exhausted"]`)
		})
	}
}

// The server hangs for a minute. Only an abort that cannot fail the request may precede its recovery.
func TestLastAttemptLeavesHungServerOnlyAfterFailureReset(t *testing.T) {
	for _, testCase := range []struct {
		name                                      string
		maxAttempts, tokenCount, expectedAttempts int
	}{
		{"after the reset", 2, 400, 3},
		{"before the reset", 2, 150, 2},
		{"only attempt", 1, 400, 1},
	} {
		t.Run(testCase.name, func(t *testing.T) {
			configure := func(c *cluster) {
				c.addSidecars(4)
				c.config = c.buildConfig()
				c.config.Pools[0].MaxAttempts = testCase.maxAttempts
			}
			runConfiguredScript(t, 4, configure, func(c *cluster) {
				id := c.submitReply("key", "", 1000)
				waitForTokens := func(tokenCount int) {
					for c.readStatusField(c.replicas[0], id, "output_tokens").Int() < int64(tokenCount) {
						time.Sleep(100 * time.Millisecond)
					}
				}
				// The earlier attempt's tokens do not count toward the reset.
				if waitForTokens(150); testCase.maxAttempts > 1 {
					c.network.Crash(c.findBusiestServer().name)
				}
				waitForTokens(150 + testCase.tokenCount)
				hungServer := c.findBusiestServer().process
				c.requireNoError(hungServer.SetFaults(simserver.Faults{Hang: true}))
				time.Sleep(time.Minute)
				c.requireNoError(hungServer.SetFaults(simserver.Faults{}))
				c.waitForResult(c.replicas[0], id)
				c.expectState(id, fmt.Sprintf(`["completed",%d]`, testCase.expectedAttempts))
			})
		})
	}
}

// Each of two cells has one server with enough context. The one that gets the request first cuts every stream.
func TestRequestLeavesCellWhoseOnlySuitableServerFails(t *testing.T) {
	configure := func(c *cluster) {
		hasSuitableServer := map[int]bool{}
		for index, s := range c.servers {
			s.contextLength = 400
			if cellIndex := c.findCell(c.servers[index]); !hasSuitableServer[cellIndex] {
				hasSuitableServer[cellIndex], s.contextLength = true, 4096
			}
		}
	}
	runConfiguredScript(t, twoCellServerCount, configure, func(c *cluster) {
		time.Sleep(3 * time.Second)
		id := c.submitAndDisconnect(strings.Repeat(" abc", 600), 200, "a")
		time.Sleep(time.Second)
		c.requireNoError(c.findBusiestServer().process.SetFaults(simserver.Faults{CutAfterTokenCount: 1}))
		actual := c.waitForResult(c.replicas[0], id).Get("[status,error.code]").Raw
		testutil.ExpectEqual(t, "state", `["completed"]`, actual)
	})
}
