package operations

import (
	"fmt"
	"net/http"
	"strings"
	"syscall"
	"testing"
	"time"

	"lengthwise/internal/config"
	"lengthwise/internal/testing/testutil"
	"lengthwise/internal/tools/devcluster"
	"lengthwise/internal/tools/simtext"
)

// submitWithKey sends a body so large that a majority must store it before the leader proposes the request.
func (f fixture) submitWithKey(gateway *devcluster.Gateway, nonce uint64) response {
	body := fmt.Sprintf(`{"model":"sim","messages":[{"role":"user","content":"Hi"}],"padding":%q,%s}`,
		strings.Repeat("x", 1<<18), simtext.Reply{Nonce: nonce, TokenCount: 5}.AppendField(nil))
	headers := map[string]string{"Idempotency-Key": fmt.Sprint(nonce)}
	return f.sendRequest(http.MethodPost, gateway.URL+"/v1/chat/completions", apiKey, body, headers)
}

// countGenerations returns the number of request IDs under which the servers have received the reply with nonce.
func (f fixture) countGenerations(nonce uint64) int {
	records, err := f.ReadAttempts()
	testutil.RequireNoError(f.t, err)
	requestIDs := map[string]bool{}
	for _, record := range records {
		if record.Nonce == nonce {
			requestIDs[record.RequestID] = true
		}
	}
	return len(requestIDs)
}

// pauseFollowers returns once all threads of the followers have stopped.
func (f fixture) pauseFollowers() (leader *devcluster.Gateway, followers []*devcluster.Gateway) {
	testutil.WaitUntil(f.t, "the shard has a leader", func() bool {
		status, err := f.Gateways[0].GetStatus(f.t.Context())
		testutil.RequireNoError(f.t, err)
		leader = f.FindGateway(status.Shards[0].Leader)
		return leader != nil && f.sendCall(leader, clientCall{tokenCount: 1}).status == http.StatusOK // This renews its lease.
	})
	for _, gateway := range f.Gateways {
		if gateway != leader {
			gateway.Pause()
			_, err := syscall.Wait4(gateway.GetPID(), nil, syscall.WUNTRACED, nil)
			testutil.RequireNoError(f.t, err)
			followers = append(followers, gateway)
		}
	}
	return leader, followers
}

// A leader of commit f307751 dispatches a request before its commit, within a lease of 200 ms. A busy machine can
// miss that lease, so the test repeats the trigger until a server has received an uncommitted request.
func TestOldLeaderStartsNoKeyTwiceDuringUpgrade(t *testing.T) {
	if *oldBinary == "" {
		t.Skip("-old-binary is not set")
	}
	f := startFixture(t, devcluster.Options{
		GatewayBinary: *oldBinary, EditConfig: func(generated *config.Config) { generated.ShardCount = 1 },
	})
	var violation error
	for nonce := uint64(2); nonce < 60; nonce++ {
		leader, followers := f.pauseFollowers()
		go f.submitWithKey(leader, nonce)
		time.Sleep(500 * time.Millisecond)
		if f.countGenerations(nonce) == 0 {
			for _, follower := range followers {
				follower.Resume()
			}
			continue
		}
		leader.Kill()
		for _, follower := range followers {
			follower.Resume()
		}
		testutil.WaitUntil(t, "the retry completes", func() bool { return f.submitWithKey(followers[0], nonce).status == http.StatusOK })
		if generationCount := f.countGenerations(nonce); generationCount != 1 {
			violation = fmt.Errorf("generations of one key: expected 1, actual %d", generationCount)
		}
		break
	}
	testutil.ExpectKnownBug(t, violation)
}
