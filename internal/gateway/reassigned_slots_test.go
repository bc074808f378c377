package gateway

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"lengthwise/internal/sidecar"
	"lengthwise/internal/testing/testutil"
	"lengthwise/internal/tools/simserver"
	"lengthwise/internal/tools/simtext"
)

const (
	sharedEngineURL  = "http://shared:8000"
	sharedSidecarURL = "sidecar://shared:7100"
	otherEngineURL   = "http://other:8000"
)

// startSharedEngine starts an engine of 4 slots for the models "sim" and "two", and its sidecar.
func (f *replicaFixture) startSharedEngine() {
	f.startServer("shared", simserver.Options{SlotCount: 4}, func(call *http.Request) {
		body, _ := io.ReadAll(call.Body) // The server rejects a truncated body.
		call.Body = io.NopCloser(bytes.NewReader(bytes.ReplaceAll(body, []byte(`"two"`), []byte(`"sim"`))))
	})
	listener, err := f.network.Listen("shared:7100")
	testutil.RequireNoError(f.t, err)
	started := sidecar.New(sidecar.Options{
		EngineAddress: "shared:8000", Dial: f.network.NewDialer("shared"), Logger: slog.New(slog.DiscardHandler),
	})
	ctx, cancel := context.WithCancel(context.Background())
	result := make(chan error)
	go func() { result <- started.Serve(ctx, listener) }()
	f.t.Cleanup(func() {
		cancel()
		testutil.RequireNoError(f.t, <-result)
	})
}

func formatSingleServerPool(model, url string, slotCount int) string {
	return fmt.Sprintf(`{model: %s, slots: %d, continuation: prefill, servers: [%q]},`, model, slotCount, url)
}

func (f *replicaFixture) checkCompletion(model, fields string, tokenCount int) error {
	body := fmt.Sprintf(`{"model":%q,"stream":true,"messages":[{"role":"user","content":"a"}],%s%s}`,
		model, fields, simtext.Reply{Nonce: 1, TokenCount: tokenCount}.AppendField(nil))
	status, text := f.sendCall(chatURL, body, "")
	if status != http.StatusOK || !strings.Contains(text, `"finish_reason":"stop"`) {
		return fmt.Errorf("status=%d, expected a complete reply: %s", status, text[max(0, len(text)-400):])
	}
	return nil
}

// slotReassignment is a reload while long replies with longFields hold longCount slots of the shared engine.
type slotReassignment struct {
	oldPools, newPools     string
	longCount              int
	shortModel, longFields string
}

// checkShortRequest allows a refusal only while the long replies hold the slots, and returns it.
func (change slotReassignment) checkShortRequest(t *testing.T) (refusal error) {
	synctest.Test(t, func(t *testing.T) {
		f := newReplicaFixture(t)
		f.startSharedEngine()
		f.startServer("other", simserver.Options{SlotCount: 4}, nil)
		f.startReplica("pools: [" + change.oldPools + "]")
		var calls sync.WaitGroup
		for range change.longCount {
			calls.Go(func() {
				testutil.ExpectEqual(t, "long reply", nil,
					f.checkCompletion("sim", change.longFields, 2000))
			})
		}
		time.Sleep(4 * time.Second)
		f.reloadConfig("pools: [" + change.newPools + "]")
		time.Sleep(time.Second)
		if refusal = f.checkCompletion(change.shortModel, "", 20); refusal != nil {
			testutil.ExpectErrorContains(t, refusal, "status=429")
		}
		calls.Wait()
		time.Sleep(time.Second)
		testutil.ExpectEqual(t, "short reply after the long ones", nil, f.checkCompletion(change.shortModel, "", 20))
	})
	return refusal
}

func TestReloadFreesReassignedSlots(t *testing.T) {
	format := formatSingleServerPool
	onEngine, onSidecar := format("sim", sharedEngineURL, 4), format("sim", sharedSidecarURL, 4)
	onOther, secondHalf := format("sim", otherEngineURL, 4), format("two", sharedSidecarURL, 2)
	divided := format("sim", sharedSidecarURL, 2) + secondHalf
	for name, change := range map[string]slotReassignment{
		"add sidecar":          {onEngine, onSidecar, 4, "sim", ""},
		"remove sidecar":       {onSidecar, onEngine, 4, "sim", ""},
		"move server":          {onEngine, onOther + format("two", sharedEngineURL, 4), 4, "two", ""},
		"move sidecar":         {onSidecar, onOther + format("two", sharedSidecarURL, 4), 4, "two", ""},
		"divide slots":         {onSidecar, divided, 4, "two", ""},
		"leave shared sidecar": {divided, onOther + secondHalf, 2, "two", ""},
	} {
		t.Run(name, func(t *testing.T) { testutil.ExpectKnownBug(t, "status=429", change.checkShortRequest(t)) })
	}
}

func TestRequestSurvivesReassignmentOfPinnedSlots(t *testing.T) {
	_ = slotReassignment{ // Pinned replies cannot make room, so a refusal is right.
		oldPools: formatSingleServerPool("sim", sharedEngineURL, 4), longCount: 4,
		longFields: `"frequency_penalty":0.5,`,
		newPools:   formatSingleServerPool("sim", sharedSidecarURL, 4), shortModel: "sim",
	}.checkShortRequest(t)
}

func TestQueuedRequestSurvivesReassignmentOfAllSlots(t *testing.T) {
	testutil.ExpectEqual(t, "violation", nil, checkStreamSurvivesReassignment(t, 100*time.Millisecond))
}

// A stream is accepted without a slot after a second.
func TestAcceptedStreamSurvivesReassignmentOfAllSlots(t *testing.T) {
	testutil.ExpectKnownBug(t, "start_timeout", checkStreamSurvivesReassignment(t, 1100*time.Millisecond))
}

// checkStreamSurvivesReassignment reloads when a short stream has waited for queueTime behind long replies that are still
// within their quantum. It returns an error unless that stream completes or gets 429.
func checkStreamSurvivesReassignment(t *testing.T, queueTime time.Duration) (violation error) {
	synctest.Test(t, func(t *testing.T) {
		f := newReplicaFixture(t)
		f.startSharedEngine()
		f.startReplica("pools: [" + formatSingleServerPool("sim", sharedEngineURL, 4) + "]")
		var calls sync.WaitGroup
		for range 4 {
			calls.Go(func() { testutil.ExpectEqual(t, "long reply", nil, f.checkCompletion("sim", "", 2000)) })
		}
		time.Sleep(4 * time.Second)
		calls.Go(func() { violation = f.checkCompletion("sim", "", 20) })
		time.Sleep(queueTime)
		f.reloadConfig("pools: [" + formatSingleServerPool("sim", sharedSidecarURL, 4) + "]")
		calls.Wait()
	})
	if violation != nil && strings.HasPrefix(violation.Error(), "status=429") {
		return nil
	}
	return violation
}
