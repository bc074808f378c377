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

// slotReassignment is a reload while long replies with longFields hold longCount slots of the shared engine.
type slotReassignment struct {
	oldPools, newPools     string
	longCount              int
	shortModel, longFields string
}

func (change slotReassignment) checkShortRequestCompletes(t *testing.T) (violation error) {
	synctest.Test(t, func(t *testing.T) {
		f := newReplicaFixture(t)
		f.startSharedEngine()
		f.startServer("other", simserver.Options{SlotCount: 4}, nil)
		f.startReplica("pools: [" + change.oldPools + "]")
		checkCompletion := func(model, fields string, tokenCount int) error {
			body := fmt.Sprintf(`{"model":%q,"stream":true,"messages":[{"role":"user","content":"a"}],%s%s}`,
				model, fields, simtext.Reply{Nonce: 1, TokenCount: tokenCount}.AppendField(nil))
			status, text := f.sendCall(chatURL, body, "")
			if status != http.StatusOK || !strings.Contains(text, `"finish_reason":"stop"`) {
				return fmt.Errorf("status=%d, expected a complete reply: %s", status, text[max(0, len(text)-400):])
			}
			return nil
		}
		var calls sync.WaitGroup
		for range change.longCount {
			calls.Go(func() { testutil.ExpectEqual(t, "long reply", nil, checkCompletion("sim", change.longFields, 2000)) })
		}
		time.Sleep(4 * time.Second)
		f.reloadConfig("pools: [" + change.newPools + "]")
		time.Sleep(time.Second)
		violation = checkCompletion(change.shortModel, "", 20)
		calls.Wait()
	})
	return violation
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
		t.Run(name, func(t *testing.T) { testutil.ExpectKnownBug(t, change.checkShortRequestCompletes(t)) })
	}
}

func TestRequestSurvivesReassignmentOfPinnedSlots(t *testing.T) {
	violation := slotReassignment{
		oldPools: formatSingleServerPool("sim", sharedEngineURL, 4), longCount: 4, longFields: `"frequency_penalty":0.5,`,
		newPools: formatSingleServerPool("sim", sharedSidecarURL, 4), shortModel: "sim",
	}.checkShortRequestCompletes(t)
	if violation != nil && strings.HasPrefix(violation.Error(), "status=429") { // A refusal keeps the promises.
		violation = nil
	}
	testutil.ExpectKnownBug(t, violation)
}
