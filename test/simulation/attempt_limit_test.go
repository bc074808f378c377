package simulation

import (
	"net/http"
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
