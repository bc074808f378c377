package store

import (
	"bytes"
	"errors"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"lengthwise/internal/cluster/database"
	"lengthwise/internal/openai"
	"lengthwise/internal/request"
	"lengthwise/internal/testing/testutil"
)

// openStallingReplica returns a replica whose reads of tables and writes of pack files block from stall until resume.
func openStallingReplica(t *testing.T) (replica *testReplica, stall, resume func()) {
	var isStalled atomic.Bool
	resumed := make(chan struct{})
	opened, err := Open(buildTestOptions(errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if isStalled.Load() && (operation.Kind == errorfs.OpFileReadAt || operation.Kind == errorfs.OpFileWriteAt) {
			<-resumed
		}
		return nil
	}))))
	testutil.RequireNoError(t, err)
	resume = sync.OnceFunc(func() { close(resumed) })
	t.Cleanup(func() {
		resume()
		testutil.RequireNoError(t, opened.Close())
	})
	return &testReplica{Shard: opened.GetShards()[0], t: t}, func() { isStalled.Store(true) }, resume
}

// If Apply waited for the disk, the test would deadlock.
func TestApplyDoesNotWaitForStalledDisk(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var log testLog
		replica, stall, resume := openStallingReplica(t)
		for serial, key := range []string{"a", "b", "c", "d", "e", "f"} {
			log.addAccept(key)
			log.addFinish(uint64(serial + 1))
			replica.applyAndCheckpoint(&log)
		}
		log.advanceClock(testKeyRetention)
		id := log.addAccept("")
		replica.catchUp(&log)
		stall()
		var diskUsers sync.WaitGroup
		diskUsers.Go(func() { replica.findKeyID("a") })
		diskUsers.Go(func() { encodeSnapshot(t, replica) })
		synctest.Wait()

		lookupIndex := replica.GetAppliedIndex()
		reused := log.addEditedAccept("b", func(accept *request.Accept) { accept.KeyLookupIndex = lookupIndex })
		log.addText("token", 7)
		replica.catchUp(&log)
		replica.expectText(id, "token")
		testutil.ExpectEqual(t, "request of the reused key", reused, replica.findKeyID("b"))
		resume()
		diskUsers.Wait()
	})
}

func TestCatchUpHoldsBoundedMemory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const resultCount, resultBytes = 2000, 10_000
		var log testLog
		for serial := range uint64(resultCount) {
			log.addAccept("")
			log.addText(strings.Repeat("x", resultBytes), serial+1)
			log.addFinish(serial + 1)
		}
		replica, stall, resume := openStallingReplica(t)
		expectBoundedMemory := func() {
			replica.mutex.Lock()
			defer replica.mutex.Unlock()
			testutil.ExpectInRange(t, "bytes of results in memory", 0, 2*int(replica.store.options.MemoryBytes), len(replica.requests)*resultBytes)
		}
		stall()
		var applier sync.WaitGroup
		applier.Go(func() { replica.catchUp(&log) })
		time.Sleep(time.Second)
		expectBoundedMemory()
		resume()
		startTime := time.Now()
		applier.Wait()
		expectBoundedMemory()
		testutil.ExpectInRange(t, "virtual time, with a checkpoint interval of an hour", 0, time.Second, time.Since(startTime))
	})
}

func TestReadersShareOneCopyOfStoredOutput(t *testing.T) {
	var log testLog
	replica := newTestReplica(t)
	id := log.addAccept("")
	for range 8 {
		log.addText(strings.Repeat(" word", 16<<10), 1)
		replica.applyAndCheckpoint(&log)
	}
	log.addFinish(1)
	replica.applyAndCheckpoint(&log)
	views := make([]request.View, 200)
	var readers sync.WaitGroup
	for index := range views {
		readers.Go(func() { views[index], _ = replica.readView(id) })
		if index%2 == 0 {
			readers.Wait()
		}
	}
	readers.Wait()
	copies := map[*byte]bool{}
	for _, view := range views {
		copies[&view.Output[0]] = true
	}
	testutil.ExpectEqual(t, "the text is complete", true, openai.ExtractText(views[0].Output) == strings.Repeat(" word", 128<<10))
	testutil.ExpectInRange(t, "bytes of the compressed output", 0, 64<<10, replica.packs.byteCount.Load())
	testutil.ExpectEqual(t, "copies of the output", 1, len(copies))
	log.addDelete(id)
	replica.applyAndCheckpoint(&log)
	replica.expectError(id, request.ErrExpired)
	testutil.ExpectEqual(t, "tokens of a view that is still in use", 8, views[0].TokenCount)
}

