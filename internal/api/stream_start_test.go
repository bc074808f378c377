package api

import (
	"net/http"
	"testing"
	"time"

	"lengthwise/internal/request"
	"lengthwise/internal/testing/testutil"
)

const serverDelay = 20 * time.Millisecond

// answerAfterDelay starts each request at once, and calls answer after serverDelay.
func answerAfterDelay(answer func(*fakeRequest)) func(*fakeRequest) {
	return func(stored *fakeRequest) {
		stored.setRunning()
		time.AfterFunc(serverDelay, func() { answer(stored) })
	}
}

func TestServerRejectionKeepsStatusForStreams(t *testing.T) {
	for path, body := range streamingBodies {
		runWithEachProtocol(t, Options{}, func(f *fixture) {
			f.backend.onSubmit = answerAfterDelay(func(stored *fakeRequest) { stored.setFailure(400, "context_length_exceeded") })
			for range 2 { // The retry finds the stored failure.
				response := f.sendPost(path, body, "Idempotency-Key: k")
				assertFields(f, response.readBody(http.StatusBadRequest), map[string]string{"error.message": `"Failed."`})
				testutil.ExpectEqual(f, "X-Request-Id", f.backend.getLatest().id.String(), response.header.Get("X-Request-Id"))
			}
			testutil.ExpectEqual(f, "connections used", 1, f.listener.acceptCount.Load())
		})
	}
}

func TestRejectionKeepsStatusWhileSecondServerConfirmsIt(t *testing.T) {
	runWithFixture(t, Options{}, func(f *fixture) {
		f.backend.onSubmit = answerAfterDelay(func(stored *fakeRequest) {
			stored.applyChange(func() {
				stored.committed.Summary = &request.Summary{Spec: stored.spec, AttemptCount: 1}
			})
			time.AfterFunc(serverDelay, func() { stored.setFailure(400, "invalid_value") })
		})
		f.sendPost(chatPath, streamingChatBody).assertError(http.StatusBadRequest, "invalid_value")
	})
}

func TestStreamHeadersWaitOnlyForRunningRequest(t *testing.T) {
	testCases := []struct {
		name               string
		onSubmit           func(*fakeRequest)
		expectedDelay      time.Duration
		expectedEventCount int
	}{
		{"queued", nil, 0, 1},
		{"first token", answerAfterDelay(func(stored *fakeRequest) { stored.appendTokens("a") }), serverDelay, 2},
		{"long prefill", (*fakeRequest).setRunning, maxHeaderHold, 1},
	}
	for _, testCase := range testCases {
		runWithFixture(t, Options{KeepAliveInterval: time.Minute}, func(f *fixture) {
			f.backend.onSubmit = testCase.onSubmit
			startTime, buffer := time.Now(), make([]byte, 1024)
			byteCount, err := f.sendPost(chatPath, streamingChatBody).body.Read(buffer)
			testutil.RequireNoError(f, err)
			testutil.ExpectEqual(f, testCase.name+": event count", testCase.expectedEventCount, len(splitEvents(string(buffer[:byteCount]))))
			testutil.ExpectEqual(f, testCase.name+": virtual time to the events", testCase.expectedDelay, time.Since(startTime))
			testutil.ExpectEqual(f, testCase.name+": write count", 1, f.listener.writeCount.Load())
		})
	}
}
