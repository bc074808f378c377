package store

import (
	"bytes"
	"crypto/rand"
	"strings"
	"testing"

	"lengthwise/internal/request"
	"lengthwise/internal/testing/testutil"
)

const testResponseRetention = 100 * testResultRetention

func (log *testLog) addResponse(serial uint64, afterText func()) request.ID {
	id := log.addEditedAccept("", func(accept *request.Accept) { accept.Spec.KeepsBody = true })
	log.addText("kept reply", serial)
	afterText()
	log.add(&request.Record{Operation: &request.Record_Finish{Finish: &request.Finish{
		Serial: serial, Attempt: 1, Result: &request.Result{FinishReason: "stop"}, ResultRetention: testResponseRetention,
	}}})
	return id
}

func TestLongRetentionKeepsNoOtherResultOnDisk(t *testing.T) {
	for name, disturb := range map[string]func(*testing.T, *testReplica) *testReplica{
		"undisturbed": func(_ *testing.T, replica *testReplica) *testReplica { return replica },
		"power loss":  func(_ *testing.T, replica *testReplica) *testReplica { replica.losePower(); return replica },
		"snapshot": func(t *testing.T, replica *testReplica) *testReplica {
			restored := newTestReplica(t)
			index, encoded := encodeSnapshot(t, replica)
			testutil.RequireNoError(t, restored.Restore(index, bytes.NewReader(encoded)))
			return restored
		},
	} {
		t.Run(name, func(t *testing.T) {
			var log testLog
			var responseIDs []request.ID
			replica := newTestReplica(t)
			isStored := func(text string) bool { return strings.Contains(strings.Join(replica.listStoredValues(), ""), text) }
			deleted := log.addAccept("")
			log.addFinish(1)
			deletion := &request.Delete{Id: deleted[:], Caller: testCaller, Retention: 2 * testResponseRetention}
			log.add(&request.Record{Operation: &request.Record_Delete{Delete: deletion}})
			for serial := uint64(2); serial < 20; serial += 2 {
				log.addAccept("")
				log.addText("ordinary reply "+rand.Text(), serial)
				log.addFinish(serial)
				responseIDs = append(responseIDs, log.addResponse(serial+1, func() { replica.applyAndCheckpoint(&log) }))
				replica.applyAndCheckpoint(&log)
				if serial == 10 {
					replica = disturb(t, replica)
				}
			}
			log.advanceClock(testResultRetention)
			replica.applyAndCheckpoint(&log)
			testutil.ExpectEqual(t, "an expired result is on disk", false, isStored("ordinary reply"))
			for _, id := range responseIDs {
				replica.expectText(id, "kept reply")
				spec, err := replica.ReadKeptBody(testCaller, id)
				testutil.RequireNoError(t, err)
				testutil.ExpectEqual(t, "kept body", testBody, string(spec.Body))
			}
			testutil.ExpectEqual(t, "bytes of Responses", replica.packs.byteCount.Load(), replica.store.SumResponseBytes())

			log.advanceClock(testResponseRetention)
			replica.applyAndCheckpoint(&log)
			replica.expectError(responseIDs[0], request.ErrExpired)
			replica.expectError(deleted, request.ErrDeleted)
			testutil.ExpectEqual(t, "an expired Response is on disk", false, isStored("kept reply"))
			testutil.ExpectEqual(t, "bytes of expired Responses", 0, replica.store.SumResponseBytes())
		})
	}
}
