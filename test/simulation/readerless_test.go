package simulation

import (
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/tidwall/gjson"

	"lengthwise/internal/testing/testutil"
	"lengthwise/internal/tools/simtext"
)

func (c *cluster) countRunningAttempts() (count int) {
	for _, s := range c.servers {
		count += s.process.GetStatus().RunningCount
	}
	return count
}

// readText reads a chat stream to its end.
func (c *cluster) readText(method, path, body string) string {
	request, err := http.NewRequestWithContext(c.ctx, method, "http://"+c.replicas[1].Listen+path, strings.NewReader(body))
	c.checkNoError(err)
	request.Header.Set("Authorization", "Bearer "+apiKey)
	response, err := c.client.Do(request)
	if !c.checkNoError(err) {
		return ""
	}
	defer response.Body.Close()
	stream, err := io.ReadAll(response.Body)
	c.checkNoError(err)
	var text strings.Builder
	for line := range strings.Lines(string(stream)) {
		if data, isData := strings.CutPrefix(line, "data: "); isData {
			text.WriteString(gjson.Get(data, "choices.0.delta.content").Str)
		}
	}
	return text.String()
}

func TestClosedKeylessStreamFreesSlotAndStaysResumable(t *testing.T) {
	const tokenCount = 600
	runScript(t, func(c *cluster, _, _ *replica) {
		resumedID, abandonedID := c.submitAndDisconnect("a", tokenCount, ""), c.submitAndDisconnect("b", tokenCount, "")
		testutil.ExpectEqual(t, "running attempts at the close", 2, c.countRunningAttempts())
		time.Sleep(3 * time.Second)
		testutil.ExpectEqual(t, "running attempts after 3 s", 0, c.countRunningAttempts())
		time.Sleep(20 * time.Second)
		testutil.ExpectEqual(t, "running attempts after 23 s", 0, c.countRunningAttempts())
		text := c.readText(http.MethodGet, requestsPath+resumedID+"/stream", "")
		c.requireNoError(simtext.VerifyText(simtext.Reply{Nonce: 1, TokenCount: tokenCount}, text))
		c.expectState(resumedID, `["completed",2]`)
		c.expectState(abandonedID, `["failed",1,"cancelled"]`)
	})
}

func TestKeyedAndPolledRequestsKeepRunning(t *testing.T) {
	runScript(t, func(c *cluster, _, _ *replica) {
		keyedID, polledID := c.submitAndDisconnect("a", 600, "key"), c.submitAndDisconnect("b", 600, "")
		c.expectState(polledID, `["running",1]`)
		time.Sleep(25 * time.Second)
		c.expectState(keyedID, `["completed",1]`)
		c.expectState(polledID, `["completed",1]`)
	})
}

func TestReaderlessAndFlexRequestsYield(t *testing.T) {
	buildBody := func(fields string, tokenCount int) string {
		return fmt.Sprintf(`{"model":"sim","stream":true,%s"messages":[{"role":"user","content":"a"}],%s}`,
			fields, simtext.Reply{Nonce: 1, TokenCount: tokenCount}.AppendField(nil))
	}
	// By length alone the scheduler would pause the other reply, which has run longer and has more left.
	starters := map[string]func(c *cluster){
		"readerless": func(c *cluster) { c.submitAndDisconnect("a", 400, "") },
		"flex": func(c *cluster) {
			c.processes.Go(func() {
				c.readText(http.MethodPost, chatPath, buildBody(`"max_tokens":400,"service_tier":"flex",`, 400))
			})
		},
	}
	for name, startLowPriority := range starters {
		runConfiguredScript(t, 1, func(*cluster) {}, func(c *cluster) {
			durations := make(chan time.Duration)
			readReply := func(tokenCount int) time.Duration {
				startTime := time.Now()
				c.checkNoError(simtext.VerifyText(simtext.Reply{Nonce: 1, TokenCount: tokenCount}, c.readText(http.MethodPost, chatPath, buildBody("", tokenCount))))
				return time.Since(startTime)
			}
			idleDuration := readReply(1500)
			go func() { durations <- readReply(1500) }()
			time.Sleep(20 * time.Second)
			startLowPriority(c)
			time.Sleep(4 * time.Second)
			readReply(150)
			testutil.ExpectInRange(t, name+": duration of the other reply", 0, idleDuration+time.Second, <-durations)
		})
	}
}
