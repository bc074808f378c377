package store

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/protobuf/proto"

	"lengthwise/internal/cluster/packfile"
	"lengthwise/internal/request"
	"lengthwise/internal/testing/testutil"
)

// damagePacks inverts the byte at the offset that selectOffset returns for each pack file, unless that is negative.
func (replica *testReplica) damagePacks(selectOffset func(content string) int) {
	testutil.VisitFiles(replica.t, replica.fs, replica.store.getPackRoot(), func(path, content string) {
		if offset := selectOffset(content); offset >= 0 {
			file, err := replica.fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
			testutil.RequireNoError(replica.t, err)
			_, err = file.WriteAt([]byte{^content[offset]}, int64(offset))
			testutil.RequireNoError(replica.t, errors.Join(err, file.Sync(), file.Close()))
		}
	})
}

func (replica *testReplica) damageText(text string) {
	replica.damagePacks(func(content string) int { return strings.Index(content, text) })
}

func (replica *testReplica) removePacks() {
	testutil.VisitFiles(replica.t, replica.fs, replica.store.getPackRoot(), func(path, _ string) {
		testutil.RequireNoError(replica.t, replica.fs.Remove(path))
	})
}

func (replica *testReplica) expectSameRequests(reference *testReplica, ids []request.ID) {
	replica.t.Helper()
	for _, id := range ids {
		expected, expectedErr := reference.ReadCopy(id)
		if actual, err := replica.ReadCopy(id); !errors.Is(err, expectedErr) || !proto.Equal(expected, actual) {
			replica.t.Fatalf("request %s: expected %.300v and error %v, actual %.300v and error %v",
				id, expected, expectedErr, actual, err)
		}
	}
}

// storeMixedRequests stores live, finished and deleted requests of every kind.
// Each replica checkpoints at other entries, so their segments differ.
func storeMixedRequests(random *rand.Rand, log *testLog, replicas ...*testReplica) (ids []request.ID) {
	const requestCount = 12
	for index := range requestCount {
		ids = append(ids, log.addEditedAccept("", func(accept *request.Accept) {
			accept.Spec.KeepsBody, accept.Spec.Presentation = index%2 == 0, make([]byte, 300*(index%3))
		}))
	}
	for step := range 80 {
		serial := 1 + random.Uint64N(requestCount)
		if log.addText(strings.Repeat(fmt.Sprint(" ", step), 1+2000*(step%8/7)), serial); step > 60 && serial%3 != 0 {
			log.addFinish(serial)
		}
		if step == 79 {
			log.addDelete(ids[0])
		}
		for _, replica := range replicas {
			if random.IntN(10) == 0 || step == 79 {
				replica.applyAndCheckpoint(log)
			}
		}
	}
	return ids
}

func TestScrubRepairsAnyDamageFromPeer(t *testing.T) {
	for seed := range uint64(24) {
		synctest.Test(t, func(t *testing.T) {
			var log testLog
			random, replica, peer := rand.New(rand.NewPCG(seed, 0)), newTestReplica(t), newTestReplica(t)
			ids := storeMixedRequests(random, &log, replica, peer)
			replica.setPeers(peer)
			if seed%6 == 0 {
				replica.removePacks()
			}
			for range 1 + seed {
				replica.damagePacks(func(content string) int { return random.IntN(len(content)) })
			}
			time.Sleep(packfile.ScrubInterval + time.Minute)
			status := replica.store.GetDamageStatus()
			testutil.ExpectEqual(t, "repaired requests", status.FoundCount, status.RepairedCount)
			testutil.ExpectEqual(t, "pending requests", 0, status.PendingCount)
			replica.setPeers()
			replica.writeDurableCheckpoint()
			replica.losePower()
			replica.expectSameRequests(peer, ids)

			for serial := range uint64(len(ids)) {
				log.addText(" end", serial+1)
				log.addFinish(serial + 1)
			}
			replica.applyAndCheckpoint(&log)
			peer.catchUp(&log)
			replica.expectSameRequests(peer, ids)
			log.advanceClock(testResultRetention)
			replica.applyAndCheckpoint(&log)
			testutil.ExpectEqual(t, "pack files after the expiry", 0,
				len(testutil.ReadFiles(t, replica.fs, replica.store.getPackRoot())))
		})
	}
}

