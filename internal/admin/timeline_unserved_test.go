package admin

import (
	"testing"

	"lengthwise/internal/request"
	"lengthwise/internal/testing/testutil"
)

func TestTimelineOfUnservedRequestHasNoPause(t *testing.T) {
	script := acceptRequest(0)
	for index := range 40 {
		number := script.AttemptCount + 1
		script.ApplyStart(newEntry(100*index), &request.Start{Attempt: number})
		script.ApplyStop(newEntry(100*index), &request.Stop{Attempt: number, Reason: request.StopReason_SERVER_BUSY, Unserved: true})
	}
	rejected := *script
	rejected.ApplyFinish(newEntry(4000), &request.Finish{Attempt: 40, Result: &request.Result{Failure: &request.Failure{HttpStatus: 400}}})
	testutil.ExpectEqual(t, "explanation of a rejection", "It got no slot in 4 s. While it was queued, servers did not "+
		"take 40 attempts. It failed (status 400) after 4 s, with 0 tokens.",
		buildTimeline(rejected.View, "", nil, receiveTime).Explanation)

	script.runAttempt(4000, 4100, 5000, request.StopReason_FINISHED)
	testutil.ExpectEqual(t, "explanation of a late start", "It waited 4 s for a slot, and the server took 100 ms to the "+
		"first token. While it was queued, servers did not take 40 attempts. It completed after 5 s, with 10 tokens.",
		buildTimeline(script.View, "", nil, receiveTime).Explanation)
}
