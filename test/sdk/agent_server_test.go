//go:build external

package sdk

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/tidwall/gjson"

	"lengthwise/internal/base/jsonwrite"
	"lengthwise/internal/base/timing"
)

// contextError is vLLM's answer to a request that exceeds the context.
const contextError = `{"error":{"message":"This model's maximum context length is 65536 tokens. However, your ` +
	`request has 70000 input tokens.","type":"BadRequestError","param":"input_tokens","code":400}}`

// chatReply writes the answer to one chat request.
type chatReply struct {
	writer  http.ResponseWriter
	request *http.Request
}

func (reply chatReply) sendChoice(fields string) {
	fmt.Fprintf(reply.writer, "data: {\"choices\":[{\"index\":0,%s}]}\n\n", fields)
	_ = http.NewResponseController(reply.writer).Flush()
}

func (reply chatReply) sendText(field, text string) {
	reply.sendChoice(fmt.Sprintf(`"delta":{%q:%s}`, field, jsonwrite.Quote(text)))
}

func (reply chatReply) finish(reason string) {
	reply.sendChoice(fmt.Sprintf(`"delta":{},"finish_reason":%q`, reason))
	fmt.Fprint(reply.writer, "data: [DONE]\n\n")
}

func (reply chatReply) sendAnswer(text string) {
	reply.sendText("content", text)
	reply.finish("stop")
}

// sendCall spreads the arguments over duration, and ends with "stop", as some engines do after a call.
func (reply chatReply) sendCall(name, arguments string, duration time.Duration) {
	const format = `"delta":{"tool_calls":[{"index":0,"id":"call_%s","function":{"name":%[1]q,"arguments":%s}}]}`
	for _, character := range arguments {
		reply.sendChoice(fmt.Sprintf(format, name, jsonwrite.Quote(string(character))))
		if !timing.Sleep(reply.request.Context(), duration/time.Duration(len(arguments))) {
			return
		}
	}
	reply.finish("stop")
}

func (reply chatReply) rejectContext() { http.Error(reply.writer, contextError, http.StatusBadRequest) }

// agentServer is a scripted chat server that records the requests.
type agentServer struct {
	url    string
	mutex  sync.Mutex
	bodies []gjson.Result
}

func startAgentServer(t *testing.T, script func(body gjson.Result, reply chatReply)) *agentServer {
	server := &agentServer{}
	listener := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, httpRequest *http.Request) {
		if data, _ := io.ReadAll(httpRequest.Body); httpRequest.Header.Get("X-Request-Id") != "" {
			server.mutex.Lock()
			server.bodies = append(server.bodies, gjson.ParseBytes(data))
			server.mutex.Unlock()
			script(gjson.ParseBytes(data), chatReply{writer, httpRequest})
		} else if httpRequest.Method == http.MethodPost { // A probe of the gateway.
			chatReply{writer, httpRequest}.sendAnswer("a")
		}
	}))
	t.Cleanup(listener.Close)
	server.url = listener.URL
	return server
}

func (server *agentServer) getBodies() []gjson.Result {
	server.mutex.Lock()
	defer server.mutex.Unlock()
	return slices.Clone(server.bodies)
}
