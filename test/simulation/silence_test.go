package simulation

import (
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidwall/gjson"
)

// silentServer sends a request's token_count tokens, and is silent for silence_ms before the one at silence_index.
// With is_blocking, the server's other streams are silent during that time too.
type silentServer struct{ resumeTime atomic.Int64 }

func (server *silentServer) ServeHTTP(writer http.ResponseWriter, httpRequest *http.Request) {
	if httpRequest.Method != http.MethodPost {
		return
	}
	data, _ := io.ReadAll(httpRequest.Body)
	body := gjson.ParseBytes(data)
	writer.Header().Set("Content-Type", "text/event-stream")
	for index := range body.Get("token_count").Int() {
		delay := max(30*time.Millisecond, time.Until(time.Unix(0, server.resumeTime.Load())))
		if index == body.Get("silence_index").Int() {
			delay += time.Duration(body.Get("silence_ms").Int()) * time.Millisecond
			if body.Get("is_blocking").Bool() {
				server.resumeTime.Store(time.Now().Add(delay).UnixNano())
			}
		}
		select {
		case <-time.After(delay):
		case <-httpRequest.Context().Done():
			return
		}
		_, _ = io.WriteString(writer, `data: {"choices":[{"index":0,"delta":{"content":" word"}}]}`+"\n\n")
		_ = http.NewResponseController(writer).Flush()
	}
	_, _ = io.WriteString(writer, `data: {"choices":[{"index":0,"delta":{},"finish_reason":"stop"}]}`+"\n\ndata: [DONE]\n\n")
}

// submitFields returns the ID of an accepted stream. fields has the request's other members.
func (c *cluster) submitFields(idempotencyKey, prompt, fields string) string {
	body := fmt.Sprintf(`{"model":"sim","stream":true,"messages":[{"role":"user","content":%q}],%s}`, prompt, fields)
	call := httpCall{method: http.MethodPost, address: c.replicas[0].Listen, path: chatPath, body: body, idempotencyKey: idempotencyKey}
	return c.requireStatus(call, http.StatusOK).requestID
}

func runOnSilentServers(t *testing.T, serverCount, shardCount int, script func(c *cluster), options ...func(c *cluster)) {
	configure := func(c *cluster) {
		c.SlotCount, c.ShardCount = 16, shardCount
		c.config = c.buildConfig()
		for _, applyOption := range options {
			applyOption(c)
		}
	}
	runConfiguredScript(t, serverCount, configure, func(c *cluster) {
		for _, s := range c.servers {
			server := &http.Server{Handler: s.keepIdentity(new(silentServer))}
			s.killProcess()
			listener, err := c.network.Listen(s.getAddress())
			c.requireNoError(err)
			go func() { _ = server.Serve(listener) }()
			defer func() { _ = server.Close() }()
		}
		time.Sleep(5 * time.Second)
		script(c)
	})
}

func (c *cluster) submitFastReplies(prompt string) {
	for index := range 40 {
		c.submitFields(fmt.Sprint(index), prompt, `"token_count":5`)
		time.Sleep(300 * time.Millisecond)
	}
}

const (
	toolsField  = `"tools":[{"type":"function","function":{"name":"write_file"}}],`
	schemaField = `"response_format":{"type":"json_object"},`
)

func TestSilentHealthyRequestCompletesInOneAttempt(t *testing.T) {
	testCases := []struct {
		name, prompt, fields      string
		serverCount, silenceIndex int
		silence                   time.Duration
		isCold, hasNeighbor       bool
	}{
		{name: "buffered tool call", fields: toolsField, serverCount: 2, silenceIndex: 3, silence: 15 * time.Second},
		{name: "hidden reasoning before a tool call", fields: toolsField, serverCount: 1, silence: 48 * time.Second},
		{name: "KV pause", fields: schemaField, serverCount: 1, silenceIndex: 3, silence: 34 * time.Second, hasNeighbor: true},
		{name: "cache miss among hits", prompt: strings.Repeat("four", 12000), serverCount: 2, silence: 9 * time.Second},
		{name: "cold pool", serverCount: 2, silence: 10 * time.Second, isCold: true},
	}
	for _, testCase := range testCases {
		t.Run(testCase.name, func(t *testing.T) {
			runOnSilentServers(t, testCase.serverCount, 1, func(c *cluster) {
				if !testCase.isCold {
					c.submitFastReplies("Hi" + testCase.prompt)
				}
				if testCase.hasNeighbor {
					c.submitFields("neighbor", "Hi", `"token_count":1200`)
				}
				id := c.submitFields("silent", "Hi"+testCase.prompt, fmt.Sprintf(`%s"token_count":5,"silence_index":%d,"silence_ms":%d`,
					testCase.fields, testCase.silenceIndex, testCase.silence.Milliseconds()))
				time.Sleep(testCase.silence + time.Second)
				c.expectState(id, `["completed",1]`)
			})
		})
	}
}
