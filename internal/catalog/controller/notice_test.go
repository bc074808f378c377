package controller

import (
	"testing"
	"time"

	"lengthwise/internal/testing/testutil"
)

func TestNoticeLastsWhileItIsRepeated(t *testing.T) {
	for _, replacesController := range []bool{false, true} {
		runTest(t, func(f *fixture) {
			f.addServers(first)
			notices := []Notice{{ServerKey: ServerKey{testModel, first}, Epoch: f.getEntry(first).Epoch}}
			for range 5 {
				testutil.RequireNoError(f.t, f.controller.ReportNotices(f.t.Context(), notices))
				time.Sleep(5 * time.Second) // The replicas are overloaded.
			}
			if replacesController {
				f.replaceController()
			}
			server := f.getPool().FindServer(first)
			testutil.ExpectEqual(f.t, "is a last resort", true, server.IsLeaving && server.IsLastResort())
			time.Sleep(noticeTimeout + settleTime) // The sidecar has restarted between two polls.
			testutil.RequireNoError(f.t, f.controller.ReportNotices(f.t.Context(), notices))
			testutil.ExpectEqual(f.t, "its successor is active", true, f.getPool().FindServer(first).IsActive())
		})
	}
}
