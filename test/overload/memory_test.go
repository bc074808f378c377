//go:build faults && linux

package overload

import (
	"bufio"
	"encoding/base64"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"strings"
	"sync"
	"testing"
	"time"

	"lengthwise/internal/testing/testutil"
	"lengthwise/internal/tools/devcluster"
	"lengthwise/internal/tools/simtext"
)

const (
	largeBytes   = 8 << 20
	requestCount = 300
	// maxResidentBytes is the bound that docs/sizing.md states for the default limits.
	maxResidentBytes = 4 << 30
)

// expectBoundedMemory checks the peak resident size of each replica.
func expectBoundedMemory(t *testing.T, gateways []*devcluster.Gateway) {
	for _, gateway := range gateways {
		status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", gateway.GetPID()))
		testutil.RequireNoError(t, err)
		_, peak, _ := strings.Cut(string(status), "VmHWM:")
		var kibibytes int64
		_, err = fmt.Sscan(peak, &kibibytes)
		testutil.RequireNoError(t, err)
		t.Logf("%s: peak resident size %d MiB", gateway.Name, kibibytes>>10)
		testutil.ExpectInRange(t, "peak resident bytes of "+gateway.Name, 0, maxResidentBytes, kibibytes<<10)
	}
}

// startCall returns the response's status and request ID. It leaves the body unread until the test ends.
func startCall(t *testing.T, gateway *devcluster.Gateway, method, path, body string) (status int, id string) {
	call, err := http.NewRequestWithContext(t.Context(), method, gateway.URL+path, strings.NewReader(body))
	if err != nil {
		t.Error(err)
		return 0, ""
	}
	connection, err := net.Dial("tcp", call.Host)
	if err != nil {
		t.Error(err)
		return 0, ""
	}
	t.Cleanup(func() { _ = connection.Close() })
	if err := call.Write(connection); err != nil {
		t.Error(err)
	}
	response, err := http.ReadResponse(bufio.NewReader(connection), call) //nolint:bodyclose // The connection is closed.
	if err != nil {
		t.Error(err)
		return 0, ""
	}
	if response.StatusCode != http.StatusOK {
		_, _ = io.Copy(io.Discard, response.Body)
	}
	return response.StatusCode, response.Header.Get("X-Request-Id")
}

// countStatuses makes requestCount calls, concurrency at a time.
func countStatuses(concurrency int, call func(index int) int) map[int]int {
	var mutex sync.Mutex
	var clients sync.WaitGroup
	counts := map[int]int{}
	for client := range concurrency {
		clients.Go(func() {
			for index := client; index < requestCount; index += concurrency {
				status := call(index)
				mutex.Lock()
				counts[status]++
				mutex.Unlock()
			}
		})
	}
	clients.Wait()
	return counts
}

func expectAdmissionsAndRefusals(t *testing.T, counts map[int]int, refusalStatus int) {
	t.Logf("responses by status: %v", counts)
	if counts[http.StatusOK] == 0 || counts[refusalStatus] == 0 || len(counts) != 2 {
		t.Errorf("responses by status: expected 200 and %d, actual %v", refusalStatus, counts)
	}
}

// buildFiller returns largeBytes of text that differs for each index, so that no two bodies share stored chunks.
func buildFiller(index int) string {
	data := make([]byte, largeBytes/4*3)
	_, _ = rand.NewChaCha8([32]byte{byte(index), byte(index >> 8)}).Read(data) // It never fails.
	return base64.StdEncoding.EncodeToString(data)
}

// largeRequest is a request whose bodyFormat takes the filler and the reply's description.
type largeRequest struct{ path, bodyFormat string }

var (
	imageRequest = largeRequest{"/v1/chat/completions", `{"model":"sim","stream":true,"messages":[{"role":"user",` +
		`"content":[{"type":"image_url","image_url":{"url":"data:image/png;base64,%s"}}]}],%s}`}
	metadataRequest = largeRequest{
		"/v1/responses", `{"model":"sim","background":true,"input":"Hi","metadata":{"a":"%s"},%s}`,
	}
	slowServerOptions = devcluster.Options{
		ServerCount: 2, SlotCount: 1024,
		ServerArguments: []string{"--input-token-cost", "1ns", "--output-token-cost", "100ms"},
	}
)

// startLiveRequest returns the status of a request that outlasts the test on slowServerOptions.
func startLiveRequest(t *testing.T, gateway *devcluster.Gateway, request largeRequest, index int) int {
	reply := simtext.Reply{Nonce: uint64(index + 1), TokenCount: 5000}
	body := fmt.Sprintf(request.bodyFormat, buildFiller(index), reply.AppendField(nil))
	status, _ := startCall(t, gateway, http.MethodPost, request.path, body)
	return status
}

func TestLargeLiveRequestsStayWithinMemoryBound(t *testing.T) {
	for name, request := range map[string]largeRequest{"image": imageRequest, "metadata": metadataRequest} {
		t.Run(name, func(t *testing.T) {
			cluster := startCluster(t, slowServerOptions)
			counts := countStatuses(3, func(index int) int {
				return startLiveRequest(t, cluster.Gateways[index%3], request, index)
			})
			expectAdmissionsAndRefusals(t, counts, http.StatusTooManyRequests)
			expectBoundedMemory(t, cluster.Gateways)
		})
	}
}

func TestBlockedReadersStayWithinMemoryBound(t *testing.T) {
	for name, testCase := range map[string]struct {
		query         string
		responseCount int
	}{"one stream": {"?stream=true", 1}, "one object": {"", 1}, "many streams": {"?stream=true", requestCount / 2}} {
		t.Run(name, func(t *testing.T) {
			cluster := startCluster(t, devcluster.Options{ServerCount: 1})
			ids := make([]string, testCase.responseCount)
			for index := range ids {
				ids[index] = createLargeResponse(t, cluster.Gateways[1], index)
			}
			time.Sleep(8 * time.Second) // The requests leave memory, so that readers load them.
			counts := countStatuses(requestCount, func(index int) int {
				path := "/v1/responses/" + ids[index%len(ids)] + testCase.query
				status, _ := startCall(t, cluster.Gateways[0], http.MethodGet, path, "")
				return status
			})
			expectAdmissionsAndRefusals(t, counts, http.StatusServiceUnavailable)
			expectBoundedMemory(t, cluster.Gateways)
		})
	}
}

// createLargeResponse returns the ID of a finished Response with largeBytes of metadata.
func createLargeResponse(t *testing.T, gateway *devcluster.Gateway, index int) string {
	body := fmt.Sprintf(`{"model":"sim","max_output_tokens":1,"input":"Hi","metadata":{"a":"%s"}}`, buildFiller(index))
	response, err := http.Post(gateway.URL+"/v1/responses", "application/json", strings.NewReader(body))
	testutil.RequireNoError(t, err)
	defer response.Body.Close()
	_, err = io.Copy(io.Discard, response.Body)
	testutil.RequireNoError(t, err)
	testutil.ExpectEqual(t, "status of the submission", http.StatusOK, response.StatusCode)
	return response.Header.Get("X-Request-Id")
}
