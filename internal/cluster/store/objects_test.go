package store

import (
	"bytes"
	"fmt"
	"slices"
	"testing"

	"lengthwise/internal/request"
	"lengthwise/internal/testing/testutil"
)

func (log *testLog) addObjectWrites(caller string, writes ...*request.ObjectWrite) {
	transaction := &request.ObjectTransaction{Caller: caller, Writes: writes}
	log.add(&request.Record{Operation: &request.Record_WriteObjects{WriteObjects: transaction}})
}

// newObjectWrite appends one chunk, whose digest is its version and whose size is 100,000.
func newObjectWrite(number byte, expectedVersion, version uint64) *request.ObjectWrite {
	id := request.ID{number}
	return &request.ObjectWrite{
		Id: id[:], ExpectedVersion: expectedVersion, Version: version, Chunks: []byte{byte(version)}, ChunkSizes: []uint32{100_000},
	}
}

// formatObjects returns the chunks that the body store must keep, and the charged size.
func (replica *testReplica) formatObjects() string {
	var objects []string
	testutil.RequireNoError(replica.t, replica.VisitBodies(func(chunks []byte) { objects = append(objects, fmt.Sprintf("%d", chunks)) }))
	slices.Sort(objects)
	return fmt.Sprint(objects, replica.store.SumObjectBytes())
}

func TestObjectTransactionIsAtomicAndDurable(t *testing.T) {
	var log testLog
	replica, lagging := newTestReplica(t), newTestReplica(t)
	log.addObjectWrites(testCaller, newObjectWrite(1, 0, 1), newObjectWrite(2, 0, 2), newObjectWrite(3, 0, 3))
	replica.applyAndCheckpoint(&log)
	for range 2 {
		log.addObjectWrites(testCaller, newObjectWrite(1, 1, 4), newObjectWrite(2, 2, 0))
	}
	log.addObjectWrites(testCaller, newObjectWrite(3, 3, 5), newObjectWrite(1, 1, 6))
	log.addObjectWrites("other", newObjectWrite(3, 3, 7))
	replica.applyAndCheckpoint(&log)
	const expected = "[[1 4] [3]] 300000"
	testutil.ExpectEqual(t, "applied objects", expected, replica.formatObjects())
	replica.losePower()
	testutil.ExpectEqual(t, "objects after a restart", expected, replica.formatObjects())
	index, encoded := encodeSnapshot(t, replica)
	testutil.RequireNoError(t, lagging.Restore(index, bytes.NewReader(encoded)))
	testutil.ExpectEqual(t, "objects after a snapshot", expected, lagging.formatObjects())
}

func TestLeavingPartitionKeepsItsObjectsAndTakesNoNewFile(t *testing.T) {
	var log testLog
	replica := newTestReplica(t)
	log.addObjectWrites(testCaller, newObjectWrite(1, 0, 1))
	log.addSeal(request.KeyLayout("").WithState(1, request.MemberActive).WithState(0, request.MemberDraining))
	log.addObjectWrites(testCaller, newObjectWrite(2, 0, 2))
	log.addObjectWrites(testCaller, newObjectWrite(3, 0, 3), newObjectWrite(1, 1, 4))
	replica.catchUp(&log)
	testutil.ExpectEqual(t, "objects", "[[1 4] [3]] 300000", replica.formatObjects())
	testutil.ExpectEqual(t, "drained with objects", false, replica.store.IsDrained(0))
	log.addObjectWrites(testCaller, newObjectWrite(3, 3, 0), newObjectWrite(1, 4, 0))
	replica.catchUp(&log)
	testutil.ExpectEqual(t, "drained without objects", true, replica.store.IsDrained(0))
}
