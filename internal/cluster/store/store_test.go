package store

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/protobuf/proto"

	"lengthwise/internal/cluster/database"
	"lengthwise/internal/openai"
	"lengthwise/internal/request"
	"lengthwise/internal/testing/testutil"
)

func TestDuplicateKeyIsRejectedAtApply(t *testing.T) {
	var log testLog
	replica := newTestReplica(t)
	first, whileLive := log.addAccept("key"), log.addAccept("key")
	log.addFinish(1)
	replica.catchUp(&log)
	replica.writeDurableCheckpoint()
	afterCheckpoint := log.addAccept("key")
	replica.catchUp(&log)
	replica.expectError(whileLive, request.ErrNotFound)
	replica.expectError(afterCheckpoint, request.ErrNotFound)
	if actual := replica.findKeyID("key"); actual != first {
		t.Errorf("expected the key to name %s, actual %s", first, actual)
	}
}

func TestOtherCallerSeesNothing(t *testing.T) {
	var log testLog
	replica := newTestReplica(t)
	id := log.addAccept("")
	replica.catchUp(&log)
	if _, err := replica.Subscribe("other", id); !errors.Is(err, request.ErrNotFound) {
		t.Errorf("expected ErrNotFound, actual %v", err)
	}
}

func TestRetentionRemovesPromptThenResultThenKey(t *testing.T) {
	var log testLog
	replica := newTestReplica(t)
	applyAndCheckpoint := func() string {
		replica.catchUp(&log)
		replica.writeDurableCheckpoint()
		return strings.Join(replica.listStoredValues(), "")
	}
	id := log.addAccept("key")
	log.addText("reply", 1)
	if !strings.Contains(applyAndCheckpoint(), testBody) {
		t.Error("expected the prompt of a live request on disk")
	}
	log.addFinish(1)
	if strings.Contains(applyAndCheckpoint(), testBody) {
		t.Error("expected no prompt after the request ended")
	}
	replica.expectText(id, "reply")

	log.advanceClock(testResultRetention)
	if strings.Contains(applyAndCheckpoint(), "reply") || replica.findKeyID("key") != id {
		t.Error("expected the key, but no result, after the result retention")
	}
	log.advanceClock(testKeyRetention)
	applyAndCheckpoint()
	replica.losePower()
	replica.expectError(id, request.ErrExpired)
	replica.expectError(request.NewID(0, time.Now()), request.ErrNotFound)
	if values := replica.listStoredValues(); len(values) != 3 || len(replica.requests)+len(replica.keys) != 0 {
		t.Errorf("expected only the version, the checkpoint and the pack state, actual %q", values)
	}
}

func TestDeleteErasesResultAndKeepsKey(t *testing.T) {
	var log testLog
	replica := newTestReplica(t)
	id := log.addAccept("key")
	log.addText("reply", 1)
	replica.catchUp(&log)
	replica.writeDurableCheckpoint()
	log.addFinish(1)
	log.addDelete(id)
	replica.catchUp(&log)
	replica.expectError(id, request.ErrExpired)
	replica.writeDurableCheckpoint()
	replica.expectError(id, request.ErrExpired)
	if stored := strings.Join(replica.listStoredValues(), ""); strings.Contains(stored, "reply") || strings.Contains(stored, testBody) {
		t.Errorf("expected neither prompt nor reply on disk, actual %q", stored)
	}
	if replica.findKeyID("key") != id {
		t.Error("expected the key to stay reserved")
	}
}

func TestUnknownFormatVersionIsNotCorruption(t *testing.T) {
	replica := newTestReplica(t)
	writer := newWriteBatch(replica.store.database)
	writer.setBytes(versionKey, []byte{packFormat + 1})
	testutil.RequireNoError(t, errors.Join(writer.commit(), replica.store.flush()))
	_, err := Open(buildTestOptions(replica.fs.CrashClone(vfs.CrashCloneCfg{})))
	if err == nil || errors.Is(err, database.ErrCorrupt) || !strings.Contains(err.Error(), "format version") {
		t.Errorf("expected a format version error, actual %v", err)
	}
}

func encodeSnapshot(t testing.TB, source *testReplica) (index uint64, encoded []byte) {
	opened, err := source.OpenSnapshot()
	testutil.RequireNoError(t, err)
	var buffer bytes.Buffer
	_, err = opened.WriteTo(&buffer)
	testutil.RequireNoError(t, errors.Join(err, opened.Close()))
	return opened.Index(), buffer.Bytes()
}

func TestRestoreIsAtomic(t *testing.T) {
	var log testLog
	source, target := newTestReplica(t), newTestReplica(t)
	id := log.addAccept("")
	log.addText("one", 1)
	target.catchUp(&log)
	subscription, err := target.Subscribe(testCaller, id)
	testutil.RequireNoError(t, err)
	log.addText(" two", 1)
	source.catchUp(&log)
	index, encoded := encodeSnapshot(t, source)
	for length := range len(encoded) {
		if target.Restore(index, bytes.NewReader(encoded[:length])) == nil {
			t.Fatalf("expected an error for a snapshot cut after %d of %d bytes", length, len(encoded))
		}
	}
	target.expectText(id, "one")
	testutil.RequireNoError(t, target.Restore(index, bytes.NewReader(encoded)))
	if _, err := subscription.Read(); !errors.Is(err, request.ErrUnavailable) {
		t.Errorf("expected the old subscription to fail with ErrUnavailable, actual %v", err)
	}
	target.losePower()
	target.expectText(id, "one two")
}

