package sidecar

import (
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"lengthwise/internal/testing/testutil"
)

func TestDrainedWaitsOnlyForADrain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		started, _ := startTestSidecar(t, Credentials{})
		expectAnswer := func(expectedStatus int, expectedDelay time.Duration) {
			recorder, startTime := httptest.NewRecorder(), time.Now()
			NewAdminHandler([]*Sidecar{started}).ServeHTTP(recorder, httptest.NewRequest(http.MethodGet, "/drained", nil))
			testutil.ExpectEqual(t, "status", expectedStatus, recorder.Code)
			testutil.ExpectInRange(t, "delay", expectedDelay, expectedDelay+drainPollInterval, time.Since(startTime))
		}
		expectAnswer(http.StatusConflict, drainStartTimeout)
		time.AfterFunc(time.Second, func() { started.isDraining.Store(true) })
		time.AfterFunc(time.Minute, func() { started.isDrained.Store(true) })
		expectAnswer(http.StatusOK, time.Minute)
	})
}
