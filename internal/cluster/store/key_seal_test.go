package store

import (
	"testing"

	"lengthwise/internal/request"
	"lengthwise/internal/testing/testutil"
)

var (
	twoMembers   = request.KeyLayout("").WithState(1, request.MemberJoining)
	threeMembers = twoMembers.WithState(2, request.MemberJoining)
)

func buildRoute(layout request.KeyLayout, voidNonces ...uint64) *request.KeyRoute {
	return &request.KeyRoute{Layout: []byte(layout), VoidNonces: voidNonces}
}

func (log *testLog) addRoutedAccept(key string, route *request.KeyRoute) request.ID {
	return log.addEditedAccept(key, func(accept *request.Accept) { accept.Route = route })
}

func (log *testLog) addClaim(key string, nonce uint64, route *request.KeyRoute) {
	digest := request.DigestKey(testCaller, key)
	log.add(&request.Record{Operation: &request.Record_ClaimKey{ClaimKey: &request.ClaimKey{
		KeyDigest: digest[:], Claim: &request.KeyClaim{Partition: 1, Nonce: nonce, MemberCount: 2}, Route: route,
		Retention: testKeyRetention,
	}}})
}

func (log *testLog) addSeal(layout request.KeyLayout) {
	log.add(&request.Record{Operation: &request.Record_SealKeys{SealKeys: &request.SealKeys{Layout: []byte(layout)}}})
}

func (replica *testReplica) findNonce(key string) uint64 {
	record, err := replica.FindKey(request.DigestKey(testCaller, key))
	testutil.RequireNoError(replica.t, err)
	return record.GetClaim().GetNonce()
}

// runInMemoryAndAcrossRestarts passes test a function that applies the log, in the second run with a restart after it.
func runInMemoryAndAcrossRestarts(t *testing.T, test func(*testing.T, *testLog, *testReplica, func())) {
	for name, isRestarted := range map[string]bool{"in memory": false, "across restarts": true} {
		t.Run(name, func(t *testing.T) {
			var log testLog
			replica := newTestReplica(t)
			test(t, &log, replica, func() {
				if replica.catchUp(&log); isRestarted {
					replica.writeDurableCheckpoint()
					replica.losePower()
				}
			})
		})
	}
}

func TestOnlyARouteThatNamesAClaimAsVoidReplacesIt(t *testing.T) {
	runInMemoryAndAcrossRestarts(t, func(t *testing.T, log *testLog, replica *testReplica, apply func()) {
		log.addClaim("key", 1, buildRoute(twoMembers))
		apply()
		log.addClaim("key", 2, buildRoute(twoMembers))
		rejectedID := log.addRoutedAccept("key", buildRoute(twoMembers, 2))
		apply()
		testutil.ExpectEqual(t, "nonce", 1, replica.findNonce("key"))
		replica.expectError(rejectedID, request.ErrNotFound)

		log.addClaim("key", 3, buildRoute(twoMembers, 1))
		apply()
		log.addClaim("key", 4, buildRoute(twoMembers, 1))
		log.addClaim("key", 1, nil)
		apply()
		testutil.ExpectEqual(t, "nonce", 3, replica.findNonce("key"))

		acceptedID := log.addRoutedAccept("key", buildRoute(twoMembers, 3))
		apply()
		log.addClaim("key", 5, buildRoute(twoMembers, 3))
		log.addClaim("key", 3, nil)
		apply()
		testutil.ExpectEqual(t, "ID", acceptedID, replica.findKeyID("key"))
	})
}

func TestSealedShardStoresNoKeyOfAnOlderLayout(t *testing.T) {
	runInMemoryAndAcrossRestarts(t, func(t *testing.T, log *testLog, replica *testReplica, apply func()) {
		log.addSeal(threeMembers)
		apply()
		unroutedID, staleID := log.addAccept("unrouted"), log.addRoutedAccept("stale", buildRoute(twoMembers))
		log.addClaim("claimed", 1, buildRoute(twoMembers))
		keylessID, currentID := log.addAccept(""), log.addRoutedAccept("current", buildRoute(threeMembers))
		apply()
		replica.expectError(unroutedID, request.ErrNotFound)
		replica.expectError(staleID, request.ErrNotFound)
		testutil.ExpectEqual(t, "nonce", 0, replica.findNonce("claimed"))
		replica.expectError(keylessID, nil)
		replica.expectError(currentID, nil)

		log.addSeal(threeMembers.WithState(0, request.MemberDraining))
		apply()
		keylessID = log.addAccept("")
		apply()
		replica.expectError(keylessID, request.ErrNotFound)
	})
}

func TestShardSettlesAndDrainsOnceItsOlderKeysHaveExpired(t *testing.T) {
	runInMemoryAndAcrossRestarts(t, func(t *testing.T, log *testLog, replica *testReplica, apply func()) {
		expectProgress := func(stage string, isSettled, isDrained bool) {
			t.Helper()
			apply()
			progress := replica.store.GetKeyProgress()
			testutil.ExpectEqual(t, "is_settled "+stage, isSettled, progress.IsSettled)
			testutil.ExpectEqual(t, "is_drained "+stage, isDrained, replica.store.IsDrained(0))
		}
		log.addAccept("live")
		log.addClaim("claimed", 1, buildRoute(twoMembers))
		log.advanceClock(2 * testKeyRetention)
		expectProgress("with a live request", false, false)
		log.addFinish(1)
		expectProgress("with its key", false, false)
		log.advanceClock(testKeyRetention)
		log.addClaim("claimed", 2, buildRoute(twoMembers))
		expectProgress("with a new claim only", true, false)

		log.addSeal(threeMembers.WithState(0, request.MemberDraining))
		expectProgress("with an older claim", false, false)
		log.advanceClock(testKeyRetention / 2)
		log.addClaim("claimed", 2, nil)
		log.advanceClock(testKeyRetention / 2)
		expectProgress("after its renewal", false, false)
		log.advanceClock(testKeyRetention / 2)
		expectProgress("without a key", true, true)

		log.addClaim("later", 3, buildRoute(threeMembers.WithState(0, request.MemberDraining)))
		log.addSeal(threeMembers.WithState(1, request.MemberLost))
		expectProgress("with a key from before a loss", false, false)
		log.advanceClock(testKeyRetention)
		expectProgress("after that key's expiry", true, true)
	})
}