// TestStateDependsOnlyOnLog compares a replica that stays in memory with two
// that checkpoint, lose power and exchange snapshots at random points.
func TestStateDependsOnlyOnLog(t *testing.T) {
	for seed := range uint64(12) {
		random := rand.New(rand.NewPCG(seed, 0))
		reference, replicas := newTestReplica(t), []*testReplica{newTestReplica(t), newTestReplica(t)}
		var (
			log testLog
			ids []request.ID
			// absentIndexes holds an index, often an old one, at which each key was unknown.
			absentIndexes = map[string]uint64{}
		)
		for step := range 300 {
			serial := reference.lastSerial - random.Uint64N(min(reference.lastSerial, 4)+1)
			switch choice := random.IntN(20); {
			case choice < 4 || len(ids) == 0:
				key := fmt.Sprint("key", random.IntN(20))
				ids = append(ids, log.addEditedAccept(key, func(accept *request.Accept) {
					accept.Spec.Transient, accept.Spec.Model = step%3 == 0, fmt.Sprint("model", step%5)
					accept.KeyLookupIndex = absentIndexes[key]
				}))
			case choice < 14:
				log.addText(strings.Repeat(fmt.Sprint(" ", random.IntN(1000)), 1+random.IntN(20)+1500*(step%16/15)), serial)
			case choice < 17:
				log.addFinish(serial)
			case choice < 18:
				log.addDelete(ids[random.IntN(len(ids))])
			default:
				log.advanceClock(random.Int64N(testResultRetention))
			}
			reference.catchUp(&log)
			var liveModels []string
			expectedLoad := map[LoadGroup]LoadCount{}
			for _, view := range reference.ListLive() { // It also flushes the buffers.
				liveModels = append(liveModels, view.Spec.Model)
				group := LoadGroup{Model: view.Spec.Model}
				if view.Status == request.Status_RUNNING {
					group.Server = view.GetLastAttempt().Server
				}
				expectedLoad[group] = LoadCount{expectedLoad[group].RequestCount + 1, expectedLoad[group].SlotCount + 1}
			}
			slices.Sort(liveModels)
			if key := fmt.Sprint("key", random.IntN(20)); reference.findKeyID(key) == (request.ID{}) {
				absentIndexes[key] = reference.GetAppliedIndex()
			}
			side := random.IntN(2)
			replica := replicas[side]
			replica.catchUp(&log)
			switch random.IntN(12) {
			case 0, 1:
				replica.writeDurableCheckpoint()
			case 2:
				replica.losePower()
				replica.catchUp(&log)
			case 3:
				index, encoded := encodeSnapshot(t, replica)
				testutil.RequireNoError(t, replicas[1-side].Restore(index, bytes.NewReader(encoded)))
			}
			actualLoad := map[LoadGroup]LoadCount{}
			replica.store.VisitLoad(func(group LoadGroup, count LoadCount) { actualLoad[group] = count })
			testutil.ExpectEqual(t, "load", fmt.Sprint(expectedLoad), fmt.Sprint(actualLoad))
			testutil.ExpectEqual(t, "live models", fmt.Sprint(slices.Compact(liveModels)), fmt.Sprint(replica.ListLiveModels()))
			if random.IntN(8) != 0 {
				continue // Reading flushes the output buffers, which must also fill up.
			}
			for _, id := range ids {
				expected, _ := reference.readView(id)
				actual, _ := replica.readView(id)
				if !proto.Equal(expected.Summary, actual.Summary) || !bytes.Equal(expected.Output, actual.Output) || expected.TokenCount != actual.TokenCount {
					t.Fatalf("seed %d, index %d: expected %v %q, actual %v %q", seed, len(log.entries), expected.Summary, expected.Output, actual.Summary, actual.Output)
				}
			}
		}
	}
}

func TestSubscribersSeeWholePrefixDuringEviction(t *testing.T) {
	var log testLog
	replica := newTestReplica(t)
	id := log.addAccept("")
	replica.catchUp(&log)
	var expected strings.Builder
	for index := range 3000 {
		word := fmt.Sprint(" ", index)
		log.addText(word, 1)
		expected.WriteString(word)
	}
	log.addFinish(1)
	var workers sync.WaitGroup
	workers.Go(func() {
		for replica.GetDurableIndex() < uint64(len(log.entries)) {
			replica.writeDurableCheckpoint()
		}
	})
	for index := uint64(1); index < uint64(len(log.entries)); index++ {
		testutil.RequireNoError(t, replica.Apply(index+1, 1, log.entries[index]))
		view, err := replica.readView(id)
		if text := openai.ExtractText(view.Output); err != nil || !strings.HasPrefix(expected.String(), text) || strings.Count(text, " ") != view.TokenCount {
			t.Errorf("index %d: text of %d tokens is not a whole prefix (error %v)", index, view.TokenCount, err)
		}
	}
	workers.Wait()
	replica.expectText(id, expected.String())
}

// BenchmarkApplyToken measures what each replica pays per token at ten times the reference load.
func BenchmarkApplyToken(b *testing.B) {
	const streamCount, batchSize = 100_000, 1000
	var log testLog
	replica := newTestReplica(b)
	serials := make([]uint64, streamCount)
	for index, serial := range rand.New(rand.NewPCG(1, 0)).Perm(streamCount) {
		log.addAccept("")
		serials[index] = uint64(serial + 1)
	}
	log.addText(" word", serials...)
	replica.catchUp(&log)
	batches := testLog{clock: log.clock}
	for start := 0; start < streamCount; start += batchSize {
		batches.addText(" word", serials[start:start+batchSize]...)
	}
	for index := 0; b.Loop(); index++ {
		testutil.RequireNoError(b, replica.Apply(uint64(len(log.entries)+index+1), 1, batches.entries[index%len(batches.entries)]))
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*batchSize), "ns/token")
}
