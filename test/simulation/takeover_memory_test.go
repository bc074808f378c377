package simulation

import (
	"fmt"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"lengthwise/internal/testing/testutil"
	"lengthwise/internal/tools/simtext"
)

const liveBudgetBytes, livePaddingBytes = 1 << 20, 50_000

// runTakeoverScript fills the budgets of three leaders, and kills one. verify gets the bytes that run 3 s later.
func runTakeoverScript(t *testing.T, prepare func(*cluster), verify func(c *cluster, requestIDs []string, runningBytes int)) {
	runConfiguredScript(t, 1, func(c *cluster) {
		c.resize(3, 3, 96)
		c.config.Limits.MaxLiveBytes = liveBudgetBytes
	}, func(c *cluster) {
		prepare(c)
		body := fmt.Sprintf(`{"model":"sim","stream":true,"user":"%s","messages":[{"role":"user","content":"a"}],%s}`,
			strings.Repeat("a", livePaddingBytes), simtext.Reply{Nonce: 1, TokenCount: 1000}.AppendField(nil))
		var requestIDs []string
		var mutex sync.Mutex
		var calls sync.WaitGroup
		for index := range 90 {
			time.Sleep(50 * time.Millisecond)
			calls.Go(func() {
				reply, err := c.sendCall(httpCall{
					method: http.MethodPost, address: c.replicas[0].Listen, path: chatPath, body: body, idempotencyKey: fmt.Sprint(index),
				}, 20*time.Second)
				if c.checkNoError(err); reply.statusCode == http.StatusOK {
					mutex.Lock()
					defer mutex.Unlock()
					requestIDs = append(requestIDs, reply.requestID)
				}
			})
		}
		calls.Wait()
		testutil.ExpectInRange(t, "accepted bytes", 5*liveBudgetBytes/2, 3*liveBudgetBytes, len(requestIDs)*livePaddingBytes)
		c.replicas[2].killProcess(newRandom(1))
		time.Sleep(3 * time.Second)
		runningBytes := 0
		for _, requestID := range requestIDs {
			if c.readStatusField(c.replicas[0], requestID, "status").Str == "running" {
				runningBytes += livePaddingBytes
			}
		}
		verify(c, requestIDs, runningBytes)
	})
}

func TestLeadersStayWithinLiveBytesBudgetAfterTakeover(t *testing.T) {
	runTakeoverScript(t, func(*cluster) {}, func(c *cluster, requestIDs []string, runningBytes int) {
		testutil.ExpectInRange(t, "bytes of the running requests", liveBudgetBytes, 2*liveBudgetBytes, runningBytes)
		time.Sleep(12 * time.Second)
		for _, requestID := range requestIDs {
			testutil.ExpectEqual(t, "status after max_wait", "running", c.readStatusField(c.replicas[0], requestID, "status").Str)
		}
		time.Sleep(time.Minute)
		for _, requestID := range requestIDs {
			testutil.ExpectEqual(t, "status", "completed", c.readStatusField(c.replicas[0], requestID, "status").Str)
		}
	})
}

func TestTakeoverOfRequestsWithoutTokensStaysWithinBudget(t *testing.T) {
	runTakeoverScript(t, func(c *cluster) {
		for _, s := range c.servers {
			s.replaceProcess(func(writer http.ResponseWriter, _ []byte) {
				time.Sleep(12 * time.Second)
				writeDelta(writer, `{"content":" a"}`)
				writeFinishReason(writer, "stop")
			})
		}
	}, func(_ *cluster, _ []string, runningBytes int) {
		var violation error
		if runningBytes > 2*liveBudgetBytes {
			violation = fmt.Errorf("2 replicas with max_live_bytes=%d run requests of %d bytes", liveBudgetBytes, runningBytes)
		}
		testutil.ExpectKnownBug(t, `max_live_bytes=`, violation)
		time.Sleep(30 * time.Second)
	})
}
