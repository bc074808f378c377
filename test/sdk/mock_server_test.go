package sdk

import (
	"encoding/base64"
	"encoding/binary"
	"fmt"
	"io"
	"math"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"

	"github.com/tidwall/gjson"
)

const (
	providerKey    = "provider-test-key"
	dimensionCount = 256
)

// providerParameters are the parameters that the mock accepts. Like OpenAI, it refuses any other.
var providerParameters = []string{"model", "messages", "stream", "stream_options", "max_tokens", "tools", "service_tier"}

// startProvider returns the base URL of a hosted provider. It needs a key, lists several models and has no /health.
func startProvider(t *testing.T) string {
	mux := http.NewServeMux()
	mux.HandleFunc("GET /api/v1/models", func(writer http.ResponseWriter, _ *http.Request) {
		_, _ = io.WriteString(writer, `{"data":[{"id":"vendor/a-other"},{"id":"vendor/chat-1"},{"id":"vendor/vectors-1"}]}`)
	})
	mux.HandleFunc("POST /api/v1/embeddings", writeEmbeddings)
	mux.HandleFunc("POST /api/v1/rerank", func(writer http.ResponseWriter, _ *http.Request) {
		_, _ = io.WriteString(writer, `{"results":[{"index":1,"relevance_score":0.5}],"usage":{"total_tokens":5}}`)
	})
	mux.HandleFunc("POST /api/v1/chat/completions", func(writer http.ResponseWriter, call *http.Request) {
		body, _ := io.ReadAll(call.Body)
		root := gjson.ParseBytes(body)
		for name := range root.Map() {
			if !slices.Contains(providerParameters, name) {
				writeMockError(writer, http.StatusBadRequest, "Unrecognized request argument supplied: "+name)
				return
			}
		}
		if root.Get("model").Str != "vendor/chat-1" {
			writeMockError(writer, http.StatusNotFound, "The model does not exist.")
			return
		}
		writeMockReply(writer, call, root)
	})
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, call *http.Request) {
		if call.Header.Get("Authorization") != "Bearer "+providerKey {
			writeMockError(writer, http.StatusUnauthorized, "The key is not valid.")
			return
		}
		mux.ServeHTTP(writer, call)
	}))
	t.Cleanup(server.Close)
	return server.URL + "/api/v1"
}

// writeEmbeddings gives each input a vector of dimensionCount elements, the first of which is the input's length.
func writeEmbeddings(writer http.ResponseWriter, call *http.Request) {
	body, _ := io.ReadAll(call.Body)
	var items []string
	for index, input := range gjson.GetBytes(body, "input").Array() {
		vector := fmt.Sprintf("[%d%s]", len(input.Str), strings.Repeat(",0.25", dimensionCount-1))
		if gjson.GetBytes(body, "encoding_format").Str == "base64" {
			data := binary.LittleEndian.AppendUint32(nil, math.Float32bits(float32(len(input.Str))))
			vector = `"` + base64.StdEncoding.EncodeToString(append(data, make([]byte, 4*(dimensionCount-1))...)) + `"`
		}
		items = append(items, fmt.Sprintf(`{"object":"embedding","index":%d,"embedding":%s}`, index, vector))
	}
	_, _ = fmt.Fprintf(writer, `{"object":"list","data":[%s],"model":%s,"usage":{"prompt_tokens":%d,"total_tokens":%[3]d}}`,
		strings.Join(items, ","), gjson.GetBytes(body, "model").Raw, len(items))
}

func writeMockError(writer http.ResponseWriter, status int, message string) {
	writer.WriteHeader(status)
	_, _ = fmt.Fprintf(writer, `{"error":{"message":%q}}`, message)
}

// writeMockReply answers "hosted". A stream with tools has the start of a call instead, and lasts until it is closed.
func writeMockReply(writer http.ResponseWriter, call *http.Request, root gjson.Result) {
	const format = `{"model":"chat-1-2027","choices":[{"index":0,%s}],` +
		`"usage":{"prompt_tokens":3,"completion_tokens":1,"total_tokens":4}}`
	if !root.Get("stream").Bool() {
		writer.Header().Set("Content-Type", "application/json")
		_, _ = fmt.Fprintf(writer, format, `"message":{"role":"assistant","content":"hosted"},"finish_reason":"stop"`)
		return
	}
	writer.Header().Set("Content-Type", "text/event-stream")
	writeChunk := func(choice string) {
		_, _ = fmt.Fprintf(writer, "data: "+format+"\n\n", choice)
		_ = http.NewResponseController(writer).Flush()
	}
	if !root.Get("tools").Exists() {
		writeChunk(`"delta":{"role":"assistant","content":"hosted"},"finish_reason":"stop"`)
		_, _ = io.WriteString(writer, "data: [DONE]\n\n")
		return
	}
	writeChunk(`"delta":{"tool_calls":[{"index":0,"id":"call_1","type":"function",` +
		`"function":{"name":"write","arguments":"{\"text\":\""}}]}`)
	<-call.Context().Done()
}
