package cluster

import (
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"lengthwise/internal/config"
	"lengthwise/internal/testing/testutil"
	"lengthwise/internal/tools/devcluster"
	"lengthwise/internal/tools/simserver"
)

func TestIdempotencyKeyStartsOneGeneration(t *testing.T) {
	f := startFixture(t, devcluster.Options{APIKeys: "alice:alice-key,bob:bob-key"})
	request := chatRequest{tokenCount: 100, idempotencyKey: "order-1", apiKey: "alice-key"}
	streams := make([]*stream, len(f.Gateways))
	var group sync.WaitGroup
	for index, gateway := range f.Gateways {
		group.Go(func() { streams[index] = openStream(t, gateway, request) })
	}
	if group.Wait(); t.Failed() {
		return
	}
	streams[0].requireIntactReply()
	for _, s := range append(streams[1:], openStream(t, f.Gateways[1], request)) {
		s.requireIntactReply()
		testutil.ExpectEqual(t, "ID and text", streams[0].id+streams[0].text, s.id+s.text)
	}
	records, err := f.ReadAttempts()
	testutil.RequireNoError(t, err)
	for _, record := range records {
		testutil.ExpectEqual(t, "request ID at the server", streams[0].id, record.RequestID)
	}

	otherBody, otherCaller := request, request
	otherBody.prompt, otherCaller.apiKey = "Goodbye", "bob-key"
	testutil.ExpectEqual(t, "status with another body", http.StatusUnprocessableEntity, postChat(t, f.Gateways[2], otherBody, "").status)
	separate := openStream(t, f.Gateways[0], otherCaller)
	if separate.requireIntactReply(); separate.id == streams[0].id || separate.text == streams[0].text {
		t.Errorf("expected a separate request for another caller, actual ID %s and text %q", separate.id, separate.text)
	}
	foreignRead := sendRequest(t, http.MethodGet, f.Gateways[0].URL+"/v1/requests/"+streams[0].id, "", map[string]string{"Authorization": "Bearer bob-key"})
	testutil.ExpectEqual(t, "status of another caller's request", http.StatusNotFound, foreignRead.status)
}

func TestBodySizeLimitIsExact(t *testing.T) {
	const maxBodyBytes = 2 << 20
	f := startFixture(t, devcluster.Options{EditConfig: func(c *config.Config) { c.Limits.MaxBodyBytes = maxBodyBytes }})
	buildRequest := func(bodyBytes int) chatRequest {
		request := chatRequest{tokenCount: 20, prompt: "a"}
		request.prompt += strings.Repeat("a", bodyBytes-len(request.encodeBody()))
		return request
	}
	openStream(t, f.Gateways[0], buildRequest(33<<10)).requireIntactReply()
	openStream(t, f.Gateways[1], buildRequest(maxBodyBytes)).requireIntactReply()
	response := postChat(t, f.Gateways[2], buildRequest(maxBodyBytes+1), "")
	testutil.ExpectEqual(t, "status", http.StatusRequestEntityTooLarge, response.status)
	testutil.ExpectEqual(t, "request ID", "", response.header.Get("X-Request-Id"))
	testutil.ExpectEqual(t, "has error object", true, response.readJSON().Get("error.message").Exists())
}

func TestCancelEndsStreamAndFreesSlot(t *testing.T) {
	f := startFixture(t, devcluster.Options{})
	s, _, follower := f.startLongStream("")
	testutil.ExpectEqual(t, "cancel status", http.StatusOK, sendRequest(t, http.MethodPost, follower.URL+"/v1/requests/"+s.id+"/cancel", "", nil).status)
	s.requireExplicitError()
	testutil.ExpectEqual(t, "error code", "cancelled", s.errorObject.Get("code").Str)
	testutil.WaitUntil(t, "the slot is free", func() bool { return f.countRunningAttempts() == 0 })
}

func TestAbandonedRequestsAreCancelledAndKeyedOnesResume(t *testing.T) {
	f := startFixture(t, devcluster.Options{SlotCount: 128, EditConfig: func(c *config.Config) { c.Streams.AbandonAfter = 2 * time.Second }})
	f.setServerFaults(throttled)
	streams := []*stream{openStream(t, f.Gateways[0], chatRequest{tokenCount: longTokenCount, idempotencyKey: "keyed"})}
	for index := range 60 {
		streams = append(streams, openStream(t, f.Gateways[index%len(f.Gateways)], chatRequest{tokenCount: 1000 * longTokenCount}))
	}
	for _, s := range streams {
		s.body.Close()
	}
	testutil.WaitUntil(t, "only the keyed request runs", func() bool { return f.countRunningAttempts() <= 1 })
	testutil.WaitUntil(t, "an abandoned request has failed", func() bool {
		time.Sleep(3 * time.Second) // A poll within abandon_after would keep it alive.
		return streams[1].fetchStatus(f.Gateways[1]).Get("status").Str == "failed"
	})
	f.setServerFaults(simserver.Faults{})
	streams[0].resumeByKey(f.Gateways[2])
	streams[0].requireIntactReply()
}

func TestClientThatDoesNotReadBlocksNobody(t *testing.T) {
	f := startFixture(t, devcluster.Options{ServerArguments: []string{"--output-token-cost", "1ms"}})
	// With logprobs no chunks merge, so the stream is several times larger than the socket buffers.
	blocked := openStream(t, f.Gateways[0], chatRequest{tokenCount: 40_000, idempotencyKey: "blocked", extraFields: `"logprobs":true,`})
	openStream(t, f.Gateways[0], blocked.request).requireIntactReply()
	openStream(t, f.Gateways[0], chatRequest{tokenCount: 20}).requireIntactReply()
}

func TestReportIsPausedForShortRepliesAndKeptAlive(t *testing.T) {
	f := startFixture(t, devcluster.Options{ServerCount: 1, SlotCount: 1, EditConfig: func(c *config.Config) { c.Streams.KeepAlive = 50 * time.Millisecond }})
	report := openStream(t, f.Gateways[0], chatRequest{tokenCount: 3 * longTokenCount, prompt: "Write a 5,000-word report."})
	report.readTokens(400)
	f.setServerFaults(simserver.Faults{SlowdownFactor: 10})
	openStream(t, f.Gateways[1], chatRequest{tokenCount: 50, extraFields: `"max_tokens":100,`}).requireIntactReply()
	f.setServerFaults(simserver.Faults{})
	report.requireIntactReply()
	if preemptionCount := report.fetchStatus(f.Gateways[2]).Get("preemption_count").Int(); preemptionCount == 0 || report.pingCount == 0 {
		t.Errorf("expected a preemption and keep-alives, actual preemption_count=%d and ping_count=%d", preemptionCount, report.pingCount)
	}
}

func TestOverloadIsRefusedBeforeAcceptance(t *testing.T) {
	f := startFixture(t, devcluster.Options{ServerCount: 1, SlotCount: 1})
	pinned, _, follower := f.startLongStream(jsonSchemaField)
	response := postChat(t, follower, chatRequest{tokenCount: 20, idempotencyKey: "refused"}, "")
	if response.status != http.StatusTooManyRequests || response.header.Get("Retry-After") == "" || response.header.Get("X-Request-Id") != "" {
		t.Errorf("expected status 429 with Retry-After and no ID, actual %d and %v", response.status, response.header)
	}
	f.setServerFaults(simserver.Faults{})
	pinned.requireFinish("stop")
}
