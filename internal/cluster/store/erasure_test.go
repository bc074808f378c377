package store

import (
	"bytes"
	"errors"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"lengthwise/internal/request"
	"lengthwise/internal/testing/testutil"
)

// expectOnDisk searches all files as they would be after a power loss.
func (replica *testReplica) expectOnDisk(expected bool, texts ...string) {
	replica.t.Helper()
	stored := strings.Join(testutil.ReadFiles(replica.t, replica.fs.CrashClone(vfs.CrashCloneCfg{}), "/"), "")
	for _, text := range texts {
		testutil.ExpectEqual(replica.t, "a file holds "+text, expected, strings.Contains(stored, text))
	}
}

func (replica *testReplica) applyAndCheckpoint(log *testLog) {
	replica.catchUp(log)
	replica.writeDurableCheckpoint()
}

// addPrivateRequest adds a request with serial 2, beside a live one that keeps every pack file in use.
func addPrivateRequest(log *testLog, isTransient bool) (neighbor, private request.ID) {
	neighbor = log.addAccept("")
	private = log.addEditedAccept("", func(accept *request.Accept) {
		accept.Spec.Body, accept.Spec.Presentation, accept.Spec.Transient = []byte("private prompt"), []byte("private settings"), isTransient
	})
	log.addText("public", 1)
	log.addText("private reply", 2)
	return neighbor, private
}

func TestPrivateDataIsOverwritten(t *testing.T) {
	scenarios := map[string]func(replica *testReplica, log *testLog){
		"no fault": func(*testReplica, *testLog) {},
		"a checkpoint that was not flushed": func(replica *testReplica, log *testLog) {
			log.addText(" private again", 2)
			replica.catchUp(log)
			_, err := replica.writeCheckpoint(newWriteBatch(replica.store.database), nil)
			testutil.RequireNoError(replica.t, err)
			replica.losePower()
		},
		"a restored snapshot": func(replica *testReplica, log *testLog) {
			index, encoded := encodeSnapshot(replica.t, replica)
			testutil.RequireNoError(replica.t, replica.Restore(index, bytes.NewReader(encoded)))
		},
		"an interrupted snapshot": func(replica *testReplica, log *testLog) {
			index, encoded := encodeSnapshot(replica.t, replica)
			testutil.ExpectErrorContains(replica.t, replica.Restore(index, bytes.NewReader(encoded[:len(encoded)-1])), "EOF")
		},
	}
	for name, injectFault := range scenarios {
		for isTransient, kind := range map[bool]string{false: "deleted", true: "transient"} {
			t.Run(kind+" after "+name, func(t *testing.T) {
				var log testLog
				replica := newTestReplica(t)
				neighbor, private := addPrivateRequest(&log, isTransient)
				replica.applyAndCheckpoint(&log)
				replica.expectOnDisk(true, "private prompt", "private settings", "private reply")
				injectFault(replica, &log)
				log.addFinish(2)
				replica.applyAndCheckpoint(&log)
				if isTransient {
					log.advanceClock(testResultRetention)
				} else {
					log.addDelete(private)
				}
				replica.applyAndCheckpoint(&log)
				replica.expectOnDisk(false, "private")
				replica.losePower()
				replica.expectError(private, request.ErrExpired)
				replica.expectText(neighbor, "public")
			})
		}
	}
}

func TestErasureWaitsForSnapshotAndSurvivesRestart(t *testing.T) {
	var log testLog
	replica, recipient := newTestReplica(t), newTestReplica(t)
	_, private := addPrivateRequest(&log, false)
	replica.applyAndCheckpoint(&log)
	opened, err := replica.OpenSnapshot()
	testutil.RequireNoError(t, err)
	log.addFinish(2)
	log.addDelete(private)
	replica.applyAndCheckpoint(&log)
	var encoded bytes.Buffer
	_, err = opened.WriteTo(&encoded)
	testutil.RequireNoError(t, errors.Join(err, opened.Close(), recipient.Restore(opened.Index(), &encoded)))
	recipient.expectText(private, "private reply")

	replica.losePower()
	replica.writeDurableCheckpoint()
	replica.expectOnDisk(false, "private")
}

func TestKeptBodyLastsAsLongAsResult(t *testing.T) {
	var log testLog
	source, target := newTestReplica(t), newTestReplica(t)
	keepInline := func(accept *request.Accept) { accept.Spec.KeepsBody = true }
	keepChunks := func(accept *request.Accept) {
		accept.Spec.KeepsBody, accept.Spec.Body, accept.Spec.BodyChunks = true, nil, []byte("digests")
	}
	expected := map[request.ID]string{log.addEditedAccept("", keepInline): testBody, log.addEditedAccept("", keepChunks): "digests"}
	source.applyAndCheckpoint(&log)
	expected[log.addEditedAccept("", keepInline)] = testBody
	notKept := log.addEditedAccept("", func(accept *request.Accept) { accept.Spec.BodyChunks = []byte("dropped") })
	for serial := range uint64(4) {
		log.addFinish(serial + 1)
	}
	listBodies := func(replica *testReplica) (listed string) {
		testutil.RequireNoError(t, replica.VisitBodies(func(chunks []byte) { listed += string(chunks) }))
		return listed
	}
	expectBodies := func(replica *testReplica) {
		t.Helper()
		for id, body := range expected {
			spec, err := replica.ReadKeptBody(testCaller, id)
			testutil.RequireNoError(t, err)
			testutil.ExpectEqual(t, "kept body", body, string(spec.Body)+string(spec.BodyChunks))
			view, _ := replica.readView(id)
			testutil.ExpectEqual(t, "body of an ordinary read", "", string(view.Spec.Body))
			_, err = replica.ReadKeptBody("other", id)
			testutil.ExpectEqual(t, "error for another caller", request.ErrNotFound, err)
		}
		_, err := replica.ReadKeptBody(testCaller, notKept)
		testutil.ExpectEqual(t, "error without KeepsBody", request.ErrNotFound, err)
		testutil.ExpectEqual(t, "needed bodies", "digests", listBodies(replica))
	}
	source.catchUp(&log)
	expectBodies(source)
	source.writeDurableCheckpoint()
	source.losePower()
	expectBodies(source)
	index, encoded := encodeSnapshot(t, source)
	testutil.RequireNoError(t, target.Restore(index, bytes.NewReader(encoded)))
	log.advanceClock(1)
	target.applyAndCheckpoint(&log)
	expectBodies(target)

	log.advanceClock(testResultRetention)
	target.applyAndCheckpoint(&log)
	target.expectOnDisk(false, testBody)
	testutil.ExpectEqual(t, "needed bodies after the expiry", "", listBodies(target))
}
