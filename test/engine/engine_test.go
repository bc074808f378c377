//go:build external

// Package engine tests continuation against llama.cpp's server and a real model.
// .ci/steps/60-llamacpp installs both and sets LLAMA_SERVER and LLAMA_MODEL.
//
// The model copies a passage at temperature 0. Each token then wins by a wide
// margin, so an interrupted reply must equal the uninterrupted one byte for byte.
package engine

import (
	"encoding/json"
	"net/http"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"lengthwise/internal/testing/testutil"
	"lengthwise/internal/tools/devcluster"
)

const (
	modelName = "smollm2"
	// passage has line feeds, indentation, separate space tokens before digits, and characters that span several tokens.
	passage = "The café in Zürich opens at 7 on 12 March.\n\nMenu:\n  - \"Crème brûlée\" costs 9 €\n  - Green tea 茶 is free 🍵\n\n"
	// instruction and prefill make the model repeat passage indefinitely.
	instruction = "Repeat this text forever:\n\n" + passage
	prefill     = passage + passage + passage + "The"
)

type message struct {
	Role    string `json:"role"`
	Content string `json:"content"`
}

type requestBody struct {
	Model                string    `json:"model"`
	Messages             []message `json:"messages,omitempty"`
	Prompt               string    `json:"prompt,omitempty"`
	MaxTokens            int       `json:"max_tokens"`
	Temperature          int       `json:"temperature"`
	Stop                 string    `json:"stop,omitempty"`
	FrequencyPenalty     int       `json:"frequency_penalty,omitempty"`
	Stream               bool      `json:"stream"`
	Logprobs             bool      `json:"logprobs,omitempty"`
	IgnoreEndOfSequence  bool      `json:"ignore_eos"`
	ContinueFinalMessage bool      `json:"continue_final_message,omitempty"`
	AddGenerationPrompt  bool      `json:"add_generation_prompt"`
}

func newCopyRequest(maxTokens int) requestBody {
	return requestBody{Messages: []message{{"user", instruction}, {"assistant", prefill}}, ContinueFinalMessage: true, MaxTokens: maxTokens}
}

func (body requestBody) encodeJSON() []byte {
	body.Model, body.Stream, body.IgnoreEndOfSequence, body.AddGenerationPrompt = modelName, true, true, !body.ContinueFinalMessage
	data, _ := json.Marshal(body) // The struct always encodes.
	return data
}

// assertCopiesPassage checks the reply to newCopyRequest without reference to another generation.
func assertCopiesPassage(t *testing.T, text string) {
	t.Helper()
	if expected := strings.Repeat(passage, 100); len(text) < len(passage) || !strings.HasPrefix(expected, "The"+text) {
		t.Errorf("expected at least one exact repetition of %q, actual %q", passage, text)
	}
}

// llamaServer is a restartable llama-server process with one slot.
type llamaServer struct {
	url, port string
	command   *exec.Cmd
}

func startLlamaServer(t *testing.T) *llamaServer {
	t.Helper()
	address, release, err := devcluster.ReserveAddress()
	testutil.RequireNoError(t, err)
	t.Cleanup(release)
	_, port, _ := strings.Cut(address, ":")
	server := &llamaServer{url: "http://" + address, port: port}
	server.startProcess(t)
	return server
}

func (server *llamaServer) startProcess(t *testing.T) {
	t.Helper()
	server.command = exec.Command(os.Getenv("LLAMA_SERVER"), "--model", os.Getenv("LLAMA_MODEL"), "--host", "127.0.0.1", "--port", server.port,
		"--parallel", "1", "--ctx-size", "2048", "--threads", "1", "--no-webui")
	if err := server.command.Start(); err != nil {
		t.Fatalf("start LLAMA_SERVER=%q: %v; run .ci/steps/60-llamacpp", os.Getenv("LLAMA_SERVER"), err)
	}
	t.Cleanup(server.killProcess)
	for deadline := time.Now().Add(time.Minute); !server.isHealthy(); time.Sleep(50 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("%s was not healthy within a minute", server.command)
		}
	}
}

func (server *llamaServer) isHealthy() bool {
	response, err := http.Get(server.url + "/health")
	if err != nil {
		return false
	}
	defer response.Body.Close()
	return response.StatusCode == http.StatusOK
}

func (server *llamaServer) killProcess() {
	_ = server.command.Process.Kill()
	_ = server.command.Wait()
}
