package cluster

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"lengthwise/internal/config"
	"lengthwise/internal/testing/testutil"
	"lengthwise/internal/tools/devcluster"
	"lengthwise/internal/tools/simserver"
)

const (
	jsonSchemaField = `"response_format":{"type":"json_schema","json_schema":{"name":"person","schema":{"properties":{"name":{}}}}},`
	greedyField     = `"temperature":0,`
)

func TestStreamSurvivesKilledServer(t *testing.T) {
	f := startFixture(t, devcluster.Options{})
	s, _, _ := f.startLongStream("")
	f.findServer(s).Kill()
	f.setServerFaults(simserver.Faults{})
	s.requireIntactReply()
}

func TestStreamSurvivesHungServerWithHealthyStatus(t *testing.T) {
	f := startFixture(t, devcluster.Options{})
	s, _, _ := f.startLongStream("")
	hungServer := f.findServer(s)
	for _, server := range f.Servers {
		testutil.RequireNoError(t, server.SetFaults(t.Context(), simserver.Faults{Hang: server == hungServer}))
	}
	s.requireIntactReply()
}

func TestLongPrefillIsNotAStall(t *testing.T) {
	f := startFixture(t, devcluster.Options{GatewayCount: 1, ServerArguments: []string{"--fixed-cost", "2m"}}) // 4 s after scaling.
	s := openStream(t, f.Gateways[0], chatRequest{tokenCount: 60})
	s.requireIntactReply()
	testutil.ExpectEqual(t, "attempts", 1, len(f.listAttempts(s)))
}

func TestCutReplyContinuesAtNextToken(t *testing.T) {
	f := startFixture(t, devcluster.Options{ServerCount: 6})
	for _, mode := range simserver.ListCutModes() {
		t.Logf("cut_mode=%s", mode)
		f.setServerFaults(simserver.Faults{CutAfterTokenCount: 40, CutMode: mode})
		openStream(t, f.Gateways[0], chatRequest{tokenCount: 60}).requireIntactReply()
	}
}

func TestCutAfterSpaceWithTrimmingTemplateKeepsOneSpace(t *testing.T) {
	f := startFixture(t, devcluster.Options{ServerArguments: []string{"--engine", "vllm", "--trailing-spaces"}})
	f.setServerFaults(simserver.Faults{CutAfterTokenCount: 40})
	openStream(t, f.Gateways[0], chatRequest{tokenCount: 60}).requireIntactReply()
}

func TestStopStringMatchesAcrossCut(t *testing.T) {
	f := startFixture(t, devcluster.Options{ServerCount: 3})
	reference := openStream(t, f.Gateways[0], chatRequest{tokenCount: 60, extraFields: greedyField})
	reference.requireIntactReply()
	cutOffset := len(strings.Join(strings.Fields(reference.text)[:40], " "))
	stop := reference.text[cutOffset-8 : cutOffset+8]
	f.setServerFaults(simserver.Faults{CutAfterTokenCount: 40})
	for stop, expectedText := range map[string]string{stop: reference.text[:cutOffset-8], stop + "!": reference.text} {
		s := openStream(t, f.Gateways[1], chatRequest{tokenCount: 60, extraFields: fmt.Sprintf(`%s"stop":[%q],`, greedyField, stop)})
		s.requireFinish("stop")
		testutil.ExpectEqual(t, "text with stop="+stop, expectedText, s.text)
	}
}

func TestUsageAndTokenLimitSpanAttempts(t *testing.T) {
	f := startFixture(t, devcluster.Options{})
	f.setServerFaults(simserver.Faults{CutAfterTokenCount: 40})
	s := openStream(t, f.Gateways[0], chatRequest{
		tokenCount: 200, prompt: strings.Repeat("four", 25), extraFields: `"max_tokens":60,"stream_options":{"include_usage":true},`,
	})
	s.requireFinish("length")
	testutil.ExpectEqual(t, "tokens", 60, len(strings.Fields(s.text)))
	if len(s.usages) != 1 || s.usages[0].Get("[prompt_tokens,completion_tokens,total_tokens]").Raw != "[25,60,85]" {
		t.Errorf("expected one usage chunk with 25 prompt and 60 completion tokens, actual %v", s.usages)
	}
}

func TestCutStructuredReplyEndsInExplicitError(t *testing.T) {
	f := startFixture(t, devcluster.Options{})
	s, _, _ := f.startLongStream(jsonSchemaField)
	f.findServer(s).Kill()
	s.requireExplicitError()
	testutil.ExpectEqual(t, "opening braces", 1, strings.Count(s.text, "{"))
}

func TestProbeDecidesWhetherCrashedReplyContinues(t *testing.T) {
	t.Parallel()
	for mode, expectsCompletion := range map[string]bool{"honor": true, "reject": false, "ignore": false} {
		t.Run(mode, func(t *testing.T) {
			f := startFixture(t, devcluster.Options{
				ServerArguments: []string{"--continuation", mode},
				EditConfig:      func(c *config.Config) { c.Pools[0].Continuation = "probed" },
			})
			s, _, _ := f.startLongStream("")
			server := f.findServer(s)
			server.Kill()
			f.setServerFaults(simserver.Faults{})
			if expectsCompletion {
				s.requireIntactReply()
				return
			}
			if s.requireExplicitError(); strings.Contains(s.errorObject.Get("message").Str, strings.TrimPrefix(server.URL, "http://")) {
				t.Errorf("expected an error without the address %s, actual %s", server.URL, s.errorObject.Raw)
			}
		})
	}
}

func TestRejectedPromptsAreNotRetriedAndEjectNoServer(t *testing.T) {
	f := startFixture(t, devcluster.Options{ServerCount: 1, ServerArguments: []string{"--max-input-tokens", "10"}})
	body := fmt.Sprintf(`{"model":"sim","messages":[{"role":"user","content":%q}]}`, strings.Repeat("four", 11))
	for range 50 {
		response := retryUnavailable(t, func() httpResponse {
			return sendRequest(t, http.MethodPost, f.Gateways[0].URL+"/v1/chat/completions", body, nil)
		})
		if message := response.readJSON().Get("error.message").Str; response.status != http.StatusBadRequest || !strings.Contains(message, "maximum context length") {
			t.Fatalf("expected status 400 with the server's message, actual %d and %q", response.status, message)
		}
	}
	openStream(t, f.Gateways[0], chatRequest{tokenCount: 20}).requireIntactReply()
}

func TestPromptThatCrashesServersReachesOnlyTwo(t *testing.T) {
	f := startFixture(t, devcluster.Options{GatewayCount: 1, ServerCount: 5})
	f.setServerFaults(simserver.Faults{CrashText: "crash"})
	s := openStream(t, f.Gateways[0], chatRequest{tokenCount: 20, prompt: "crash"})
	s.requireExplicitError()
	testutil.ExpectEqual(t, "attempts", 2, len(f.listAttempts(s)))
	openStream(t, f.Gateways[0], chatRequest{tokenCount: 20}).requireIntactReply()
}
