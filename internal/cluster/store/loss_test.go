package store

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"lengthwise/internal/request"
	"lengthwise/internal/testing/testutil"
)

// The peer can supply no copy once its kept body is damaged, but it still serves the result.
func TestOnlyPartDamagedOnEveryVoterIsLost(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var log testLog
		replica, peer := newTestReplica(t), newTestReplica(t)
		replica.clusterVersion = damagedPartsClusterVersion
		replica.store.options.FetchDamagedParts = func(_ context.Context, id request.ID) RequestParts {
			return peer.findDamagedParts(id)
		}
		id := log.addEditedAccept("", func(accept *request.Accept) { accept.Spec.KeepsBody = true })
		log.addText("reply", 1)
		log.addFinish(1)
		for _, r := range []*testReplica{replica, peer} {
			r.applyAndCheckpoint(&log)
			r.damageText(testBody)
		}
		replica.setPeers(peer)
		replica.removePacks()
		replica.expectError(id, request.ErrUnavailable)
		time.Sleep(2 * maxRepairDelay)
		replica.expectError(id, request.ErrUnavailable)
		_, err := replica.ReadKeptBody(testCaller, id)
		testutil.ExpectEqual(t, "the kept body is lost", true, errors.Is(err, request.ErrResultLost))

		peer.damageText("reply")
		time.Sleep(2 * maxRepairDelay)
		replica.expectError(id, request.ErrResultLost)
	})
}

func TestResultIsNotLostOncePeerIsRestored(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var log testLog
		replica, damagedPeer, restoredPeer := newTestReplica(t), newTestReplica(t), newTestReplica(t)
		replica.clusterVersion = damagedPartsClusterVersion
		replica.store.options.FetchDamagedParts = func(_ context.Context, id request.ID) RequestParts {
			return (*replica.peers.Load())[0].findDamagedParts(id)
		}
		id := log.addEditedAccept("", func(*request.Accept) {})
		log.addText("reply", 1)
		log.addFinish(1)
		for _, r := range []*testReplica{replica, damagedPeer, restoredPeer} {
			r.applyAndCheckpoint(&log)
		}
		replica.damageText("reply")
		damagedPeer.damageText("reply")
		replica.setPeers(damagedPeer)
		replica.expectError(id, request.ErrUnavailable)
		time.Sleep(2 * maxRepairDelay)
		replica.expectError(id, request.ErrResultLost)

		replica.setPeers(restoredPeer)
		replica.expectError(id, request.ErrUnavailable)
		time.Sleep(minRepairDelay)
		replica.expectError(id, nil)
	})
}
