//go:build external

package engine

import (
	"io"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/openai/openai-go/v3"
	"github.com/openai/openai-go/v3/option"
	"github.com/tidwall/gjson"

	"lengthwise/internal/config"
	"lengthwise/internal/testing/devclustertest"
	"lengthwise/internal/tools/devcluster"
)

type requestStatus struct {
	OutputText      string `json:"output_text"`
	OutputTokens    int    `json:"output_tokens"`
	AttemptCount    int    `json:"attempt_count"`
	PreemptionCount int    `json:"preemption_count"`
}

// startGateways starts three replicas with continuation: auto, and returns a client of the first.
func startGateways(t *testing.T, hasSidecars bool, serverURLs ...string) openai.Client {
	for index, url := range serverURLs {
		if hasSidecars {
			serverURLs[index] = startSidecar(t, url)
		}
	}
	cluster := devclustertest.StartCluster(t, devcluster.Options{
		ServerURLs: serverURLs, Model: modelName, SlotCount: 1,
		EditConfig: func(settings *config.Config) {
			pool := &settings.Pools[0]
			pool.Continuation, pool.MaxAttempts = "auto", 20
			pool.Scheduler.MaxWait, pool.Scheduler.MaxPause = 5*time.Minute, 5*time.Minute // The engine has one thread.
		},
	})
	return openai.NewClient(option.WithBaseURL(cluster.Gateways[0].URL+"/v1"), option.WithAPIKey("unused"), option.WithMaxRetries(0))
}

// streamReply calls onChunk with the number of chunks so far, and checks that the stored text equals the streamed text.
func streamReply(t *testing.T, client openai.Client, body requestBody, onChunk func(chunkCount int)) requestStatus {
	stream := client.Chat.Completions.NewStreaming(t.Context(), openai.ChatCompletionNewParams{},
		option.WithRequestBody("application/json", body.encodeJSON()))
	defer stream.Close()
	var text strings.Builder
	var id string
	for chunkCount := 1; stream.Next(); chunkCount++ {
		id = stream.Current().ID
		text.WriteString(stream.Current().Choices[0].Delta.Content)
		onChunk(chunkCount)
	}
	var status requestStatus
	if err := stream.Err(); err != nil {
		t.Errorf("stream after %q: %v", text.String(), err)
	} else if err := client.Get(t.Context(), "requests/"+id, nil, &status); err != nil || status.OutputText != text.String() {
		t.Errorf("stored text: expected %q, actual %q with error %v", text.String(), status.OutputText, err)
	}
	t.Logf("%d tokens, %d attempts, %d preemptions", status.OutputTokens, status.AttemptCount, status.PreemptionCount)
	return status
}

func (server *llamaServer) isGenerating(t *testing.T) bool {
	response, err := http.Get(server.url + "/slots")
	if err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	slots, err := io.ReadAll(response.Body)
	return err == nil && gjson.GetBytes(slots, "0.is_processing").Bool()
}

func TestSmolLMGatewayContinuesAfterEngineKills(t *testing.T) {
	runWithAndWithoutSidecars(t, testEngineKills)
}

func testEngineKills(t *testing.T, hasSidecars bool) {
	servers := []*llamaServer{startLlamaServer(t), startLlamaServer(t)}
	client := startGateways(t, hasSidecars, servers[0].url, servers[1].url)
	status := streamReply(t, client, newCopyRequest(120), func(chunkCount int) {
		for _, server := range servers {
			if chunkCount%19 == 0 && server.isGenerating(t) {
				server.killProcess()
				server.startProcess(t)
				return
			}
		}
	})
	assertCopiesPassage(t, status.OutputText)
	if status.AttemptCount < 3 {
		t.Errorf("attempts: expected at least 3, actual %d", status.AttemptCount)
	}
}

func TestSmolLMGatewayPreemptsLongReplyForShortOne(t *testing.T) {
	runWithAndWithoutSidecars(t, testPreemption)
}

func testPreemption(t *testing.T, hasSidecars bool) {
	client := startGateways(t, hasSidecars, startLlamaServer(t).url)
	var shortRequest sync.WaitGroup
	status := streamReply(t, client, newCopyRequest(400), func(chunkCount int) {
		if chunkCount == 240 { // Past the scheduler's protected quantum of 256 tokens.
			shortRequest.Go(func() { streamReply(t, client, newCopyRequest(3), func(int) {}) })
		}
	})
	shortRequest.Wait()
	assertCopiesPassage(t, status.OutputText)
	if status.PreemptionCount == 0 {
		t.Error("expected a preemption, actual none")
	}
}
