package store

import (
	"testing"

	"lengthwise/internal/request"
	"lengthwise/internal/testing/testutil"
)

func TestClaimsAndPollsOfEveryFormatLeaveTheAttemptOpen(t *testing.T) {
	recordsByFormat := map[string][]*request.Record{
		"format 4": {
			{Operation: &request.Record_Stop{Stop: &request.Stop{Serial: 1, Format4Claimant: "gw1/1"}}},
			{Operation: &request.Record_Stop{Stop: &request.Stop{Serial: 1, IsFormat4Poll: true}}},
		},
		"format 5": {
			{Operation: &request.Record_Claim{Claim: &request.Claim{Serial: 1, Claimant: "gw1/1"}}},
			{Operation: &request.Record_Poll{Poll: &request.Poll{Serial: 1}}},
		},
	}
	for format, records := range recordsByFormat {
		t.Run(format, func(t *testing.T) {
			var log testLog
			replica, id := newTestReplica(t), log.addAccept("")
			for _, record := range records {
				log.add(record)
			}
			replica.catchUp(&log)
			view, err := replica.readView(id)
			testutil.RequireNoError(t, err)
			testutil.ExpectEqual(t, "claimant", "gw1/1", view.DeliveryClaimant)
			testutil.ExpectEqual(t, "was_polled", true, view.WasPolled)
			testutil.ExpectEqual(t, "status", request.Status_RUNNING, view.Status)
		})
	}
}
