package simulation

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/tidwall/gjson"

	"lengthwise/internal/testing/testutil"
	"lengthwise/internal/tools/simtext"
)

// sendOverflowingReply kills the server with the longest context, and asks for a reply that exceeds the others.
// The server returns after 30 s.
func sendOverflowingReply(t *testing.T, fields string) (statusCode int, body []byte) {
	runConfiguredScript(t, 3, setContextLengths(400), func(c *cluster) {
		time.Sleep(3 * time.Second)
		c.servers[0].killProcess()
		time.Sleep(5 * time.Second)
		c.clients.Go(func() {
			time.Sleep(30 * time.Second)
			c.servers[0].startProcess()
		})
		reply, err := c.sendCall(httpCall{
			method: http.MethodPost, address: c.replicas[0].Listen, path: chatPath,
			body: fmt.Sprintf(`{"model":"sim","messages":[{"role":"user","content":"a"}],%s%s}`,
				fields, simtext.Reply{Nonce: 1, TokenCount: 600}.AppendField(nil)),
		}, 5*time.Minute)
		c.requireNoError(err)
		statusCode, body = reply.statusCode, reply.body
		c.clients.Wait()
	})
	return statusCode, body
}

func TestFallbackToShorterContextTruncatesNoReply(t *testing.T) {
	for _, fields := range []string{"", `"response_format":{"type":"json_object"},`} {
		_, body := sendOverflowingReply(t, fields)
		actual := gjson.GetBytes(body, "[choices.0.finish_reason,usage.completion_tokens,error.code]").Raw
		testutil.ExpectEqual(t, "finish reason and token count with fields="+fields, `["stop",600]`, actual)
	}
}

func TestPinnedStreamDoesNotFallBackToShorterContext(t *testing.T) {
	statusCode, _ := sendOverflowingReply(t, `"stream":true,"response_format":{"type":"json_object"},`)
	testutil.ExpectEqual(t, "status", http.StatusTooManyRequests, statusCode)
}

func TestSeveralChoicesDoNotFallBackToShorterContext(t *testing.T) {
	statusCode, _ := sendOverflowingReply(t, `"n":2,`)
	testutil.ExpectEqual(t, "status", http.StatusTooManyRequests, statusCode)
}

// setUnderestimatedPrompts makes the shorter servers reject prompts whose estimate fits, as if those had more tokens.
func setUnderestimatedPrompts(maxInputTokenCount int) func(*cluster) {
	return func(c *cluster) {
		setContextLengths(1000)(c)
		for _, s := range c.servers[1:] {
			s.maxInputTokenCount = maxInputTokenCount
		}
	}
}

// expectSurvivalWithoutLongestContext sends prompts that only a server shows to need the context of one that is down.
// They run if it returns within max_wait, and otherwise end in start_timeout. They are never rejected as too long.
func (c *cluster) expectSurvivalWithoutLongestContext(promptTokenCount int) {
	time.Sleep(3 * time.Second)
	for _, fields := range []string{"", `"response_format":{"type":"json_object"},`} {
		call := c.replicas[0].buildChatCall(strings.Repeat(" abc", promptTokenCount), fields)
		for _, returnsInTime := range []bool{true, false} {
			c.servers[0].killProcess()
			time.Sleep(time.Minute)
			expectedStatus, delay := http.StatusOK, 3*time.Second
			if !returnsInTime {
				expectedStatus, delay = http.StatusGatewayTimeout, 12*time.Second
			}
			c.clients.Go(func() {
				time.Sleep(delay)
				c.servers[0].startProcess()
			})
			reply, err := c.sendCall(call, 11*time.Second)
			c.requireNoError(err)
			testutil.ExpectEqual(c.t, "status", expectedStatus, reply.statusCode)
			c.clients.Wait()
			time.Sleep(5 * time.Second)
		}
	}
}

func TestUnderestimatedPromptSurvivesOutageOfLongestContext(t *testing.T) {
	for _, serverCount := range []int{3, twoCellServerCount} {
		configure := func(c *cluster) {
			c.SlotCount = 32
			c.config = c.buildConfig()
			setUnderestimatedPrompts(500)(c)
		}
		runConfiguredScript(t, serverCount, configure, func(c *cluster) {
			c.expectSurvivalWithoutLongestContext(600)
		})
	}
}

// The prompt has four times its estimated size, as digits do with a tokenizer that gives each a token.
func TestPromptOfOverTwiceItsEstimateSurvivesOutageOfLongestContext(t *testing.T) {
	runConfiguredScript(t, 3, setUnderestimatedPrompts(250), func(c *cluster) {
		c.expectSurvivalWithoutLongestContext(300)
	})
}

