package engine

import (
	"net/http"
	"testing"

	"lengthwise/internal/testing/testutil"
)

func TestOneTokenProbeNeedsAFinishedReply(t *testing.T) {
	const opening = `{"choices":[{"index":0,"delta":{"role":"assistant"},"finish_reason":null}]}`
	testCases := []struct {
		name       string
		handler    http.HandlerFunc
		isAnswered bool
	}{
		{"token limit", sendStream(encodeEvents(opening, `{"choices":[{"finish_reason":"length"}]}`, "[DONE]")), true},
		{"end of text, with spaces", sendStream(encodeEvents(opening, `{"choices": [{"finish_reason": "stop"}]}`, "[DONE]")), true},
		{"broken connection", sendAndDisconnect(encodeEvents(opening)), false},
		{"error event", sendStream(encodeEvents(opening, `{"error":{"message":"the queue is full"}}`, "[DONE]")), false},
		{"abort", sendStream(encodeEvents(opening, `{"choices":[{"finish_reason":"abort"}]}`, "[DONE]")), false},
	}
	for _, testCase := range testCases {
		server := startScriptedServer(t, testCase.handler)
		err := newTestPool(t, testOptions{}).generateToken(t.Context(), server.URL, true)
		testutil.ExpectEqual(t, "answered after "+testCase.name, testCase.isAnswered, err == nil)
	}
}