func TestDamagedRequestIsUnavailableUntilPeerHasIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var log testLog
		replica, peer := newTestReplica(t), newTestReplica(t)
		damaged, neighbor := log.addAccept(""), log.addAccept("")
		log.addText("public", 2)
		peer.catchUp(&log) // It lags behind the damaged record.
		log.addText("reply", 1)
		replica.applyAndCheckpoint(&log)
		replica.setPeers(peer)
		replica.damageText("reply")
		replica.expectError(damaged, request.ErrUnavailable)
		time.Sleep(time.Minute)
		replica.expectError(damaged, request.ErrUnavailable)
		replica.expectText(neighbor, "public")
		testutil.RequireNoError(t, replica.store.Err())
		testutil.ExpectEqual(t, "pending requests", 1, replica.store.GetDamageStatus().PendingCount)

		log.addText(" ahead", 1)
		peer.catchUp(&log)
		time.Sleep(maxRepairDelay)
		replica.expectText(damaged, "reply")
		log.addFinish(1)
		log.addDelete(damaged)
		replica.applyAndCheckpoint(&log)
		replica.expectOnDisk(false, "eply")
	})
}

// The recipient applies the log to the summary of a live request, so that of a peer at another index will not do.
func TestSnapshotNeverTakesLiveSummaryFromPeer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var log testLog
		source, peer := newTestReplica(t), newTestReplica(t)
		id := log.addAccept("")
		source.applyAndCheckpoint(&log)
		log.addText("first token", 1)
		peer.catchUp(&log)
		source.setPeers(peer)
		opened, err := source.OpenSnapshot()
		testutil.RequireNoError(t, err)
		source.damageText(string(id[:]))
		var incomplete bytes.Buffer
		_, err = opened.WriteTo(&incomplete)
		testutil.RequireNoError(t, err)
		err = newTestReplica(t).Restore(opened.Index(), &incomplete)
		testutil.ExpectEqual(t, "the recipient reports the damage", true, errors.Is(err, packfile.ErrDamaged))
		testutil.RequireNoError(t, opened.Close())

		time.Sleep(time.Second) // The repair writes the summary from memory.
		index, encoded := encodeSnapshot(t, source)
		target := newTestReplica(t)
		testutil.RequireNoError(t, target.Restore(index, bytes.NewReader(encoded)))
		view, err := target.readView(id)
		testutil.RequireNoError(t, err)
		testutil.ExpectEqual(t, "first token time before the first token", 0, view.FirstTokenTime)
	})
}

func TestSnapshotSurvivesDamagedResult(t *testing.T) {
	for name, hasPeer := range map[string]bool{"with a peer's copy": true, "without one": false} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				var log testLog
				source, peer, target := newTestReplica(t), newTestReplica(t), newTestReplica(t)
				damaged, neighbor := log.addAccept(""), log.addAccept("")
				log.addText("reply", 1)
				log.addText("public", 2)
				log.addFinish(1)
				source.applyAndCheckpoint(&log)
				peer.catchUp(&log)
				source.damageText("reply")
				source.damageText(string(damaged[:]))
				if hasPeer {
					source.setPeers(peer)
				}
				index, encoded := encodeSnapshot(t, source)
				testutil.RequireNoError(t, target.Restore(index, bytes.NewReader(encoded)))
				target.expectText(neighbor, "public")
				if !hasPeer {
					target.expectError(damaged, request.ErrUnavailable)
					target.setPeers(peer)
					time.Sleep(time.Second)
				}
				target.expectSameRequests(peer, []request.ID{damaged})
			})
		})
	}
}

// The previous release did not record the plain size of a compressed output, so only a final length gives its range.
func TestOutputOfUnknownSizeIsRepairedAfterRequestEnds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var log testLog
		replica, peer := newTestReplica(t), newTestReplica(t)
		id := log.addAccept("")
		for _, text := range []string{"first", strings.Repeat(" word", minCompressedBytes), "last"} {
			log.addText(text, 1)
			replica.applyAndCheckpoint(&log)
		}
		stored, err := replica.getReader().readSegments(id)
		testutil.RequireNoError(t, err)
		compressed, writer := stored.segments[1], newWriteBatch(replica.store.database)
		compressed.OutputByteCount = 0
		writer.setMessage(replica.space.buildSegmentKey(id, 1), compressed)
		location := packfile.DecodeLocation(compressed.OutputLocation)
		testutil.RequireNoError(t, errors.Join(writer.commit(), replica.packs.results.Erase([]packfile.Location{location})))
		peer.catchUp(&log)
		replica.setPeers(peer)
		for range 2 {
			replica.expectError(id, request.ErrUnavailable)
			time.Sleep(time.Second)
		}

		log.addFinish(1)
		peer.catchUp(&log)
		replica.applyAndCheckpoint(&log)
		time.Sleep(maxRepairDelay)
		replica.expectSameRequests(peer, []request.ID{id})
	})
}
