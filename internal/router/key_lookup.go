package router

import (
	"context"
	"slices"

	"lengthwise/internal/cluster/replication"
	"lengthwise/internal/cluster/transport"
	"lengthwise/internal/executor"
	"lengthwise/internal/request"
)

// IsDigestUnused implements Destination.
func (router *Router) IsDigestUnused(ctx context.Context, digest request.KeyDigest) (bool, error) {
	return router.DecideKey(ctx, digest, router.startKeyLookup(digest).WaitForState(ctx))
}

// DecideKey completes Destination.IsDigestUnused after a batch has returned state.
func (submitter Submitter) DecideKey(ctx context.Context, digest request.KeyDigest, state executor.KeyState) (bool, error) {
	if state != executor.KeyUndecided {
		return state == executor.KeyUnused, nil
	}
	_, isFound, err := submitter.FindDigest(ctx, digest)
	return err == nil && !isFound, err
}

// FindKeys returns one executor.KeyState for each key in digests.
func (router *Router) FindKeys(ctx context.Context, digests []byte) (states []byte) {
	var lookups []KeyLookup
	for digest := range slices.Chunk(digests, DigestSize) {
		lookups = append(lookups, router.startKeyLookup(request.KeyDigest(digest)))
	}
	for _, lookup := range lookups {
		states = append(states, byte(lookup.WaitForState(ctx)))
	}
	return states
}

func (router *Router) startKeyLookup(digest request.KeyDigest) KeyLookup {
	shard := digest.Shard(len(router.shards))
	if !router.isShardAvailable(shard) {
		return KeyLookup{}
	}
	name, _ := router.options.Node.GetLeader(shard)
	return router.keyBatcher.AddKey(name, digest)
}

// keyAnswer is the reply to one transport.KindFindKeys call. It has no states and no terms if the call has failed.
type keyAnswer struct {
	batch  *KeyBatch
	states []byte
	terms  replication.TermReport
}

// runKeyRound also calls the voters without keys. A deposed leader may lack a key, so its answer counts only once a
// majority has reported no later term. All reports follow the start of each lookup.
func (router *Router) runKeyRound(round KeyRound) {
	for _, name := range router.options.Node.GetVoters() {
		round.addBatch(name)
	}
	ctx, cancel := context.WithTimeout(router.ctx, executor.OperationTimeout+router.options.Executor.GetAllowance())
	defer cancel()
	answers := make(chan keyAnswer, len(round))
	for name, batch := range round {
		router.workers.Go(func() {
			answer := keyAnswer{batch: batch}
			reply, _ := router.options.Transport.Call(ctx, name, transport.KindFindKeys, batch.Digests)
			if keyCount := len(batch.Digests) / DigestSize; len(reply) >= keyCount {
				answer.states, answer.terms = reply[:keyCount], replication.DecodeTermReport(reply[keyCount:])
			}
			answers <- answer
		})
	}
	var reports []replication.TermReport
	var unconfirmed []keyAnswer
	for range len(round) {
		latest := <-answers
		reports = append(reports, latest.terms)
		unconfirmed = slices.DeleteFunc(append(unconfirmed, latest), func(answer keyAnswer) bool {
			return router.tryFinishKeyBatch(answer, reports, len(reports) == len(round))
		})
	}
}

// tryFinishKeyBatch returns false if a key needs further reports. After the last, such keys become undecided.
func (router *Router) tryFinishKeyBatch(answer keyAnswer, reports []replication.TermReport, isLast bool) bool {
	for index, state := range answer.states {
		shard := request.KeyDigest(answer.batch.Digests[index*DigestSize:]).Shard(len(router.shards))
		if executor.KeyState(state) == executor.KeyUnused && !answer.terms.IsConfirmedBy(shard, reports) {
			if !isLast {
				return false
			}
			answer.states[index] = byte(executor.KeyUndecided)
		}
	}
	answer.batch.Finish(answer.states)
	return true
}
