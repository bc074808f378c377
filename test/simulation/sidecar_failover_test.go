package simulation

import (
	"fmt"
	"net/http"
	"slices"
	"testing"
	"time"

	"lengthwise/internal/tools/simserver"
	"lengthwise/internal/tools/simtext"
	"lengthwise/internal/tools/workload"
)

// The pool has room for every request, so any second attempt is the fault's doing.
func TestSidecarsKeepEveryGenerationThroughReplicaFault(t *testing.T) {
	const serverCount, faultDuration = 4, 4 * time.Second
	for _, name := range []string{"crash", "power-loss", "pause", "graceful-restart", "partition", "empty-disk"} {
		kindIndex := slices.IndexFunc(replicaFaultKinds, func(kind *faultKind) bool { return kind.name == name })
		kind := replicaFaultKinds[kindIndex]
		t.Run(name, func(t *testing.T) {
			runConfiguredScript(t, serverCount, func(c *cluster) {
				c.Kinds = workload.GetMixedKindShares()
				c.addSidecars(serverCount)
				c.resize(3, 2, 32)
			}, func(c *cluster) {
				load := steadyLoad{
					requestRate:   15,
					duration:      5 * time.Second,
					minTokenCount: 20,
					maxTokenCount: 200,
					kinds:         c.Kinds,
				}
				finish, random := c.startSteadyLoad(load), newRandom(c.Seed)
				time.Sleep(2 * time.Second)
				checkChoices := c.submitTwoChoices()
				repair := kind.injectIntoReplica(c.findTarget(shardLeader, random), random)
				time.Sleep(faultDuration)
				repair()
				c.clients.Wait()
				checkChoices()
				if result := finish(true); result.ContinuationCount+result.RestartCount+result.CountExplicitErrors() > 0 {
					c.t.Errorf("expected one attempt per request and no error, actual\n%s", result)
				}
			})
		})
	}
}

// submitTwoChoices starts requests that cannot be continued, enough for every
// shard to have one. The returned function requires that each completed in its first attempt.
func (c *cluster) submitTwoChoices() (checkCompleted func()) {
	var requestIDs []string
	for nonce := range uint64(4 * c.ShardCount) {
		reply := simtext.Reply{Nonce: nonce, TokenCount: 150}
		body := `{"model":"` + simserver.DefaultModel + `","stream":true,"messages":[{"role":"user","content":"a"}],` +
			twoChoices + string(reply.AppendField(nil)) + "}"
		call := httpCall{method: http.MethodPost, address: c.replicas[0].Listen, path: chatPath, body: body}
		call.idempotencyKey = fmt.Sprint("choices-", nonce)
		requestIDs = append(requestIDs, c.requireStatus(call, http.StatusOK).requestID)
	}
	return func() {
		for _, requestID := range requestIDs {
			c.requireNoError(waitUntilSuccess(c.checkReady))
			c.expectState(requestID, `["completed",1]`)
		}
	}
}
