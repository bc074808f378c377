package upstream

import (
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidwall/gjson"

	"lengthwise/internal/request"
)

// wordEngine is a server that generates one word per token.
type wordEngine struct {
	// selectWord returns the word at index of the reply to the requestNumber-th request.
	selectWord func(index, requestNumber int) string
	// continuationStatus, if set, is the answer to every continuation.
	continuationStatus int
	// startsNewTurn makes a continuation start at newTurnIndex, after turn markers in the prompt.
	startsNewTurn bool
	newTurnIndex  int
	ignoresLimit  bool
	// busyCount is the number of initial requests that get status 429.
	busyCount    int
	requestCount atomic.Int64
}

func selectNumberedWord(index, _ int) string { return fmt.Sprintf("w%d ", index) }

func selectTaggedWord(index, requestNumber int) string {
	return fmt.Sprintf(" r%d-%d", requestNumber, index)
}

func selectLetterWord(index, _ int) string { return fmt.Sprintf(" %c", 'a'+index%26) }

func selectSampledWord(index, requestNumber int) string {
	return selectLetterWord(index*requestNumber+7*requestNumber, 0)
}

func (engine *wordEngine) ServeHTTP(writer http.ResponseWriter, httpRequest *http.Request) {
	data, _ := io.ReadAll(httpRequest.Body)
	body, requestNumber := gjson.ParseBytes(data), int(engine.requestCount.Add(1))
	start := len(strings.Fields(body.Get("messages.1.content").Str))
	promptTokenCount, tokenCount := 30+start, int(body.Get("max_tokens").Int())
	switch {
	case requestNumber <= engine.busyCount:
		writer.WriteHeader(http.StatusTooManyRequests)
		return
	case start > 0 && engine.continuationStatus != 0:
		writer.WriteHeader(engine.continuationStatus)
		return
	case start > 0 && engine.startsNewTurn:
		start, promptTokenCount = engine.newTurnIndex, promptTokenCount+5
	}
	if engine.ignoresLimit {
		tokenCount = 50
	}
	for index := range tokenCount {
		writeAndFlush(writer, encodeTokens(engine.selectWord(start+index, requestNumber)))
	}
	writeAndFlush(writer, stopEvent+encodeEvents(fmt.Sprintf(`{"usage":{"prompt_tokens":%d}}`, promptTokenCount))+doneEvent)
}

func TestProbeClassifiesEngines(t *testing.T) {
	testCases := []struct {
		name     string
		engine   *wordEngine
		expected string
	}{
		{"deterministic", &wordEngine{selectWord: selectNumberedWord}, ContinuationPrefill},
		{"numbered and non-deterministic", &wordEngine{selectWord: selectTaggedWord}, ContinuationPrefill},
		{"non-deterministic", &wordEngine{selectWord: selectSampledWord}, ContinuationPrefill},
		{"one repeated word", &wordEngine{selectWord: func(int, int) string { return " x" }}, ContinuationPrefill},
		{"ignores max_tokens", &wordEngine{selectWord: selectNumberedWord, ignoresLimit: true}, ContinuationPrefill},
		{"busy at first", &wordEngine{selectWord: selectNumberedWord, busyCount: 3}, ContinuationPrefill},
		{"always busy for continuations", &wordEngine{selectWord: selectNumberedWord, continuationStatus: 429}, ContinuationAuto},
		{"rejects with 400", &wordEngine{selectWord: selectNumberedWord, continuationStatus: 400}, ContinuationNone},
		{"rejects with 500", &wordEngine{selectWord: selectNumberedWord, continuationStatus: 500}, ContinuationNone},
		{"restarts its reply", &wordEngine{selectWord: selectLetterWord, startsNewTurn: true}, ContinuationNone},
		{"restarts its numbering", &wordEngine{selectWord: selectTaggedWord, startsNewTurn: true}, ContinuationNone},
		{"answers a new turn differently", &wordEngine{selectWord: selectLetterWord, startsNewTurn: true, newTurnIndex: 15}, ContinuationNone},
	}
	for _, testCase := range testCases {
		t.Run(testCase.name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				pool := startVirtualPool(t, Options{Continuation: ContinuationAuto}, testCase.engine)
				assertEqual(t, "IsProbing at the start", true, pool.IsProbing())
				pool.SetServers([]string{"http://down:80", virtualServer})
				time.Sleep(time.Minute)
				assertEqual(t, "continuation", testCase.expected, pool.GetStatus().Continuation)
				assertEqual(t, "CanContinue", testCase.expected != ContinuationNone, pool.CanContinue())
				assertEqual(t, "IsProbing at the end", false, pool.IsProbing())
			})
		})
	}
}

func TestContinuationProbesFirstWhileInconclusive(t *testing.T) {
	for _, startsNewTurn := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			pool := startVirtualPool(t, Options{Continuation: ContinuationAuto}, &wordEngine{selectWord: selectLetterWord, startsNewTurn: startsNewTurn})
			state := newChatRequest(t, `,"max_tokens":3`)
			state.Append(request.Output{}.Append(request.TextEvent, []byte(" a")), 1, false)
			code := state.runAttempt(t, pool, virtualServer).Result.GetFailure().GetCode()
			if startsNewTurn {
				assertEqual(t, "text and error code", " a/continuation_unsupported", state.getText()+"/"+code)
			} else {
				assertEqual(t, "text and error code", " a b c/", state.getText()+"/"+code)
			}
		})
	}
}
