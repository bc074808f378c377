package engine

import (
	"fmt"
	"io"
	"net/http"
	"testing"
	"testing/synctest"

	"github.com/tidwall/gjson"

	"lengthwise/internal/openai"
	"lengthwise/internal/testing/testutil"
)

func TestPromptIsCountedAfterStopWithoutRunningCount(t *testing.T) {
	for _, status := range []int{http.StatusOK, http.StatusInternalServerError} {
		handler := http.HandlerFunc(func(writer http.ResponseWriter, httpRequest *http.Request) {
			if httpRequest.Header.Get("X-Request-Id") != "" {
				sendStream(encodeTokens("a", " END", " b"))(writer, httpRequest)
				return
			}
			respondWith(status, `{"choices":[{"message":{"content":"a"}}],"usage":{"prompt_tokens":29}}`)(writer, httpRequest)
		})
		synctest.Test(t, func(t *testing.T) {
			state := newChatRequest(t, `,"stop":["END"]`)
			result := requireSuccess(t, state.runAttempt(t, startVirtualPool(t, testOptions{}, handler), virtualServer))
			expected := state.Spec.PromptTokenCount
			if status == http.StatusOK {
				expected = 29
			}
			testutil.ExpectEqual(t, "prompt tokens after "+http.StatusText(status), expected, result.Usage.PromptTokenCount)
		})
	}
}

func TestPromptCountAfterRejectedLimitAsksForOneToken(t *testing.T) {
	var sampleLimits []string
	handler := http.HandlerFunc(func(writer http.ResponseWriter, httpRequest *http.Request) {
		body, _ := io.ReadAll(httpRequest.Body)
		switch limit := gjson.GetBytes(body, "max_tokens"); {
		case limit.Int() > 4096:
			respondWith(http.StatusBadRequest, `{"error":{"code":"context_length_exceeded","message":"too long"}}`)(writer, httpRequest)
		case httpRequest.Header.Get("X-Request-Id") != "":
			sendStream(encodeTokens("a", " END", " b"))(writer, httpRequest)
		default:
			sampleLimits = append(sampleLimits, limit.Raw)
			respondWith(http.StatusOK, `{"choices":[{"message":{"content":"a"}}],"usage":{"prompt_tokens":29}}`)(writer, httpRequest)
		}
	})
	synctest.Test(t, func(t *testing.T) {
		state := newChatRequest(t, `,"stop":["END"],"max_tokens":32000`)
		state.Spec.Traits |= uint32(openai.TraitLenientLimit)
		requireSuccess(t, state.runAttempt(t, startVirtualPool(t, testOptions{}, handler), virtualServer))
		testutil.ExpectEqual(t, "max_tokens of the samples", "[1]", fmt.Sprint(sampleLimits))
	})
}
