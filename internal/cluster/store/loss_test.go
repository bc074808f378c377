package store

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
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

func TestPollingOfLostResultHasBoundedQueryRate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var log testLog
		var queryCount, lostCount atomic.Int64
		replica := newTestReplica(t)
		replica.store.options.FetchDamagedParts = func(context.Context, request.ID) RequestParts {
			queryCount.Add(1)
			return resultPart
		}
		id := log.addEditedAccept("", func(*request.Accept) {})
		log.addText("reply", 1)
		log.addFinish(1)
		replica.applyAndCheckpoint(&log)
		replica.damageText("reply")
		replica.expectError(id, request.ErrUnavailable)
		time.Sleep(2 * maxRepairDelay)

		queryCount.Store(0)
		var readers sync.WaitGroup
		for range 1000 {
			readers.Go(func() {
				if _, err := replica.readView(id); errors.Is(err, request.ErrResultLost) {
					lostCount.Add(1)
				} else if !errors.Is(err, request.ErrUnavailable) {
					t.Errorf("expected ErrResultLost or ErrUnavailable, actual %v", err)
				}
			})
		}
		readers.Wait()
		if actual := queryCount.Load(); actual < 50 || actual > 100 {
			t.Errorf("queries: expected 50 to 100, actual %d", actual)
		}
		testutil.ExpectEqual(t, "reads that report the loss", queryCount.Load(), lostCount.Load())
		for range 200 { // A sequential reader waits for its turn.
			replica.expectError(id, request.ErrResultLost)
		}
	})
}
