package engine

import (
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidwall/gjson"

	"lengthwise/internal/base/sse"
	"lengthwise/internal/engine/adapter"
	"lengthwise/internal/request"
	"lengthwise/internal/testing/testutil"
)

// runBufferedCall runs a request whose server withholds 30 s of tokens, while it serves another stream.
func runBufferedCall(t *testing.T, engine *adapter.Adapter) (*testRequest, Outcome) {
	pool := startVirtualPool(t, testOptions{Adapter: engine}, http.HandlerFunc(func(writer http.ResponseWriter, call *http.Request) {
		body, _ := io.ReadAll(call.Body)
		isBuffered, sendsIDs := gjson.GetBytes(body, "tools").Exists(), gjson.GetBytes(body, "return_token_ids").Bool()
		if sendsIDs {
			writeAndFlush(writer, encodeEvents(`{"prompt_token_ids":[`+strings.Repeat("1,", sse.DefaultMaxEventBytes/2)+`1]}`))
		}
		for index := 0; index < 1000 && call.Context().Err() == nil; index++ {
			if time.Sleep(30 * time.Millisecond); index < 10 || !isBuffered {
				writeAndFlush(writer, encodeTokens(" a"))
			} else if sendsIDs {
				const format = `{"choices":[{"delta":{},"token_ids":[1]}],"usage":{"completion_tokens":%d}}`
				writeAndFlush(writer, encodeEvents(fmt.Sprintf(format, index+1)))
			}
		}
		writeAndFlush(writer, ending)
	}))
	var neighbor sync.WaitGroup
	defer neighbor.Wait()
	neighbor.Go(func() { newChatRequest(t, "").runAttempt(t, pool, virtualServer) })
	state := newChatRequest(t, `,"tools":[{"type":"function"}]`)
	return state, state.runAttempt(t, pool, virtualServer)
}

func TestLongBufferedCallOnBusyServerRunsOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		state, outcome := runBufferedCall(t, adapter.VLLM)
		requireSuccess(t, outcome)
		testutil.ExpectEqual(t, "events", strings.Repeat(" a|", 9)+" a", state.formatEvents())
	})
}

func TestLongBufferedCallWithoutProgressEventsRunsOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, outcome := runBufferedCall(t, adapter.Generic)
		testutil.ExpectKnownBug(t, `generation stalled`, outcome.Err)
	})
}

func TestTextThatSGLangDropsBeforeCallIsRestored(t *testing.T) {
	const call = `{"choices":[{"index":0,"delta":{"tool_calls":[{"index":0,"function":{"name":"f","arguments":"{}"}}]},` +
		`"finish_reason":null}]}`
	stream := encodeReasoning("Hm") + encodeTokens("One") + encodeEvents(call) + stopEvent +
		encodeEvents(`{"choices":[],"sglext":{"output_ids":[[1]]}}`) + doneEvent
	for normalText, expected := range map[string]string{"One more": "One| more|", "One": "One|", "One else": "One|", "": "One|"} {
		server := startScriptedServer(t, sendStream(stream), sendStream(`{"text":"<think>Hm</think>One more<tool_call>"}`),
			sendStream(`{"tool_call_parser":"qwen"}`), sendStream(fmt.Sprintf(`{"normal_text":%q,"calls":[{}]}`, normalText)))
		state := newChatRequest(t, `,"tools":[{"type":"function"}]`)
		result := requireSuccess(t, state.runAttempt(t, newTestPool(t, sglangOptions), server.URL))
		testutil.ExpectEqual(t, "events", "Hm|"+expected+call, state.formatEvents())
		testutil.ExpectEqual(t, "final chunk", "", string(result.FinalChunk))
	}
}

const callEvent = `{"choices":[{"delta":{"tool_calls":[{"function":{"name":"f","arguments":"{}"}}]}}]}`

// continueBeforeDroppedText returns the text of a continuation whose first chunk has lost " [OK] that.".
func continueBeforeDroppedText(t *testing.T, sendContinuation http.HandlerFunc) string {
	server := startScriptedServer(t, sendContinuation, sendStream(`{"text":" [OK] that.<tool_call>"}`),
		sendStream(`{"tool_call_parser":"qwen"}`), sendStream(`{"normal_text":"[OK] that.","calls":[{}]}`))
	state := newChatRequest(t, `,"tools":[{"type":"function"}]`)
	state.Append(request.Output{}.Append(request.TextEvent, []byte("Check")), 1, false)
	requireSuccess(t, state.runAttempt(t, newTestPool(t, sglangOptions), server.URL))
	return state.getText()
}

