package cluster

import (
	"crypto/rand"
	"encoding/base64"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/tidwall/gjson"

	"lengthwise/internal/testing/devclustertest"
	"lengthwise/internal/testing/testutil"
	"lengthwise/internal/tools/devcluster"
)

// startClusterWithServer starts three gateways with default limits. writeChunks answers a request with the given body.
func startClusterWithServer(t *testing.T, writeChunks func(writer io.Writer, body []byte)) *devcluster.Cluster {
	t.Parallel()
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		body, _ := io.ReadAll(request.Body)
		writeChunks(writer, body)
		_, _ = io.WriteString(writer, "data: {\"choices\":[{\"delta\":{},\"finish_reason\":\"stop\"}]}\n\ndata: [DONE]\n\n")
	}))
	t.Cleanup(server.Close)
	return devclustertest.StartCluster(t, devcluster.Options{ServerURLs: []string{server.URL}})
}

func completeChat(t *testing.T, gateway *devcluster.Gateway, body, key string) gjson.Result {
	headers := map[string]string{"Idempotency-Key": key}
	response := retryUnavailable(t, func() httpResponse {
		return sendRequest(t, http.MethodPost, gateway.URL+"/v1/chat/completions", body, headers)
	})
	result := response.readJSON()
	if response.status != http.StatusOK {
		t.Fatalf("expected status 200, actual %d: %s", response.status, result.Raw)
	}
	return result
}

func TestImageOf20MiBIsAccepted(t *testing.T) {
	image := make([]byte, 20<<20)
	_, _ = rand.Read(image)
	url := "data:image/png;base64," + base64.StdEncoding.EncodeToString(image)
	cluster := startClusterWithServer(t, func(writer io.Writer, body []byte) {
		isIntact := gjson.GetBytes(body, "messages.0.content.0.image_url.url").Str == url
		_, _ = fmt.Fprintf(writer, "data: {\"choices\":[{\"delta\":{\"content\":\"intact=%t\"}}]}\n\n", isIntact)
	})
	body := `{"model":"sim","messages":[{"role":"user","content":[{"type":"image_url","image_url":{"url":"` + url + `"}}]}]}`
	// At least one of two replicas must forward the body to the key's leader.
	for _, gateway := range cluster.Gateways[:2] {
		testutil.ExpectEqual(t, "reply", "intact=true", completeChat(t, gateway, body, "image").Get("choices.0.message.content").Str)
	}
}

func TestLongReplyWithTopLogprobsIsComplete(t *testing.T) {
	const tokenCount = 12_000
	alternative := `{"token":" alternative","logprob":-12.345678901234567,"bytes":[32,97,108,116,101,114,110,97,116,105,118,101]}`
	chunk := `data: {"choices":[{"index":0,"delta":{"content":" word"},"logprobs":{"content":[{"token":" word","logprob":-0.5,"top_logprobs":[` +
		strings.Repeat(alternative+",", 19) + alternative + "]}]}}]}\n\n"
	cluster := startClusterWithServer(t, func(writer io.Writer, body []byte) {
		if gjson.GetBytes(body, "logprobs").Bool() {
			// A leader change ends the attempt, and the next one has the committed text as its last message.
			committedCount := strings.Count(gjson.GetBytes(body, "messages.1.content").Str, " word")
			_, _ = io.WriteString(writer, strings.Repeat(chunk, tokenCount-committedCount))
		}
	})
	body := `{"model":"sim","logprobs":true,"top_logprobs":20,"messages":[{"role":"user","content":"Hi"}]}`
	result := completeChat(t, cluster.Gateways[0], body, "logprobs")
	testutil.ExpectEqual(t, "tokens with logprobs", tokenCount, result.Get("choices.0.logprobs.content.#").Int())
}
