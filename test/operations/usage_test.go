package operations

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"lengthwise/internal/config"
	"lengthwise/internal/testing/testutil"
	"lengthwise/internal/tools/devcluster"
)

func TestUsageLogHasEachRequestOnceAcrossCrashesAndLostDisk(t *testing.T) {
	directory := t.TempDir()
	f := startFixture(t, devcluster.Options{EditConfig: func(generated *config.Config) {
		generated.ShardCount, generated.Usage = 3, config.Usage{LogDirectory: directory, CallerMetrics: true}
		generated.Aliases = []config.Alias{{Name: "chat", Model: "sim"}}
	}})
	const requestsPerRound = 12
	requestCount := 0
	sendRound := func(gateway *devcluster.Gateway) {
		for range requestsPerRound {
			requestCount++
			call := clientCall{
				model: "chat", fields: `"user":"user-7",`,
				headers: map[string]string{"Idempotency-Key": fmt.Sprint(requestCount)},
			}
			testutil.WaitUntil(t, "the request completes", func() bool {
				return f.sendCall(gateway, call).status == http.StatusOK
			})
		}
	}
	sendRound(f.Gateways[0])
	expectedSeries := `lengthwise_caller_tokens_total{caller="team",model="sim",type="output"}`
	testutil.WaitUntil(t, "the leaders have counted each token once", func() bool {
		return f.sumSeries(expectedSeries) == 20*requestsPerRound
	})
	for index, gateway := range f.Gateways {
		gateway.Kill()
		sendRound(f.Gateways[(index+1)%len(f.Gateways)])
		if index == 1 {
			testutil.RequireNoError(t, os.RemoveAll(gateway.DataDirectory))
		}
		testutil.RequireNoError(t, gateway.Start())
		testutil.RequireNoError(t, gateway.WaitUntilReady(t.Context()))
	}
	expected := fmt.Sprintf(`{"caller":"team","user":"user-7","requested_model":"chat","model":"sim","requests":%d,`,
		requestCount)
	testutil.WaitUntil(t, "the logs have "+expected, func() bool {
		totals, err := f.tryCommand("usage", directory, "--by", "caller,user,requested_model,model")
		return err == nil && strings.HasPrefix(totals, expected) &&
			strings.HasSuffix(totals, fmt.Sprintf(`"output_tokens":%d}`+"\n", 20*requestCount))
	})

	paths, _ := filepath.Glob(filepath.Join(directory, "*"))
	distinctLines := map[string]bool{}
	for _, path := range paths {
		content, err := os.ReadFile(path)
		testutil.RequireNoError(t, err)
		testutil.ExpectEqual(t, "the log contains the prompt", false, strings.Contains(string(content), "confidential"))
		for line := range strings.Lines(string(content)) {
			if strings.HasSuffix(line, "\n") {
				distinctLines[line] = true
			}
		}
	}
	testutil.ExpectEqual(t, "number of distinct lines", requestCount, len(distinctLines))

	htmlPath := filepath.Join(t.TempDir(), "sizing.html")
	const conclusion = "This traffic needs 1 server with Lengthwise, and 1 server behind a least-loaded balancer."
	expectText(t, conclusion, f.runCommand("simulate", "--trace", directory, "--trace-rate", "1", "--compare",
		"--html", htmlPath))
	page, err := os.ReadFile(htmlPath)
	testutil.RequireNoError(t, err)
	expectText(t, conclusion, string(page))
}
