package engine

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/tidwall/gjson"

	"lengthwise/internal/engine/adapter"
	"lengthwise/internal/engine/probe"
	"lengthwise/internal/request"
	"lengthwise/internal/testing/testutil"
)

// letterEngine recites the alphabet. Its fields may change at any time, without an outage.
type letterEngine struct {
	owner string
	// isReplaced makes it list another model, and startsNewTurn makes it ignore a prefix.
	isReplaced, startsNewTurn atomic.Bool
	generationCount           atomic.Int64
}

func (engine *letterEngine) ServeHTTP(writer http.ResponseWriter, call *http.Request) {
	data, _ := io.ReadAll(call.Body)
	if call.URL.Path == adapter.ModelsPath {
		fmt.Fprintf(writer, `{"data":[{"id":"replaced=%t","owned_by":%q}]}`, engine.isReplaced.Load(), engine.owner)
		return
	} else if call.URL.Path != adapter.ChatPath {
		writer.WriteHeader(http.StatusNotFound)
		return
	}
	engine.generationCount.Add(1)
	start := len(strings.Fields(gjson.GetBytes(data, "messages.1.content").Str))
	promptTokenCount := 30 + start
	if start > 0 && engine.startsNewTurn.Load() {
		start, promptTokenCount = 0, promptTokenCount+5
	}
	usage := fmt.Sprintf(`"usage":{"prompt_tokens":%d}`, promptTokenCount)
	for index := range int(gjson.GetBytes(data, "max_tokens").Int()) {
		chunk := fmt.Sprintf(`{"choices":[{"delta":{"content":" %c"}}],%s}`, 'a'+start+index, usage)
		writeAndFlush(writer, encodeEvents(chunk))
	}
	writeAndFlush(writer, stopEvent+encodeEvents("{"+usage+"}")+doneEvent)
}

func newLetterRequest(t *testing.T, committed ...string) *testRequest {
	state := newChatRequest(t, `,"max_tokens":9`)
	for _, token := range committed {
		state.Append(request.Output{}.Append(request.TextEvent, []byte(token)), 1, false)
	}
	return state
}

func TestServerOfAnotherModelGetsNoRequest(t *testing.T) {
	for _, committed := range [][]string{nil, {" a", " b"}} {
		synctest.Test(t, func(t *testing.T) {
			engine := &letterEngine{owner: "sglang"}
			pool := startVirtualPool(t, testOptions{}, engine).describeServer(t, virtualServer)
			engine.isReplaced.Store(true)
			engine.generationCount.Store(0)
			outcome := newLetterRequest(t, committed...).runAttempt(t, pool, virtualServer)
			requireReason(t, request.StopReason_SERVER_FAILED, outcome)
			testutil.ExpectEqual(t, "is ErrReplaced", true, errors.Is(outcome.Err, probe.ErrReplaced))
			testutil.ExpectEqual(t, "Unreached", true, outcome.Unreached)
			testutil.ExpectEqual(t, "generations", 0, engine.generationCount.Load())
		})
	}
}

// checkNewTurnIsDetected continues a reply on a described server, with and without a change of its behavior.
func checkNewTurnIsDetected(t *testing.T, owner string, promptTokenCount uint32, committed ...string) {
	for _, startsNewTurn := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			engine := &letterEngine{owner: owner}
			pool := startVirtualPool(t, testOptions{}, engine).describeServer(t, virtualServer)
			engine.startsNewTurn.Store(startsNewTurn)
			state, expected := newLetterRequest(t, committed...), " a b c d e f g h i"
			if state.PromptTokenCount = promptTokenCount; startsNewTurn {
				expected = strings.Join(committed, "")
			}
			testutil.ExpectEqual(t, "CannotContinue", startsNewTurn, state.runAttempt(t, pool, virtualServer).CannotContinue)
			testutil.ExpectEqual(t, "counts as a failure", startsNewTurn, state.FailureCount == 1)
			testutil.ExpectEqual(t, "text", expected, state.getText())
		})
	}
}

func TestReplacedServerIsProbedAgain(t *testing.T) {
	checkNewTurnIsDetected(t, "llamacpp", 0, " a", " b", " c", " d")
}

func TestReplacedServerWithoutCountsIsDetected(t *testing.T) {
	for _, earlierPromptTokenCount := range []uint32{0, 30} {
		checkNewTurnIsDetected(t, "unknown", earlierPromptTokenCount, " a")
	}
}

func TestFailedProbeReportsNoPromptSize(t *testing.T) {
	const chunk = `{"choices":[{"delta":{"content":"a"}}],"usage":{"prompt_tokens":28,"completion_tokens":1}}`
	server, pool := startScriptedServer(t, sendAndDisconnect(encodeEvents(chunk))), newTestPool(t, testOptions{})
	pool.profile.IsProbed = true
	outcome := newLetterRequest(t, "a").runAttempt(t, pool, server.URL)
	requireReason(t, request.StopReason_SERVER_FAILED, outcome)
	testutil.ExpectEqual(t, "prompt tokens", 0, outcome.PromptTokenCount)
}
