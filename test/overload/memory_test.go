//go:build faults && linux

package overload

import (
	"bufio"
	"fmt"
	"io"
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
	maxResidentBytes = 3 << 30
)

// expectBoundedMemory checks the peak resident size of each replica.
func expectBoundedMemory(t *testing.T, cluster *devcluster.Cluster) {
	for _, gateway := range cluster.Gateways {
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
	var text strings.Builder
	for offset := 0; text.Len() < largeBytes; offset++ {
		fmt.Fprintf(&text, "%04dx%07d", index, offset)
	}
	return text.String()
}

func TestLargeLiveRequestsStayWithinMemoryBound(t *testing.T) {
	for name, testCase := range map[string]struct{ path, bodyFormat string }{
		"image": {"/v1/chat/completions", `{"model":"sim","stream":true,"messages":[{"role":"user","content":[` +
			`{"type":"image_url","image_url":{"url":"data:image/png;base64,%s"}}]}],%s}`},
		"metadata": {"/v1/responses", `{"model":"sim","background":true,"input":"Hi","metadata":{"a":"%s"},%s}`},
	} {
		t.Run(name, func(t *testing.T) {
			cluster := startCluster(t, devcluster.Options{
				ServerCount: 2, SlotCount: slotCount,
				ServerArguments: []string{"--input-token-cost", "1ns", "--output-token-cost", "500ms"},
			})
			counts := countStatuses(3, func(index int) int {
				reply := simtext.Reply{Nonce: uint64(index + 1), TokenCount: 1000}
				body := fmt.Sprintf(testCase.bodyFormat, buildFiller(index), reply.AppendField(nil))
				status, _ := startCall(t, cluster.Gateways[index%3], http.MethodPost, testCase.path, body)
				return status
			})
			expectAdmissionsAndRefusals(t, counts, http.StatusTooManyRequests)
			expectBoundedMemory(t, cluster)
		})
	}
}

func TestBlockedReadersStayWithinMemoryBound(t *testing.T) {
	for name, query := range map[string]string{"stream": "?stream=true", "object": ""} {
		t.Run(name, func(t *testing.T) {
			cluster := startCluster(t, devcluster.Options{ServerCount: 1})
			gateway := cluster.Gateways[0]
			body := fmt.Sprintf(`{"model":"sim","background":true,"input":"Hi","metadata":{"a":"%s"}}`, buildFiller(0))
			status, id := startCall(t, gateway, http.MethodPost, "/v1/responses", body)
			testutil.ExpectEqual(t, "status of the submission", http.StatusOK, status)
			time.Sleep(8 * time.Second) // The request ends and leaves memory, so that readers load it.
			counts := countStatuses(requestCount, func(int) int {
				status, _ := startCall(t, gateway, http.MethodGet, "/v1/responses/"+id+query, "")
				return status
			})
			expectAdmissionsAndRefusals(t, counts, http.StatusServiceUnavailable)
			expectBoundedMemory(t, cluster)
		})
	}
}