// A request that cannot start must be refused, and not accepted and then failed.
func TestUnderestimatedPromptIsRefusedWithoutLongestContext(t *testing.T) {
	runConfiguredScript(t, 3, setUnderestimatedPrompts(500), func(c *cluster) {
		time.Sleep(3 * time.Second)
		c.servers[0].killProcess()
		time.Sleep(5 * time.Second)
		reply, err := c.sendCall(c.replicas[0].buildChatCall(strings.Repeat(" abc", 600), ""), time.Minute)
		c.requireNoError(err)
		var violation error
		if reply.statusCode != http.StatusTooManyRequests {
			violation = fmt.Errorf("status=%d body=%s, expected 429", reply.statusCode, reply.body)
		}
		testutil.ExpectKnownBug(c.t, `status=504 .*start_timeout`, violation)
	})
}

func TestRejectedPromptMakesItsLikeRefusedWithoutLongestContext(t *testing.T) {
	runConfiguredScript(t, 3, setUnderestimatedPrompts(500), func(c *cluster) {
		time.Sleep(3 * time.Second)
		c.servers[0].killProcess()
		time.Sleep(5 * time.Second)
		counts := c.sendLongPrompts(20, time.Millisecond)
		testutil.ExpectEqual(t, "refused requests", 19, counts[http.StatusTooManyRequests])
	})
}

// sendLongPrompts sends requests whose estimate, but not its double, fits 1,000 tokens. It counts their statuses.
func (c *cluster) sendLongPrompts(requestCount int, interval time.Duration) map[int]int {
	statusCodes := make([]int, requestCount)
	for index := range statusCodes {
		c.clients.Go(func() {
			reply, err := c.sendCall(httpCall{
				method: http.MethodPost, address: c.replicas[0].Listen, path: chatPath,
				body: fmt.Sprintf(`{"model":"sim","messages":[{"role":"user","content":"%d%s"}],"max_tokens":300,%s}`,
					index, strings.Repeat(" abc", 600), simtext.Reply{Nonce: 1, TokenCount: 250}.AppendField(nil)),
			}, 5*time.Minute)
			c.checkNoError(err)
			statusCodes[index] = reply.statusCode
		})
		time.Sleep(interval)
	}
	c.clients.Wait()
	counts := map[int]int{}
	for _, statusCode := range statusCodes {
		counts[statusCode]++
	}
	return counts
}

func TestBurstOfUnderestimatedPromptsIsServedOrRefused(t *testing.T) {
	configure := func(c *cluster) {
		c.SlotCount = 16
		c.config = c.buildConfig()
		c.config.Pools[0].Servers[0].Slots = 2
		setUnderestimatedPrompts(500)(c)
	}
	runConfiguredScript(t, 12, configure, func(c *cluster) {
		time.Sleep(3 * time.Second)
		counts := c.sendLongPrompts(150, time.Millisecond)
		testutil.ExpectEqual(c.t, "served or refused", 150, counts[http.StatusOK]+counts[http.StatusTooManyRequests])
		testutil.ExpectEqual(c.t, "the longest context's slots are used", true, counts[http.StatusOK] >= 2)
	})
}

// A prompt counts against the longest context only until its first token, which takes about 200 ms.
func TestLongPromptsFillIdleServersWithShorterContext(t *testing.T) {
	runConfiguredScript(t, 12, setContextLengths(1000), func(c *cluster) {
		time.Sleep(3 * time.Second)
		c.sendLongPrompts(2, 0) // Admission needs a prefill sample to queue for the longest context.
		c.clients.Go(func() {
			time.Sleep(5 * time.Second)
			runningCount := 0
			for _, s := range c.servers {
				runningCount += s.process.GetStatus().RunningCount
			}
			testutil.ExpectEqual(c.t, "occupied slots", 24, runningCount)
		})
		testutil.ExpectEqual(c.t, "served requests", 24, c.sendLongPrompts(24, 150*time.Millisecond)[http.StatusOK])
	})
}

// Each of the 24 requests has a free slot on a server that fits it.
func TestBurstOfLongPromptsFillsIdleServersWithShorterContext(t *testing.T) {
	runConfiguredScript(t, 12, setContextLengths(1000), func(c *cluster) {
		time.Sleep(3 * time.Second)
		c.sendLongPrompts(2, 0)
		counts := c.sendLongPrompts(24, 50*time.Millisecond)
		testutil.ExpectEqual(c.t, "served requests", 24, counts[http.StatusOK])
	})
}

func TestStartedStreamWaitsForItsOwnContext(t *testing.T) {
	runConfiguredScript(t, 3, setContextLengths(1200), func(c *cluster) {
		time.Sleep(3 * time.Second)
		id := c.submitAndDisconnect(strings.Repeat(" abc", 600), 200, "a")
		time.Sleep(2 * time.Second)
		c.servers[0].killProcess()
		time.Sleep(10 * time.Second)
		c.expectState(id, `["paused",1]`)
		c.servers[0].startProcess()
		time.Sleep(10 * time.Second)
		c.expectState(id, `["completed",2]`)
	})
}
