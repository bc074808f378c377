package cluster

import (
	"bufio"
	"bytes"
	"context"
	"crypto/rand"
	"encoding/base64"
	"flag"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"lengthwise/internal/testing/devclustertest"
	"lengthwise/internal/testing/testutil"
	"lengthwise/internal/tools/devcluster"
)

const (
	largePromptBytes = 2 << 20
	uploadBytes      = 400_000
	instantToken     = "first-token"
)

var replicaProcessors = flag.Int("replica-processors", 4, "GOMAXPROCS of each replica in the benchmarks")

var gatewayBinary = flag.String("gateway-binary", "", "build of the replicas in the benchmarks; the default is the current code")

// startInstantCluster starts three replicas and a server that takes no time, so that all latency is the gateway's.
func startInstantCluster(b *testing.B) *devcluster.Cluster {
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		_, _ = io.Copy(io.Discard, request.Body)
		choice := `"delta":{"content":"` + instantToken + `"}`
		if request.URL.Path == "/v1/completions" {
			choice = `"text":"` + instantToken + `"`
		}
		_, _ = fmt.Fprintf(writer, "data: {\"choices\":[{%s,\"finish_reason\":\"stop\"}]}\n\ndata: [DONE]\n\n", choice)
	}))
	b.Cleanup(server.Close)
	return devclustertest.StartCluster(b, devcluster.Options{
		ServerURLs: []string{server.URL}, SlotCount: 256, GatewayBinary: *gatewayBinary,
		Environment: []string{fmt.Sprint("GOMAXPROCS=", *replicaProcessors)},
	})
}

// measureFirstToken returns the time until the server's token arrives.
func measureFirstToken(gateway *devcluster.Gateway, endpoint string, body []byte) (time.Duration, error) {
	startTime := time.Now()
	request, _ := http.NewRequest(http.MethodPost, gateway.URL+"/v1/"+endpoint, bytes.NewReader(body))
	request.Header.Set("Idempotency-Key", rand.Text())
	response, err := http.DefaultClient.Do(request)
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
	reportPercentiles(b, durations)
}

func reportPercentiles(b *testing.B, durations []time.Duration) {
	slices.Sort(durations)
	for _, percentile := range []int{50, 90, 99} {
		b.ReportMetric(durations[len(durations)*percentile/100].Seconds()*1000, fmt.Sprintf("p%d-ms", percentile))
	}
}

// buildUniqueBody returns a chat request that shares no chunk with another and hardly compresses, like an image.
func buildUniqueBody(promptBytes int) []byte {
	random := make([]byte, promptBytes*3/4)
	_, _ = rand.Read(random)
	body := base64.StdEncoding.AppendEncode([]byte(`{"model":"sim","stream":true,"messages":[{"role":"user","content":"`), random)
	return append(body, `"}]}`...)
}

// Six clients each send a large prompt once per interval, or without a pause.
func BenchmarkSmallRequestBesideLargePrompts(b *testing.B) {
	const endpoint, clientCount = "chat/completions", 6
	for _, interval := range []time.Duration{1200 * time.Millisecond, 0} {
		b.Run("interval="+interval.String(), func(b *testing.B) {
			cluster := startInstantCluster(b)
			var clients sync.WaitGroup
			var largeCount atomic.Int64
			ctx, stop := context.WithCancel(b.Context())
			defer clients.Wait()
			defer stop()
			for index := range clientCount {
				clients.Go(func() {
					for time.Sleep(interval * time.Duration(index) / clientCount); ctx.Err() == nil; largeCount.Add(1) {
						elapsed, err := measureFirstToken(cluster.Gateways[index%len(cluster.Gateways)], endpoint, buildUniqueBody(largePromptBytes))
						if err != nil {
							b.Error(err)
						}
						time.Sleep(interval - elapsed)
					}
				})
			}
			reportFirstTokenTimes(b, cluster, endpoint, buildUniqueBody(100))
			b.ReportMetric(float64(largeCount.Load())/b.Elapsed().Seconds(), "large/s")
		})
	}
}

// uploadRecorder sends keyed prompts of uploadBytes and records the time until each status.
type uploadRecorder struct {
	cluster   *devcluster.Cluster
	client    http.Client
	sentCount atomic.Int64
	mutex     sync.Mutex
	durations map[int][]time.Duration
}

func (recorder *uploadRecorder) sendUpload() {
	index, gateways := int(recorder.sentCount.Add(1)), recorder.cluster.Gateways
	request, _ := http.NewRequest(http.MethodPost, gateways[index%len(gateways)].URL+"/v1/chat/completions", bytes.NewReader(buildUniqueBody(uploadBytes)))
	request.Header.Set("Idempotency-Key", fmt.Sprint(index))
	startTime, status := time.Now(), 0
	response, err := recorder.client.Do(request)
	elapsed := time.Since(startTime)
	if err == nil {
		_, _ = io.Copy(io.Discard, response.Body)
		status, _ = response.StatusCode, response.Body.Close()
	}
	recorder.mutex.Lock()
	defer recorder.mutex.Unlock()
	recorder.durations[status] = append(recorder.durations[status], elapsed)
}

func sumTerms(b *testing.B, cluster *devcluster.Cluster) (sum uint64) {
	status, err := cluster.Gateways[0].GetStatus(b.Context())
	testutil.RequireNoError(b, err)
	for _, shard := range status.Shards {
		sum += shard.Term
	}
	return sum
}

// BenchmarkByteOverload finds the saturating rate with 24 closed-loop clients, and then offers twice as much.
func BenchmarkByteOverload(b *testing.B) {
	const probeTime, overloadTime = 5 * time.Second, 15 * time.Second
	cluster := startInstantCluster(b)
	recorder := &uploadRecorder{cluster: cluster, durations: map[int][]time.Duration{}}
	recorder.client.Transport = &http.Transport{MaxIdleConnsPerHost: 1000}
	time.Sleep(probeTime) // Leadership spreads over the replicas.
	var clients sync.WaitGroup
	for range 24 {
		clients.Go(func() {
			for deadline := time.Now().Add(probeTime); time.Now().Before(deadline); {
				recorder.sendUpload()
			}
		})
	}
	clients.Wait()
	saturatingRate, initialTerms := float64(len(recorder.durations[http.StatusOK]))/probeTime.Seconds(), sumTerms(b, cluster)
	clear(recorder.durations)
	startTime, offeredCount := time.Now(), int(2*saturatingRate*overloadTime.Seconds())
	for index := range offeredCount {
		time.Sleep(time.Until(startTime.Add(overloadTime * time.Duration(index) / time.Duration(offeredCount))))
		clients.Go(recorder.sendUpload)
	}
	clients.Wait()
	b.ReportMetric(saturatingRate*uploadBytes/1e6, "saturating-MB/s")
	b.ReportMetric(float64(len(recorder.durations[http.StatusOK]))*uploadBytes/1e6/time.Since(startTime).Seconds(), "accepted-MB/s")
	b.ReportMetric(float64(sumTerms(b, cluster)-initialTerms), "elections")
	for status, durations := range recorder.durations {
		slices.Sort(durations)
		b.ReportMetric(float64(len(durations)), fmt.Sprintf("%d-count", status))
		b.ReportMetric(durations[len(durations)*99/100].Seconds()*1000, fmt.Sprintf("%d-p99-ms", status))
	}
}
