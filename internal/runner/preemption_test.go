package runner_test

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"lengthwise/internal/request"
	"lengthwise/internal/testing/testutil"
)

const (
	callDelta = `{"tool_calls":[{"index":0,"function":{"arguments":"x"}}]}`
	withTools = `,"tools":[{"type":"function"}]`
)

func TestWithheldOutputIsNeverPreempted(t *testing.T) {
	for _, withheldCount := range []int{2, 10, 80} {
		t.Run(fmt.Sprint(withheldCount), func(t *testing.T) {
			runOnBothRunners(t, func(t *testing.T, w *world, server string) {
				w.generate = func(writer http.ResponseWriter, call *http.Request) {
					for range 100 {
						w.sendDelta(writer, call, callDelta)
					}
					sendEnding(writer)
				}
				call := w.start(w.startReplica("a"), w.newStart(server, 100, ""))
				time.Sleep(time.Duration(withheldCount+1) * tokenInterval)
				call.Preempt()
				call.waitForEnd(request.StopReason_FINISHED, time.Minute)
				testutil.ExpectEqual(t, "refuses preemption", true, call.refusesPreemption)
			})
		})
	}
}

// The server has already chosen its next token, which it or the gateway holds. A cut before that token would draw it
// again.
func TestPreemptionDiscardsNoTokenForItsContent(t *testing.T) {
	for name, testCase := range map[string]struct {
		fields, heldDelta, nextDelta string
		expectedReason               request.StopReason
		expectedTokenCount           int
	}{
		"buffered call":   {withTools, "", callDelta, request.StopReason_FINISHED, 4},
		"text with tools": {withTools, "", `{"content":" b"}`, request.StopReason_PREEMPTED, 2},
		"held line feed":  {"", `{"content":"\n"}`, `{"content":"b"}`, request.StopReason_PREEMPTED, 3},
		"nothing is held": {"", "", `{"content":" b"}`, request.StopReason_PREEMPTED, 1},
	} {
		t.Run(name, func(t *testing.T) {
			runOnBothRunners(t, func(t *testing.T, w *world, server string) {
				w.generate = func(writer http.ResponseWriter, call *http.Request) {
					if w.sendDelta(writer, call, `{"content":"a"}`); testCase.heldDelta != "" {
						w.sendDelta(writer, call, testCase.heldDelta)
					}
					time.Sleep(time.Second)
					for range 3 {
						w.sendDelta(writer, call, testCase.nextDelta)
					}
					sendEnding(writer)
				}
				call := w.start(w.startReplica("a"), w.newStart(server, 100, testCase.fields))
				time.Sleep(time.Second / 2)
				call.Preempt()
				call.waitForEnd(testCase.expectedReason, time.Minute)
				testutil.ExpectEqual(t, "committed tokens", testCase.expectedTokenCount, int(call.tokenCount))
				testutil.ExpectEqual(t, "refuses preemption", testCase.nextDelta == callDelta, call.refusesPreemption)
			})
		})
	}
}
