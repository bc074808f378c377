package engine

import (
	"fmt"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"lengthwise/internal/testing/testutil"
)

func TestUnstreamedRequestStartsUnlessItIsRefused(t *testing.T) {
	for _, testCase := range []struct {
		name, server string
		status       int
		delay        time.Duration
		expected     string
	}{
		{"refused connection", "http://down:80", 0, 0, "[]"},
		{"full server", virtualServer, http.StatusTooManyRequests, refusalTimeout / 2, "[]"},
		{"failure during the generation", virtualServer, http.StatusInternalServerError, time.Minute, "[1]"},
		{"long reply", virtualServer, http.StatusOK, time.Minute, "[1]"},
	} {
		synctest.Test(t, func(t *testing.T) {
			handler := func(writer http.ResponseWriter, call *http.Request) {
				time.Sleep(testCase.delay)
				respondWith(testCase.status, encodeResponse("a", ""))(writer, call)
			}
			state := newUnstreamedRequest(t, "")
			state.runAttempt(t, startVirtualPool(t, unrecognizedOptions, http.HandlerFunc(handler)), testCase.server)
			time.Sleep(time.Second)
			testutil.ExpectEqual(t, testCase.name+": withheld counts", testCase.expected,
				fmt.Sprint(state.withheldCounts))
		})
	}
}
