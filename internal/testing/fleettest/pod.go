package fleettest

import (
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidwall/gjson"

	"lengthwise/internal/base/timing"
)

const (
	chatPath      = "/v1/chat/completions"
	tokenInterval = 20 * time.Millisecond
)

// Pod is one process of an engine that, like llama.cpp, answers whatever model a request names. The prompt is the
// number of tokens to generate, and each token names its model, its revision and its position.
type Pod struct {
	// GenerationCount includes the probe's generations.
	GenerationCount atomic.Int64

	model, revision string
	server          *http.Server
	serving         sync.WaitGroup
	runningCount    atomic.Int64
	overfillCount   *atomic.Int64
}

func (fleet *Fleet) newPod(model, revision string) *Pod {
	router, root, owner := http.NewServeMux(), revision, ""
	pod := &Pod{
		model: model, revision: revision, server: &http.Server{Handler: router}, overfillCount: &fleet.overfillCount,
	}
	if fleet.options.UsesLabels {
		root = model
	}
	if startTime := fleet.startCount.Add(1); fleet.options.RevealsInstances {
		owner = "vllm"
		router.HandleFunc("GET /metrics", func(writer http.ResponseWriter, _ *http.Request) {
			fmt.Fprintln(writer, "process_start_time_seconds", startTime)
		})
	}
	router.HandleFunc("GET /health", func(http.ResponseWriter, *http.Request) {})
	router.HandleFunc("GET /v1/models", func(writer http.ResponseWriter, _ *http.Request) {
		fmt.Fprintf(writer, `{"data":[{"id":%q,"root":%q,"owned_by":%q,"max_model_len":4096}]}`, model, root, owner)
	})
	router.HandleFunc("POST "+chatPath, pod.generateReply)
	return pod
}

func formatToken(model, revision string, index int) string {
	return fmt.Sprintf(" %s@%s:%d", model, revision, index)
}

func (pod *Pod) generateReply(writer http.ResponseWriter, request *http.Request) {
	body, _ := io.ReadAll(request.Body)
	pod.GenerationCount.Add(1)
	pod.runningCount.Add(1)
	defer pod.runningCount.Add(-1)
	start, end := 0, int(max(2, gjson.GetBytes(body, "messages.0.content").Int()))
	if last := gjson.GetBytes(body, "messages.@reverse.0"); last.Get("role").Str == "assistant" {
		start = len(strings.Fields(last.Get("content").Str))
	}
	writer.Header().Set("Content-Type", "text/event-stream")
	writeChoice := func(choice string, tokenCount int) {
		const format = `data: {"model":%q,"choices":[%s],"usage":{"prompt_tokens":1,"completion_tokens":%d}}` + "\n\n"
		fmt.Fprintf(writer, format, pod.model, choice, tokenCount)
	}
	for index := start; index < end; index++ {
		if !timing.Sleep(request.Context(), tokenInterval) {
			return
		}
		// By now the handler of a preempted predecessor has seen its connection close.
		if index == start && pod.runningCount.Load() > slotCount {
			pod.overfillCount.Add(1)
		}
		token := formatToken(pod.model, pod.revision, index)
		writeChoice(fmt.Sprintf(`{"index":0,"delta":{"content":%q}}`, token), index-start+1)
		_ = http.NewResponseController(writer).Flush()
	}
	writeChoice(`{"index":0,"delta":{},"finish_reason":"stop"}`, max(0, end-start))
	fmt.Fprint(writer, "data: [DONE]\n\n")
}
