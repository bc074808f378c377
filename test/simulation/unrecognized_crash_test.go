package simulation

import (
	"fmt"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"lengthwise/internal/testing/testutil"
)

// As in TestDistantCrashesExhaustAttempts, each attempt crashes its server, but no health check is refused.
func TestUnrecognizedCrashesExhaustAttempts(t *testing.T) {
	const serverCount, maxAttempts = 8, 5
	for _, testCase := range []struct {
		name         string
		sidecarCount int
		crash        func(s *server)
	}{
		{"sidecar is killed too", serverCount, func(s *server) {
			s.sidecar.killProcess()
			s.cluster.network.Crash(s.name)
		}},
		{"health check is unanswered", 0, func(s *server) { s.cluster.network.SetSilent(s.name, true) }},
	} {
		t.Run(testCase.name, func(t *testing.T) {
			configure := func(c *cluster) {
				c.addSidecars(testCase.sidecarCount)
				c.config = c.buildConfig()
			}
			runConfiguredScript(t, serverCount, configure, func(c *cluster) {
				var crashCount atomic.Int32
				for _, s := range c.servers {
					s.replaceProcess(func(writer http.ResponseWriter, _ []byte) {
						for range 300 {
							writeDelta(writer, `{"content":" a"}`)
						}
						time.Sleep(time.Second)
						crashCount.Add(1)
						testCase.crash(s)
					})
				}
				id := c.submitReply("key", "", 4000)
				time.Sleep(time.Minute)
				testutil.ExpectEqual(t, "crashed servers", maxAttempts, crashCount.Load())
				c.expectState(id, `["failed",5,"attempts_exhausted"]`)
			})
		})
	}
}

// Each attempt crashes the engine, whose /health passes again before the cell checks it.
func TestCrashesBehindPassingHealthCheckExhaustAttempts(t *testing.T) {
	const maxAttempts = 5
	runConfiguredScript(t, 8, func(*cluster) {}, func(c *cluster) {
		var crashCount atomic.Int32
		for _, s := range c.servers {
			s.replaceProcess(func(writer http.ResponseWriter, _ []byte) {
				for range 300 {
					writeDelta(writer, `{"content":" a"}`)
				}
				time.Sleep(time.Second)
				crashCount.Add(1)
				panic(http.ErrAbortHandler)
			})
		}
		id := c.submitReply("key", `"max_tokens":4000,`, 4000)
		c.waitForResult(c.replicas[0], id)
		time.Sleep(2 * time.Second)
		var violation error
		if actual := crashCount.Load(); actual > maxAttempts {
			violation = fmt.Errorf("crashes: expected at most %d, actual %d", maxAttempts, actual)
		}
		testutil.ExpectKnownBug(t, `^crashes: expected at most 5, actual \d+$`, violation)
	})
}