func TestRestoredTextKeepsItsLeadingSpace(t *testing.T) {
	stream := encodeEvents(callEvent) + stopEvent + encodeEvents(`{"sglext":{"output_ids":[[1]]}}`) + doneEvent
	testutil.ExpectEqual(t, "text", "Check [OK] that.", continueBeforeDroppedText(t, sendStream(stream)))
}

func TestTextBeforeCallIsRestoredWithoutTokenIDs(t *testing.T) {
	server := startScriptedServer(t, sendAndDisconnect(encodeTokens("Check")+encodeEvents(callEvent)+stopEvent),
		sendStream(encodeTokens(" [OK] that.")+encodeEvents(callEvent)+ending))
	pool, state := newTestPool(t, sglangOptions), newChatRequest(t, `,"tools":[{"type":"function"}]`)
	requireReason(t, request.StopReason_SERVER_FAILED, state.runAttempt(t, pool, server.URL))
	// A complete stream without token IDs is that of a version which sends none.
	requireSuccess(t, state.runAttempt(t, pool, server.URL))
	testutil.ExpectEqual(t, "text", "Check [OK] that.", state.getText())
	testutil.ExpectEqual(t, "calls", 1, strings.Count(state.formatEvents(), "tool_calls"))
}

func TestTextThatBothAttemptsDropIsRestored(t *testing.T) {
	call := encodeEvents(callEvent) + stopEvent
	server := startScriptedServer(t, sendAndDisconnect(call),
		sendStream(call+encodeEvents(`{"sglext":{"output_ids":[[1]]}}`)+doneEvent), sendStream(`{"text":" [OK] that.<tool_call>"}`),
		sendStream(`{"tool_call_parser":"qwen"}`), sendStream(`{"normal_text":"[OK] that.","calls":[{}]}`))
	pool, state := newTestPool(t, sglangOptions), newChatRequest(t, `,"tools":[{"type":"function"}]`)
	state.Append(request.Output{}.Append(request.TextEvent, []byte("Check")), 1, false)
	requireReason(t, request.StopReason_SERVER_FAILED, state.runAttempt(t, pool, server.URL))
	requireSuccess(t, state.runAttempt(t, pool, server.URL))
	testutil.ExpectEqual(t, "text", "Check [OK] that.", state.getText())
	testutil.ExpectEqual(t, "calls", 1, strings.Count(state.formatEvents(), "tool_calls"))
}

func TestTextBeforeCallIsRestoredInEveryChoice(t *testing.T) {
	const secondCall = `{"choices":[{"index":1,"delta":{"tool_calls":[{"function":{"name":"f","arguments":"{}"}}]}}]}`
	stream := encodeTokens("One") + encodeEvents(`{"choices":[{"index":1,"delta":{"content":"Two"}}]}`, secondCall) +
		encodeTokens(" and") + encodeEvents(callEvent) + stopEvent +
		encodeEvents(`{"choices":[{"index":1,"finish_reason":"stop"}]}`, `{"sglext":{"output_ids":[[1],[2]]}}`) + doneEvent
	handlers := []http.HandlerFunc{sendStream(stream)}
	for _, text := range []string{"One and all", "Two more"} {
		handlers = append(handlers, sendStream(`{"text":"`+text+`<tool_call>"}`), sendStream(`{"tool_call_parser":"qwen"}`),
			sendStream(`{"normal_text":"`+text+`","calls":[{}]}`))
	}
	state := newChatRequest(t, `,"n":2,"tools":[{"type":"function"}]`)
	requireSuccess(t, state.runAttempt(t, newTestPool(t, sglangOptions), startScriptedServer(t, handlers...).URL))
	secondOutput := ""
	for event := range state.Output.Events() {
		choice := gjson.GetBytes(event.Data, "choices.#(index=1)")
		secondOutput += choice.Get("delta.content").Str + choice.Get("finish_reason").Raw
	}
	testutil.ExpectEqual(t, "text of choice 0", "One and all", state.getText())
	testutil.ExpectEqual(t, "text and finish reason of choice 1", `Two more"tool_calls"`, strings.ReplaceAll(secondOutput, "null", ""))
}
