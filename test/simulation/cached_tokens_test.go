package simulation

import (
	"fmt"
	"net/http"
	"testing"

	"github.com/tidwall/gjson"

	"lengthwise/internal/testing/testutil"
)

func TestCachedTokensAreThoseOfFirstAttempt(t *testing.T) {
	runConfiguredScript(t, 1, func(*cluster) {}, func(c *cluster) {
		c.servers[0].replaceProcess(func(writer http.ResponseWriter, body []byte) {
			isContinuation := gjson.GetBytes(body, "continue_final_message").Bool()
			promptCount, cachedCount := 100, 32
			if isContinuation {
				promptCount, cachedCount = 101, 96
			}
			fmt.Fprintf(writer, `data: {"choices":[{"delta":{"content":" a"}}],"usage":{"prompt_tokens":%d,`+
				`"completion_tokens":1,"prompt_tokens_details":{"cached_tokens":%d}}}`+"\n\n", promptCount, cachedCount)
			if isContinuation {
				writeFinishReason(writer, "stop")
			}
		})
		status := c.waitForResult(c.findLeader(), c.submitFields("key", "a", `"max_tokens":9`))
		testutil.ExpectEqual(t, "attempts and cached tokens", "[2,32]",
			status.Get("[attempt_count,usage.prompt_tokens_details.cached_tokens]").Raw)
	})
}
