package store

import (
	"bytes"
	"io"
	"log/slog"
	"testing"
	"testing/iotest"
	"testing/synctest"
	"time"

	"lengthwise/internal/request"
	"lengthwise/internal/testing/testutil"
)

// slowReader lets the other goroutines of the bubble run before each read.
type slowReader struct{ io.Reader }

func (reader slowReader) Read(buffer []byte) (int, error) {
	time.Sleep(time.Microsecond)
	return reader.Reader.Read(buffer)
}

// restoreIncompleteSnapshot gives target a snapshot that lacks the output of one result. Only peer has that output.
func restoreIncompleteSnapshot(t *testing.T, target, peer *testReplica) request.ID {
	var log testLog
	source := newTestReplica(t)
	id := log.addAccept("")
	log.addText("reply", 1)
	log.addFinish(1)
	source.applyAndCheckpoint(&log)
	peer.catchUp(&log)
	source.damageText("reply")
	index, encoded := encodeSnapshot(t, source)
	testutil.RequireNoError(t, target.Restore(index, slowReader{iotest.OneByteReader(bytes.NewReader(encoded))}))
	return id
}

func TestRecordMissingFromSnapshotIsRepairedWithoutRead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		target, peer := newTestReplica(t), newTestReplica(t)
		target.setPeers(peer)
		id := restoreIncompleteSnapshot(t, target, peer)
		time.Sleep(time.Second)
		target.expectText(id, "reply")
	})
}

func TestDamageReportedDuringInspectionStaysPending(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var list damageList
		list.initialize(slog.New(slog.DiscardHandler))
		list.report(0, request.ID{}, errSnapshotIncomplete)
		list.takeDue()
		list.report(0, request.ID{}, errSnapshotIncomplete)
		list.remove(0, request.ID{})
		testutil.ExpectEqual(t, "pending requests after an outdated inspection", 1, len(list.pending))
		time.Sleep(minRepairDelay)
		list.takeDue()
		list.remove(0, request.ID{})
		testutil.ExpectEqual(t, "pending requests after the next inspection", 0, len(list.pending))
	})
}

func TestRecordMissingFromSnapshotIsRepairedAfterRestart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		target, peer := newTestReplica(t), newTestReplica(t)
		id := restoreIncompleteSnapshot(t, target, peer)
		target.losePower()
		target.setPeers(peer)
		time.Sleep(time.Second)
		target.expectText(id, "reply")
	})
}

func TestLiveSummaryIsRepairedWithoutPeer(t *testing.T) {
	for name, isOutputLost := range map[string]bool{"damaged summaries": false, "missing files": true} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				var log testLog
				source, target := newTestReplica(t), newTestReplica(t)
				id := log.addAccept("")
				log.addText("reply", 1)
				source.applyAndCheckpoint(&log)
				if source.damageText(string(id[:])); isOutputLost {
					source.removePacks()
				}
				encodeSnapshot(t, source) // It finds the damage.
				time.Sleep(time.Second)
				source.writeDurableCheckpoint()
				source.losePower()
				index, encoded := encodeSnapshot(t, source)
				testutil.RequireNoError(t, target.Restore(index, bytes.NewReader(encoded)))
				testutil.ExpectEqual(t, "live requests", 1, target.CountLive())
				if isOutputLost {
					target.expectError(id, request.ErrUnavailable)
				} else {
					target.expectText(id, "reply")
				}
			})
		})
	}
}

func TestSnapshotSurvivesLossOfEvictedPresentation(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var log testLog
		source, peer, target := newTestReplica(t), newTestReplica(t), newTestReplica(t)
		id := log.addEditedAccept("", func(accept *request.Accept) {
			accept.Spec.Presentation = bytes.Repeat([]byte("tool"), maxResidentPresentationBytes)
		})
		log.addText("reply", 1)
		source.applyAndCheckpoint(&log)
		source.damageText("tool")
		encodeSnapshot(t, source) // It finds the damage.
		time.Sleep(time.Second)
		index, encoded := encodeSnapshot(t, source)
		testutil.RequireNoError(t, target.Restore(index, bytes.NewReader(encoded)))
		log.addFinish(1)
		target.applyAndCheckpoint(&log)
		target.expectError(id, request.ErrUnavailable)

		peer.catchUp(&log)
		target.setPeers(peer)
		time.Sleep(time.Second)
		target.expectSameRequests(peer, []request.ID{id})
	})
}