func TestApplyRunsLimitedInlineReaders(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const subscriberCount = 5 * maxInlineUpdateCount
		var (
			log       testLog
			readCount atomic.Int32
		)
		replica, released := newTestReplica(t), make(chan struct{})
		id := log.addAccept("")
		replica.catchUp(&log)
		for index := range subscriberCount {
			subscription, err := replica.Subscribe(testCaller, id)
			testutil.RequireNoError(t, err)
			subscription.SetInlineReader(func() bool {
				if index >= maxInlineUpdateCount {
					<-released // This would deadlock on the goroutine of Apply.
				}
				return readCount.Add(1) > 0
			})
		}
		log.addText("token", 1)
		replica.catchUp(&log)
		testutil.ExpectEqual(t, "reads during Apply", maxInlineUpdateCount, readCount.Load())
		close(released)
		synctest.Wait()
		testutil.ExpectEqual(t, "all reads", subscriberCount, readCount.Load())
	})
}

func TestFirstTokenIsDeliveredBeforeOtherTokensOfItsEntry(t *testing.T) {
	var log testLog
	var order string
	replica := newTestReplica(t)
	ids := []request.ID{log.addAccept(""), log.addAccept(""), log.addAccept("")}
	log.addText("token", 1, 2)
	replica.catchUp(&log)
	for index, id := range ids {
		subscription, err := replica.Subscribe(testCaller, id)
		testutil.RequireNoError(t, err)
		subscription.SetInlineReader(func() bool {
			order += string(rune('1' + index))
			return true
		})
	}
	log.addText("token", 1, 2, 3)
	replica.catchUp(&log)
	testutil.ExpectEqual(t, "order of the serials", "321", order)
}

func TestUnknownRecordStopsStoreAndKeepsData(t *testing.T) {
	var log testLog
	replica := newTestReplica(t)
	id := log.addAccept("")
	log.addText("reply", 1)
	replica.applyAndCheckpoint(&log)
	recordOfField99 := []byte{0x22, 0x03, 0x9a, 0x06, 0x00}
	err := replica.Apply(3, 1, recordOfField99)
	testutil.ExpectErrorContains(t, err, "unknown type")
	testutil.ExpectEqual(t, "the error discards the data", false, errors.Is(errors.Join(err, replica.store.Err()), database.ErrCorrupt))
	replica.losePower()
	testutil.ExpectEqual(t, "applied index", 2, replica.GetAppliedIndex())
	replica.expectText(id, "reply")
}

func TestLiveBytesCountEvictedAndChunkedContent(t *testing.T) {
	var log testLog
	replica := newTestReplica(t)
	log.addEditedAccept("", func(accept *request.Accept) { accept.Spec.Presentation = make([]byte, 1000) })
	log.addEditedAccept("", func(accept *request.Accept) {
		accept.Spec.Body, accept.Spec.BodyChunks, accept.Spec.ChunkedByteCount = nil, []byte("digests"), 1<<20
	})
	log.addText(strings.Repeat("x", 2*minCompressedBytes), 1)
	const outputByteCount = 2*minCompressedBytes + 3
	expected := int64(len(testBody) + 1000 + 1<<20 + outputByteCount)
	replica.applyAndCheckpoint(&log)
	testutil.ExpectEqual(t, "live bytes after a checkpoint", expected, replica.GetLiveBytes())
	replica.losePower()
	testutil.ExpectEqual(t, "live bytes after a restart", expected, replica.GetLiveBytes())
	log.addFinish(1)
	replica.catchUp(&log)
	testutil.ExpectEqual(t, "live bytes of the second request", 1<<20, replica.GetLiveBytes())
}

func TestCheckpointAndSnapshotKeepAppliedTerm(t *testing.T) {
	source, target := newTestReplica(t), newTestReplica(t)
	testutil.RequireNoError(t, source.Apply(1, 7, nil))
	source.writeDurableCheckpoint()
	source.losePower()
	index, encoded := encodeSnapshot(t, source)
	testutil.RequireNoError(t, target.Restore(index, bytes.NewReader(encoded)))
	for _, replica := range []*testReplica{source, target} {
		index, term := replica.GetDurablePosition()
		testutil.ExpectEqual(t, "durable position", position{1, 7}, position{index, term})
	}
}
