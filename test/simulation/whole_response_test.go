package simulation

import (
	"fmt"
	"net/http"
	"runtime/debug"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tidwall/gjson"

	"lengthwise/internal/testing/testutil"
)

// The logprobs of a long prompt are one value of one response, which is larger than an event or a log entry may be.
func TestScoredPromptOfAnySizeIsReturnedWhole(t *testing.T) {
	tokenCount := 66 << 10
	info, ok := debug.ReadBuildInfo()
	if ok && slices.Contains(info.Settings, debug.BuildSetting{Key: "-race", Value: "true"}) {
		tokenCount = 8 << 10
	}
	logprobs := `{"tokens":[` + strings.Repeat(`"`+strings.Repeat("a", 1024)+`",`, tokenCount) + `"b"]}`
	runConfiguredScript(t, 1, func(*cluster) {}, func(c *cluster) {
		c.servers[0].replaceProcess(func(writer http.ResponseWriter, body []byte) {
			response := `{"choices":[{"index":0,"text":"","logprobs":` + logprobs + `,"finish_reason":"length"}]}`
			if gjson.GetBytes(body, "stream").Bool() {
				response = "data: " + response + "\n\ndata: [DONE]\n\n"
			}
			fmt.Fprint(writer, response)
		})
		body, err := c.fetchBody(httpCall{
			method: http.MethodPost, address: c.listFollowers(c.findLeader())[0].Listen, path: "/v1/completions",
			body: `{"model":"sim","prompt":[1,2,3],"echo":true,"logprobs":1,"max_tokens":0}`,
		}, time.Minute)
		c.requireNoError(err)
		testutil.ExpectEqual(t, "the logprobs are whole", true, gjson.GetBytes(body, "choices.0.logprobs").Raw == logprobs)
	})
}
