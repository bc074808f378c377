package httpstream

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"lengthwise/internal/testing/memnet"
	"lengthwise/internal/testing/testutil"
)

const warmingTestLatency = 10 * time.Millisecond

// startWarming returns a client whose warming has made its dial, and is halfway through its verification.
func startWarming(t *testing.T, warmingContext context.Context) *Client {
	network := memnet.New(memnet.Options{})
	network.SetLatency(warmingTestLatency, 0)
	client := newVerifyingClient(t, network)
	startNamedProcess(t, network, "large")
	go client.WarmConnection(RequireFingerprint(warmingContext, "large"), verifiedServer)
	time.Sleep(3 * warmingTestLatency)
	return client
}

func TestRequestTakesConnectionThatIsBeingWarmed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client, startTime := startWarming(t, t.Context()), time.Now()
		testutil.RequireNoError(t, sendPost(RequireFingerprint(t.Context(), "large"), client))
		testutil.ExpectEqual(t, "duration", 3*warmingTestLatency, time.Since(startTime))
		testutil.ExpectEqual(t, "dials", 1, client.GetStatus().DialCount)
	})
}

func TestRequestDialsItselfAfterCancelledWarming(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		warmingContext, cancel := context.WithCancel(t.Context())
		client := startWarming(t, warmingContext)
		time.AfterFunc(warmingTestLatency/2, cancel)
		testutil.RequireNoError(t, sendPost(RequireFingerprint(t.Context(), "large"), client))
	})
}

func TestCancelledRequestLeavesWarmedConnectionIdle(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client := startWarming(t, t.Context())
		ctx, cancel := context.WithTimeout(RequireFingerprint(t.Context(), "large"), warmingTestLatency/2)
		defer cancel()
		testutil.ExpectEqual(t, "the request fails", true, sendPost(ctx, client) != nil)
		time.Sleep(warmingTestLatency)
		testutil.ExpectEqual(t, "idle connections", 1, client.GetStatus().IdleConnectionCount)
	})
}
