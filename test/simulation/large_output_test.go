package simulation

import (
	"fmt"
	"io"
	"net"
	"net/http"
	"runtime/debug"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/tidwall/gjson"

	"lengthwise/internal/testing/testutil"
)

const (
	argumentFragmentBytes = 64 << 10
	largeCallFields       = `"tools":[{"type":"function","function":{"name":"save"}}]`
)

func formatArgumentFragment(index int) string {
	return strings.Repeat(fmt.Sprintf("%08d", index), argumentFragmentBytes/8)
}

// serveLargeToolCalls replaces the server with one that answers a request with tools by a call of fragmentCount
// fragments, and any other by 100 tokens in 10 s. The returned channel is closed once the call has been sent.
func (s *server) serveLargeToolCalls(fragmentCount int) <-chan struct{} {
	sent := make(chan struct{})
	markSent := sync.OnceFunc(func() { close(sent) })
	s.replaceProcess(func(writer http.ResponseWriter, body []byte) {
		if !gjson.GetBytes(body, "tools").Exists() {
			for range 100 {
				time.Sleep(100 * time.Millisecond)
				writeDelta(writer, `{"content":" a"}`)
			}
			writeFinishReason(writer, "stop")
			return
		}
		writeDelta(writer, `{"tool_calls":[{"index":0,"id":"call","function":{"name":"save","arguments":"[\""}}]}`)
		for index := range fragmentCount {
			writeDelta(writer, `{"tool_calls":[{"index":0,"function":{"arguments":"`+formatArgumentFragment(index)+`"}}]}`)
		}
		writeDelta(writer, `{"tool_calls":[{"index":0,"function":{"arguments":"\"]"}}]}`)
		writeFinishReason(writer, "tool_calls")
		markSent()
	})
	return sent
}

// replaceProcess replaces the simulated server with one that passes each POST to generate.
func (s *server) replaceProcess(generate func(writer http.ResponseWriter, body []byte)) {
	handler := s.keepIdentity(http.HandlerFunc(func(writer http.ResponseWriter, call *http.Request) {
		if body, err := io.ReadAll(call.Body); err == nil && call.Method == http.MethodPost {
			generate(writer, body)
		}
	}))
	s.cluster.network.Crash(s.name)
	listener, err := s.cluster.network.Listen(s.getAddress())
	s.cluster.requireNoError(err)
	s.cluster.processes.Go(func() { _ = http.Serve(listener, handler) }) // Serve fails when killProcess closes the listener.
}

func writeDelta(writer http.ResponseWriter, delta string) {
	fmt.Fprintf(writer, `data: {"choices":[{"index":0,"delta":%s}]}`+"\n\n", delta)
	_ = http.NewResponseController(writer).Flush() // The gateway may have closed the connection.
}

func writeFinishReason(writer http.ResponseWriter, reason string) {
	fmt.Fprintf(writer, `data: {"choices":[{"index":0,"delta":{},"finish_reason":%q}]}`+"\n\ndata: [DONE]\n\n", reason)
}

// waitForResult returns the status of a request once it has ended.
func (c *cluster) waitForResult(entry *replica, requestID string) (status gjson.Result) {
	c.t.Helper()
	c.requireNoError(waitUntilSuccess(func() error {
		body, err := c.fetchBody(httpCall{address: entry.Listen, path: requestsPath + requestID}, callTimeout)
		status = gjson.ParseBytes(body)
		if actual := status.Get("status").Str; err == nil && actual != "completed" && actual != "failed" {
			return fmt.Errorf("status=%s, expected completed or failed", actual)
		}
		return err
	}))
	return status
}

func (c *cluster) expectLargeToolCall(status gjson.Result, fragmentCount, attemptCount int) {
	c.t.Helper()
	expectedState := fmt.Sprintf(`["completed",%d]`, attemptCount)
	testutil.ExpectEqual(c.t, "state", expectedState, status.Get("[status,attempt_count,error.code]").Raw)
	remainder := strings.TrimPrefix(status.Get("result.choices.0.message.tool_calls.0.function.arguments").Str, `["`)
	for index := range fragmentCount {
		var hasFragment bool
		if remainder, hasFragment = strings.CutPrefix(remainder, formatArgumentFragment(index)); !hasFragment {
			c.t.Fatalf("the arguments lack fragment %d of %d", index, fragmentCount)
		}
	}
	testutil.ExpectEqual(c.t, "bytes after the last fragment", len(`"]`), len(remainder))
}

// runBetweenParts returns at once, because a stream's headers can arrive after the first parts of its call.
func (c *cluster) runBetweenParts(sent <-chan struct{}, injectFault func()) {
	c.clients.Go(func() {
		<-sent
		time.Sleep(150 * time.Millisecond)
		injectFault()
	})
}

// throttledConnection delays each read and write by its transmission time.
type throttledConnection struct {
	net.Conn
	bytesPerSecond int
}

func (connection throttledConnection) Read(buffer []byte) (int, error) {
	byteCount, err := connection.Conn.Read(buffer)
	connection.waitForTransmission(byteCount)
	return byteCount, err
}

