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
				c.submitReply("key", "", 4000)
				time.Sleep(time.Minute)
				var violation error
				if actual := crashCount.Load(); actual > maxAttempts {
					violation = fmt.Errorf("crashes: expected at most %d, actual %d", maxAttempts, actual)
				}
				testutil.ExpectKnownBug(c.t, violation)
			})
		})
	}
}
