package bench

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"lengthwise/internal/tools/history"
	"lengthwise/internal/tools/simserver"
	"lengthwise/internal/tools/workload"
)

func runKinds(t *testing.T, arrivals workload.Options, buildHandler func(*testing.T) http.Handler) (requests []*history.Request) {
	arrivals.Name, arrivals.Scale, arrivals.WarmUp, arrivals.Peak, arrivals.Recovery = workload.Mixed, 0.01, 5*time.Second, -1, -1
	synctest.Test(t, func(t *testing.T) {
		recorded, err := Run(t.Context(), serveReplicas(t, Options{Workload: arrivals, Plain: true}, buildHandler(t)))
		if err != nil || len(recorded.Requests) == 0 {
			t.Fatalf("expected requests, actual error %v", err)
		}
		requests = recorded.Requests
	})
	return requests
}

func TestEveryKindVerifiesOnEveryEngine(t *testing.T) {
	for index, engine := range []string{simserver.EnginePlain, simserver.EngineVLLM, simserver.EngineSGLang, simserver.EngineLlamaCpp} {
		quirks, _ := simserver.GetEngineQuirks(engine)
		quirks.TokensPerChunk = 1 + index
		kinds := map[int32]bool{}
		for _, request := range runKinds(t, workload.Options{MeanPromptByteCount: 10_000}, func(t *testing.T) http.Handler {
			return newServer(t, simserver.Options{SlotCount: 1000, Quirks: quirks})
		}) {
			kinds[request.Kind] = true
			sample, _ := request.BuildSample()
			if client := request.Clients[0]; client.DescribeEnding() != "completed" || client.TokenCount != request.OutputTokenCount ||
				sample.Completion != sample.IdleCompletion+2*time.Millisecond {
				t.Errorf("%s: expected a complete reply one round trip after its idle time, actual %v", engine, request)
			}
		}
		if len(kinds) != int(workload.KindCount) {
			t.Errorf("%s: expected %d kinds, actual %v", engine, workload.KindCount, kinds)
		}
	}
}

func TestMalformedKindIsADefect(t *testing.T) {
	reasoning, tools, schemas := workload.KindShares{Reasoning: 1}, workload.KindShares{ToolCall: 1}, workload.KindShares{Schema: 1}
	for _, testCase := range []struct {
		kinds                                 workload.KindShares
		original, replacement, expectedDefect string
	}{
		{reasoning, `"reasoning_content"`, `"content"`, "content out of order"},
		{reasoning, `{"content"`, `{"reasoning_content"`, "in the reasoning"},
		{tools, `{"index":0,"function"`, `{"index":1,"function"`, "index=1"},
		{tools, `{"index":0,"function"`, `{"index":0,"id":"second","function"`, `id="second"`},
		{tools, toolName, toolName + toolName, "expected one call"},
		{tools, `"finish_reason":"tool_calls"`, `"finish_reason":"stop"`, `finish_reason="stop"`},
		{schemas, `\"}`, ``, "content incomplete"},
	} {
		for _, request := range runKinds(t, workload.Options{Kinds: testCase.kinds}, func(t *testing.T) http.Handler {
			server := newServer(t, simserver.Options{SlotCount: 1000, TimeScale: 1e9})
			return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
				recorder := httptest.NewRecorder()
				server.ServeHTTP(recorder, request)
				fmt.Fprint(writer, strings.ReplaceAll(recorder.Body.String(), testCase.original, testCase.replacement))
			})
		}) {
			if actual := request.Clients[0].StreamDefect; !strings.Contains(actual, testCase.expectedDefect) {
				t.Fatalf("with %s in place of %s: expected defect %q, actual %q",
					testCase.replacement, testCase.original, testCase.expectedDefect, actual)
			}
		}
	}
}
