package store

import (
	"cmp"
	"context"
	"errors"
	"iter"
	"log/slog"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/protobuf/proto"

	"lengthwise/internal/openai"
	"lengthwise/internal/request"
	"lengthwise/internal/testing/testutil"
)

const (
	testCaller          = "caller"
	testBody            = `{"prompt":"secret"}`
	testResultRetention = 1000
	testKeyRetention    = 5000
)

// testLog builds a shard's log. Each entry advances the shard clock by one.
type testLog struct {
	entries [][]byte
	clock   int64
	idCount int
}

func (log *testLog) add(records ...*request.Record) {
	log.clock++
	data, _ := (&request.Entry{Sequence: 1, WallTime: log.clock, Clock: log.clock, Records: records}).MarshalVT()
	log.entries = append(log.entries, data)
}

func (log *testLog) advanceClock(duration int64) {
	log.clock += duration
	log.add()
}

func (log *testLog) addAccept(key string) request.ID {
	return log.addEditedAccept(key, func(*request.Accept) {})
}

func (log *testLog) addEditedAccept(key string, edit func(*request.Accept)) request.ID {
	log.idCount++
	id := request.NewID(0, time.UnixMilli(int64(log.idCount)))
	accept := &request.Accept{Id: id[:], Spec: &request.Spec{Caller: testCaller, Body: []byte(testBody)}, Server: "server"}
	if key != "" {
		digest := request.DigestKey(testCaller, key)
		accept.KeyDigest = digest[:]
	}
	edit(accept)
	log.add(&request.Record{Operation: &request.Record_Accept{Accept: accept}})
	return id
}

func (log *testLog) addText(text string, serials ...uint64) {
	var outputs request.Outputs
	for _, serial := range serials {
		outputs.Append(request.Fragment{Serial: serial, Attempt: 1, TokenCount: 1, Events: request.Output(nil).Append(request.TextEvent, []byte(text))})
	}
	log.add(&request.Record{Operation: &request.Record_Outputs{Outputs: &outputs}})
}

func (log *testLog) addFinish(serial uint64) {
	log.add(&request.Record{Operation: &request.Record_Finish{Finish: &request.Finish{
		Serial: serial, Attempt: 1, Result: &request.Result{FinishReason: "stop"}, ResultRetention: testResultRetention, KeyRetention: testKeyRetention,
	}}})
}

func (log *testLog) addDelete(id request.ID) {
	log.add(&request.Record{Operation: &request.Record_Delete{Delete: &request.Delete{Id: id[:], Caller: testCaller, Retention: testResultRetention}}})
}

// testReplica is a one-shard store that checkpoints only on demand.
type testReplica struct {
	*Shard
	t  testing.TB
	fs *vfs.MemFS
	// peers supply the copies of damaged requests.
	peers atomic.Pointer[[]*testReplica]
}

func buildTestOptions(fs vfs.FS) Options {
	return Options{
		Directory: "/", FS: fs, ShardCount: 1, CheckpointInterval: time.Hour, MemoryBytes: 4 << 20, Logger: slog.New(slog.DiscardHandler),
	}
}

func newTestReplica(t testing.TB) *testReplica {
	replica := &testReplica{t: t, fs: vfs.NewCrashableMem()}
	replica.open()
	t.Cleanup(func() { testutil.RequireNoError(t, replica.store.Close()) })
	return replica
}

func (replica *testReplica) open() {
	options := buildTestOptions(replica.fs)
	options.ListCopies = replica.listCopies
	options.LoadPresentation = func(_ context.Context, spec *request.Spec) ([]byte, error) {
		return append([]byte("content of "), spec.PresentationChunks...), nil
	}
	opened, err := Open(options)
	testutil.RequireNoError(replica.t, err)
	replica.Shard = opened.GetShards()[0]
}

func (replica *testReplica) setPeers(peers ...*testReplica) { replica.peers.Store(&peers) }

func (replica *testReplica) listCopies(_ context.Context, _ int, id request.ID) iter.Seq[*Segment] {
	return func(yield func(*Segment) bool) {
		for _, peer := range *cmp.Or(replica.peers.Load(), new([]*testReplica)) {
			if segment, err := peer.ReadCopy(id); err == nil && !yield(segment.clone()) {
				return
			}
		}
	}
}

func (segment *Segment) clone() *Segment { return proto.CloneOf(segment) }

// losePower discards unsynced writes and reopens the store.
func (replica *testReplica) losePower() {
	durableIndex := replica.GetDurableIndex()
	replica.fs = replica.fs.CrashClone(vfs.CrashCloneCfg{})
	testutil.RequireNoError(replica.t, replica.store.Close())
	replica.open()
	if replica.GetAppliedIndex() < durableIndex {
		replica.t.Fatalf("expected applied index of at least %d after power loss, actual %d", durableIndex, replica.GetAppliedIndex())
	}
}

func (replica *testReplica) catchUp(log *testLog) {
	for index := replica.GetAppliedIndex(); index < uint64(len(log.entries)); index++ {
		testutil.RequireNoError(replica.t, replica.Apply(index+1, 1, log.entries[index]))
	}
}

func (replica *testReplica) writeDurableCheckpoint() {
	testutil.RequireNoError(replica.t, replica.store.checkpointShards(func(*Shard) {}))
}

func (replica *testReplica) readView(id request.ID) (request.View, error) {
	subscription, err := replica.Subscribe(testCaller, id)
	if err != nil {
		return request.View{}, err
	}
	defer subscription.Close()
	return subscription.Read()
}

func (replica *testReplica) expectText(id request.ID, expected string) {
	replica.t.Helper()
	view, err := replica.readView(id)
	testutil.RequireNoError(replica.t, err)
	if actual := openai.ExtractText(view.Output); actual != expected {
		replica.t.Errorf("expected text %q, actual %q", expected, actual)
	}
}

func (replica *testReplica) expectError(id request.ID, expected error) {
	replica.t.Helper()
	if _, err := replica.readView(id); !errors.Is(err, expected) {
		replica.t.Errorf("expected error %q, actual %v", expected, err)
	}
}

func (replica *testReplica) findKeyID(key string) (id request.ID) {
	record, err := replica.FindKey(request.DigestKey(testCaller, key))
	testutil.RequireNoError(replica.t, err)
	copy(id[:], record.GetId())
	return id
}

// listStoredValues returns every value in the database and the content of every pack file.
func (replica *testReplica) listStoredValues() (values []string) {
	testutil.RequireNoError(replica.t, scanRange(replica.store.database, nil, nil, func(_, value []byte) error {
		values = append(values, string(value))
		return nil
	}))
	return append(values, testutil.ReadFiles(replica.t, replica.fs, replica.store.getPackRoot())...)
}
