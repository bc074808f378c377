package cluster

import (
	"bufio"
	"bytes"
	"context"
	"flag"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidwall/gjson"

	"lengthwise/internal/testing/devclustertest"
	"lengthwise/internal/tools/devcluster"
)

const (
	largePromptBytes = 2 << 20
	instantToken     = "first-token"
)

var promptFiles = flag.String("prompt-files", "../../internal/*/*.go", "glob pattern of the files whose text fills the benchmarks' prompts")

var promptFormats = map[string]string{
	"completions": `"prompt":%s`, "chat/completions": `"messages":[{"role":"user","content":%s}]`, "responses": `"input":%s`,
}

// startInstantCluster starts three replicas of 4 processors and a server that takes no time, so that all latency is the gateway's.
func startInstantCluster(b *testing.B) *devcluster.Cluster {
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		_, _ = io.Copy(io.Discard, request.Body)
		_, _ = fmt.Fprintf(writer, "data: {\"choices\":[{\"delta\":{\"content\":%q},\"finish_reason\":\"stop\"}]}\n\ndata: [DONE]\n\n", instantToken)
	}))
	b.Cleanup(server.Close)
	return devclustertest.StartCluster(b, devcluster.Options{ServerURLs: []string{server.URL}, SlotCount: 256, Environment: []string{"GOMAXPROCS=4"}})
}

func buildPromptBody(b *testing.B, endpoint string, promptBytes int) []byte {
	paths, _ := filepath.Glob(*promptFiles)
	var text []byte
	for _, path := range paths {
		content, _ := os.ReadFile(path) // An unreadable file adds no text.
		text = append(text, content...)
	}
	if len(text) == 0 {
		b.Fatalf("prompt-files=%q matches no text", *promptFiles)
	}
	prompt := strings.ToValidUTF8(string(bytes.Repeat(text, 1+promptBytes/len(text))[:promptBytes]), "")
	return fmt.Appendf(nil, `{"model":"sim","stream":true,`+promptFormats[endpoint]+`}`, gjson.AppendJSONString(nil, prompt))
}

// measureFirstToken returns the time until the server's token arrives.
func measureFirstToken(gateway *devcluster.Gateway, endpoint string, body []byte) (time.Duration, error) {
	startTime := time.Now()
	response, err := http.Post(gateway.URL+"/v1/"+endpoint, "application/json", bytes.NewReader(body))
	if err != nil {
		return 0, err
	}
	defer response.Body.Close()
	for lines := bufio.NewScanner(response.Body); lines.Scan(); {
		if elapsed := time.Since(startTime); strings.Contains(lines.Text(), instantToken) {
			_, err := io.Copy(io.Discard, response.Body)
			return elapsed, err
		}
	}
	return 0, fmt.Errorf("status %d without the token %q", response.StatusCode, instantToken)
}

func reportFirstTokenTimes(b *testing.B, cluster *devcluster.Cluster, endpoint string, body []byte) {
	var durations []time.Duration
	for b.Loop() {
		elapsed, err := measureFirstToken(cluster.Gateways[len(durations)%len(cluster.Gateways)], endpoint, body)
		if err != nil {
			b.Fatal(err)
		}
		durations = append(durations, elapsed)
		time.Sleep(10*time.Millisecond - elapsed)
	}
	slices.Sort(durations)
	for _, percentile := range []int{50, 90, 99} {
		b.ReportMetric(durations[len(durations)*percentile/100].Seconds()*1000, fmt.Sprintf("p%d-ms", percentile))
	}
}

func BenchmarkFirstTokenByPromptSize(b *testing.B) {
	cluster := startInstantCluster(b)
	for endpoint := range promptFormats {
		for _, promptBytes := range []int{100, 48 << 10, largePromptBytes} {
			b.Run(fmt.Sprintf("%s/%d", endpoint, promptBytes), func(b *testing.B) {
				reportFirstTokenTimes(b, cluster, endpoint, buildPromptBody(b, endpoint, promptBytes))
			})
		}
	}
}

// Six clients each send a large prompt once per interval, or without a pause.
func BenchmarkSmallRequestBesideLargePrompts(b *testing.B) {
	const endpoint, clientCount = "chat/completions", 6
	for _, interval := range []time.Duration{1200 * time.Millisecond, 0} {
		b.Run("interval="+interval.String(), func(b *testing.B) {
			cluster, largeBody := startInstantCluster(b), buildPromptBody(b, endpoint, largePromptBytes)
			var clients sync.WaitGroup
			var largeCount atomic.Int64
			ctx, stop := context.WithCancel(b.Context())
			defer clients.Wait()
			defer stop()
			for index := range clientCount {
				clients.Go(func() {
					for time.Sleep(interval * time.Duration(index) / clientCount); ctx.Err() == nil; largeCount.Add(1) {
						elapsed, err := measureFirstToken(cluster.Gateways[index%len(cluster.Gateways)], endpoint, largeBody)
						if err != nil {
							b.Error(err)
						}
						time.Sleep(interval - elapsed)
					}
				})
			}
			reportFirstTokenTimes(b, cluster, endpoint, buildPromptBody(b, endpoint, 100))
			b.ReportMetric(float64(largeCount.Load())/b.Elapsed().Seconds(), "large/s")
		})
	}
}
