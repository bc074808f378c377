package simulation

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/tidwall/gjson"

	"lengthwise/internal/testing/testutil"
	"lengthwise/internal/tools/simtext"
)

// sdkBackoff is the SDKs' shortest delay before a retry.
const sdkBackoff = 375 * time.Millisecond

var keylessReply = simtext.Reply{Nonce: 5, TokenCount: 100}

// sendAsSDK makes a non-streaming call whose body is always the same. It returns the request's ID, or "" without a result.
func (r *replica) sendAsSDK(retryCount int, timeout time.Duration) string {
	c := r.cluster
	ctx, cancel := context.WithTimeout(c.ctx, timeout)
	defer cancel()
	body := fmt.Sprintf(`{"model":"sim","messages":[{"role":"user","content":"same"}],%s}`, keylessReply.AppendField(nil))
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, "http://"+r.Listen+chatPath, strings.NewReader(body))
	c.checkNoError(err)
	request.Header.Set("Authorization", "Bearer "+apiKey)
	request.Header.Set("X-Stainless-Retry-Count", fmt.Sprint(retryCount))
	request.Header.Set("X-Stainless-Timeout", fmt.Sprint(int(timeout.Seconds())))
	response, err := c.client.Do(request)
	if err != nil {
		return ""
	}
	defer response.Body.Close()
	result, err := io.ReadAll(response.Body)
	if err != nil || response.StatusCode != http.StatusOK {
		return ""
	}
	c.checkNoError(simtext.VerifyText(keylessReply, gjson.GetBytes(result, "choices.0.message.content").Str))
	return response.Header.Get("X-Request-Id")
}

// expectCreation checks that a call got a result, and whether its request is older than the given time.
func (c *cluster) expectCreation(name, id string, instant time.Time, expectedIsOlder bool) {
	c.t.Helper()
	if id == "" {
		c.t.Errorf("%s: expected a result", name)
		return
	}
	var milliseconds int64
	_, err := fmt.Sscanf(id, "req_%12x", &milliseconds)
	c.checkNoError(err)
	testutil.ExpectEqual(c.t, name+" has an earlier request", expectedIsOlder, milliseconds < instant.UnixMilli())
}

func TestKeylessRetryAttachesAfterTimeout(t *testing.T) {
	for _, delay := range []time.Duration{sdkBackoff, 8 * time.Second} {
		runScript(t, func(c *cluster, leader, follower *replica) {
			leader.sendAsSDK(0, time.Second)
			time.Sleep(delay)
			retryTime := time.Now()
			c.expectCreation("deliberate call", follower.sendAsSDK(0, callTimeout), retryTime, false)
			c.expectCreation("retry", follower.sendAsSDK(1, callTimeout), retryTime, true)
			c.expectCreation("retry after the delivery", leader.sendAsSDK(1, callTimeout), retryTime, false)
		})
	}
}

func TestKeylessRetryLeavesWaitingCallAlone(t *testing.T) {
	runScript(t, func(c *cluster, leader, follower *replica) {
		var calls sync.WaitGroup
		defer calls.Wait()
		calls.Go(func() { leader.sendAsSDK(0, callTimeout) })
		time.Sleep(sdkBackoff)
		retryTime := time.Now()
		for _, r := range []*replica{leader, follower} {
			calls.Go(func() { c.expectCreation("retry on "+r.Name, r.sendAsSDK(1, callTimeout), retryTime, false) })
		}
	})
}

func TestKeylessRetriesAfterCrashGetTheirOwnRequests(t *testing.T) {
	const callCount = 8
	runScript(t, func(c *cluster, leader, _ *replica) {
		survivors := slices.DeleteFunc(slices.Clone(c.replicas), func(r *replica) bool { return r == leader })
		var calls sync.WaitGroup
		var deliveredID string
		calls.Go(func() {
			deliveredID = leader.sendAsSDK(0, callTimeout)
			time.Sleep(2 * time.Millisecond)
			leader.killProcess(newRandom(c.Seed))
		})
		time.Sleep(time.Second)
		ids := make([]string, callCount)
		for index := range ids {
			calls.Go(func() {
				testutil.ExpectEqual(t, "result of the first try", "", leader.sendAsSDK(0, callTimeout))
				time.Sleep(sdkBackoff)
				retryTime := time.Now()
				ids[index] = survivors[index%2].sendAsSDK(1, callTimeout)
				c.expectCreation("retry", ids[index], retryTime, true)
			})
		}
		calls.Wait()
		ids = append(ids, deliveredID)
		slices.Sort(ids)
		testutil.ExpectEqual(t, "distinct IDs", callCount+1, len(slices.Compact(ids)))
		retryTime := time.Now()
		c.expectCreation("retry of a refused call", survivors[0].sendAsSDK(1, callTimeout), retryTime, false)
	})
}

func TestKeylessRetryDoesNotRepeatDeliveryOfCrashedReplica(t *testing.T) {
	runScript(t, func(c *cluster, leader, follower *replica) {
		c.expectCreation("first call", follower.sendAsSDK(0, callTimeout), time.Time{}, false)
		follower.killProcess(newRandom(c.Seed))
		time.Sleep(sdkBackoff)
		retryTime := time.Now()
		c.expectCreation("retry of another call", leader.sendAsSDK(1, callTimeout), retryTime, false)
	})
}

func TestAbandonedRequestGoesToOneKeylessRetry(t *testing.T) {
	for _, retriesOnOwner := range []bool{true, false} {
		runScript(t, func(c *cluster, owner, _ *replica) {
			owner.sendAsSDK(0, time.Second)
			time.Sleep(sdkBackoff)
			targets := slices.Clone(c.replicas)
			if !retriesOnOwner {
				// Without jitter, both other replicas see the request as abandoned before either asks for it.
				c.network.SetLatency(c.NetworkLatency, 0)
				targets = slices.DeleteFunc(targets, func(r *replica) bool { return r == owner })
			}
			var calls sync.WaitGroup
			ids := make([]string, 2*len(targets))
			for index := range ids {
				calls.Go(func() { ids[index] = targets[index/2].sendAsSDK(1, 2*callTimeout) })
			}
			calls.Wait()
			slices.Sort(ids)
			testutil.ExpectEqual(t, "distinct IDs", len(ids), len(slices.Compact(slices.Clone(ids))))
		})
	}
}
