package simulation

import (
	"net/http"
	"testing"
	"time"

	"lengthwise/internal/tools/simserver"
	"lengthwise/internal/tools/simtext"
)

// The whole probe of vLLM takes 3 s without a slowdown, and its result for reasoning less than half of that.
func TestReasoningThatIsInheritedDuringSlowProbeIsContinued(t *testing.T) {
	for name, testCase := range map[string]struct {
		maxWait        time.Duration
		slowdownFactor float64
	}{
		"near deadline": {3 * time.Second, 1},
		"slow servers":  {10 * time.Second, 2.5},
	} {
		configure := func(c *cluster) {
			var err error
			c.quirks, err = simserver.GetEngineQuirks("vllm")
			c.requireNoError(err)
			pool := &c.config.Pools[0]
			pool.Continuation, pool.ReasoningContinuation, pool.Scheduler.MaxWait = "probed", "auto", testCase.maxWait
		}
		t.Run(name, func(t *testing.T) {
			runConfiguredScript(t, 4, configure, func(c *cluster) {
				setFaults := func(faults simserver.Faults) {
					for _, s := range c.servers {
						c.requireNoError(s.process.SetFaults(faults))
					}
				}
				setFaults(simserver.Faults{Hang: true})
				reply := simtext.Reply{Nonce: 1, TokenCount: 400, ReasoningTokenCount: 300}
				submission := c.replicas[0].buildKeyedRequest()
				submission.body = `{"model":"sim","stream":true,"messages":[{"role":"user","content":"a"}],` +
					string(reply.AppendField(nil)) + `}`
				c.clients.Go(func() { _, _ = c.sendCall(submission, time.Minute) }) // The restart aborts it.
				for _, uptime := range []time.Duration{time.Second / 2, 9 * time.Second} {
					time.Sleep(uptime)
					for _, r := range c.replicas {
						r.killProcess(newRandom(1))
					}
					setFaults(simserver.Faults{SlowdownFactor: testCase.slowdownFactor})
					for _, r := range c.replicas {
						r.startProcess()
					}
				}
				time.Sleep(time.Minute)
				c.expectState(c.requireStatus(submission, http.StatusOK).requestID, `["completed",3]`)
			})
		})
	}
}
