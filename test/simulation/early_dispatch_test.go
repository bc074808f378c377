package simulation

import (
	"bytes"
	"fmt"
	"net/http"
	"testing"
	"time"

	"lengthwise/internal/testing/testutil"
	"lengthwise/internal/tools/simserver"
	"lengthwise/internal/tools/simtext"
)

const earlyNonce = 77

func (r *replica) buildKeyedRequest() httpCall {
	body := fmt.Sprintf(`{"model":"sim","messages":[{"role":"user","content":"early"}],%s}`,
		simtext.Reply{Nonce: earlyNonce, TokenCount: 1}.AppendField(nil))
	return httpCall{method: http.MethodPost, address: r.Listen, path: chatPath, body: body, idempotencyKey: "early"}
}

// listEarlyAttempts returns the attempts of buildKeyedRequest that got a slot, oldest first. It stops the servers.
func (c *cluster) listEarlyAttempts() (attempts []simserver.AttemptRecord) {
	for _, s := range c.servers {
		s.killProcess()
	}
	time.Sleep(time.Second)
	c.requireNoError(simserver.ReadAttemptLog(bytes.NewReader(c.attemptBuffer.Bytes()), func(record simserver.AttemptRecord) {
		if record.Nonce == earlyNonce && record.Phase == simserver.PhaseStart {
			attempts = append(attempts, record)
		}
	}))
	return attempts
}

// startLeaseTraffic runs a long reply, whose commits renew the leader's lease.
func (c *cluster) startLeaseTraffic(entry *replica) {
	c.useEntryReplica(entry)
	c.submitAndDisconnect("long", 4000, "long")
	time.Sleep(time.Second)
}

func TestAcceptanceOverlapsPrefill(t *testing.T) {
	const syncLatency = 40 * time.Millisecond
	runScript(t, func(c *cluster, leader, _ *replica) {
		for _, r := range c.replicas {
			r.process.disk.syncLatency.Store(int64(syncLatency))
		}
		c.startLeaseTraffic(leader)
		sendTime := time.Now()
		c.requireStatus(leader.buildKeyedRequest(), http.StatusOK)
		attempts := c.listEarlyAttempts()
		testutil.ExpectEqual(t, "attempt count", 1, len(attempts))
		if delay := time.Unix(0, attempts[0].ArrivalTime).Sub(sendTime); delay >= syncLatency {
			t.Errorf("time to the server: expected under one sync of %s, actual %s", syncLatency, delay)
		}
	})
}

// A leader is cut off, and receives a request after each delay. The client repeats it at another replica.
func TestCutOffLeaderDispatchesOnlyUnderItsLease(t *testing.T) {
	for delay, expectedAttemptCount := range map[time.Duration]int{0: 2, 100 * time.Millisecond: 2, 200 * time.Millisecond: 1, 600 * time.Millisecond: 1} {
		runScript(t, func(c *cluster, leader, follower *replica) {
			c.startLeaseTraffic(leader)
			leader.disconnectFromPeers(nil)
			time.Sleep(delay)
			c.clients.Go(func() {
				if reply, _ := c.sendCall(leader.buildKeyedRequest(), callTimeout); reply.statusCode != http.StatusServiceUnavailable || reply.requestID != "" {
					t.Errorf("cut-off leader after %s: expected 503 without an ID, actual %d with %q", delay, reply.statusCode, reply.requestID)
				}
			})
			id := c.requireStatus(follower.buildKeyedRequest(), http.StatusOK).requestID
			c.clients.Wait()
			attempts := c.listEarlyAttempts()
			testutil.ExpectEqual(t, fmt.Sprint("attempt count after ", delay), expectedAttemptCount, len(attempts))
			testutil.ExpectEqual(t, "request of the last attempt", id, attempts[len(attempts)-1].RequestID)
		})
	}
}