func (connection throttledConnection) Write(data []byte) (int, error) {
	connection.waitForTransmission(len(data))
	return connection.Conn.Write(data)
}

func (connection throttledConnection) waitForTransmission(byteCount int) {
	time.Sleep(time.Duration(byteCount) * time.Second / time.Duration(connection.bytesPerSecond))
}

// As one entry, the call would occupy a link for over 2 s, which exceeds the election timeout.
func TestLargeWithheldOutputAbortsNoOtherStream(t *testing.T) {
	const fragmentCount = 256
	runConfiguredScript(t, 1, func(c *cluster) {
		for _, r := range c.replicas {
			r.bytesPerSecond = 7 << 20
		}
	}, func(c *cluster) {
		c.servers[0].serveLargeToolCalls(fragmentCount)
		leader := c.findLeader()
		body := `{"model":"sim","stream":true,"messages":[{"role":"user","content":"a"}]}`
		call := httpCall{method: http.MethodPost, address: c.listFollowers(leader)[0].Listen, path: chatPath, body: body}
		other, err := c.openCall(c.ctx, call)
		c.requireNoError(err)
		defer other.Body.Close()
		requestID := c.submitFields("large", "large", largeCallFields)
		events, err := io.ReadAll(other.Body)
		c.requireNoError(err)
		testutil.ExpectEqual(c.t, "the other stream is complete", true, strings.HasSuffix(string(events), "[DONE]\n\n"))
		c.expectLargeToolCall(c.waitForResult(leader, requestID), fragmentCount, 1)
	})
}

func TestLargeWithheldOutputSurvivesLeaderChangeBetweenParts(t *testing.T) {
	// 976 fragments exceed replication.MaxProposalBytes. Under the race detector, they would take 4 GiB.
	largestFragmentCount := 976
	if info, ok := debug.ReadBuildInfo(); ok && slices.Contains(info.Settings, debug.BuildSetting{Key: "-race", Value: "true"}) {
		largestFragmentCount = 160
	}
	testCases := []struct {
		name                        string
		sidecarCount, fragmentCount int
		stopLeader                  func(*replica)
	}{
		{"transfer on a plain server", 0, 160, func(leader *replica) { leader.process.terminate() }},
		{"crash with a sidecar", 1, largestFragmentCount, func(leader *replica) { leader.killProcess(newRandom(1)) }},
	}
	for _, testCase := range testCases {
		t.Run(testCase.name, func(t *testing.T) {
			runConfiguredScript(t, 1, func(c *cluster) {
				c.addSidecars(testCase.sidecarCount)
				c.config = c.buildConfig()
			}, func(c *cluster) {
				sent, leader := c.servers[0].serveLargeToolCalls(testCase.fragmentCount), c.findLeader()
				c.useEntryReplica(c.listFollowers(leader)[0])
				c.runBetweenParts(sent, func() { testCase.stopLeader(leader) })
				requestID := c.submitFields("large", "large", largeCallFields)
				time.Sleep(10 * time.Second)
				c.expectLargeToolCall(c.waitForResult(c.listFollowers(leader)[0], requestID), testCase.fragmentCount, 1)
			})
		})
	}
}

func TestLargeWithheldOutputOnPlainServerSurvivesCrashBetweenParts(t *testing.T) {
	runConfiguredScript(t, 1, func(*cluster) {}, func(c *cluster) {
		sent, leader := c.servers[0].serveLargeToolCalls(160), c.findLeader()
		c.useEntryReplica(c.listFollowers(leader)[0])
		c.runBetweenParts(sent, func() { leader.killProcess(newRandom(1)) })
		requestID := c.submitFields("large", "large", largeCallFields)
		time.Sleep(10 * time.Second)
		c.expectLargeToolCall(c.waitForResult(c.listFollowers(leader)[0], requestID), 160, 2)
	})
}

func TestStreamShowsNoPartOfLargeCallThatIsGeneratedAgain(t *testing.T) {
	const fragmentCount = 160
	runConfiguredScript(t, 1, func(*cluster) {}, func(c *cluster) {
		sent, leader := c.servers[0].serveLargeToolCalls(fragmentCount), c.findLeader()
		body := `{"model":"sim","stream":true,"messages":[{"role":"user","content":"a"}],` + largeCallFields + `}`
		call := httpCall{method: http.MethodPost, address: c.listFollowers(leader)[0].Listen, path: chatPath, body: body}
		c.runBetweenParts(sent, func() { leader.killProcess(newRandom(1)) })
		response, err := c.openCall(c.ctx, call)
		c.requireNoError(err)
		defer response.Body.Close()
		events, err := io.ReadAll(response.Body)
		c.requireNoError(err)
		var arguments strings.Builder
		for line := range strings.Lines(string(events)) {
			arguments.WriteString(gjson.Get(strings.TrimPrefix(line, "data: "), "choices.0.delta.tool_calls.0.function.arguments").Str)
		}
		testutil.ExpectEqual(t, "size of the arguments", len(`[""]`)+fragmentCount*argumentFragmentBytes, arguments.Len())
		testutil.ExpectEqual(t, "the stream is complete", true, strings.HasSuffix(string(events), "[DONE]\n\n"))
	})
}
