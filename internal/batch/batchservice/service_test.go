package batchservice

import (
	"context"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidwall/gjson"

	"lengthwise/internal/batch"
	"lengthwise/internal/request"
	"lengthwise/internal/testing/testutil"
)

// writeDelay is the duration of a write, half of which follows its effect.
const writeDelay = 100 * time.Millisecond

// fakePartition has one shard. Its requests complete at once.
type fakePartition struct {
	startTime time.Time
	// losesReplies makes every second write report an unknown outcome.
	losesReplies, isSaturated atomic.Bool

	mutex      sync.Mutex
	writeCount int
	objects    map[request.ID]*request.Object
	contents   map[request.ID][]byte
	idsByKey   map[string]request.ID
	specs      []*request.Spec
}

func newFakePartition() *fakePartition {
	return &fakePartition{
		startTime: time.Now(), objects: map[request.ID]*request.Object{}, contents: map[request.ID][]byte{},
		idsByKey: map[string]request.ID{},
	}
}

func (*fakePartition) NewObjectID(context.Context, string) (request.ID, error) {
	return request.NewID(0, time.Now()), nil
}

func (fake *fakePartition) WriteObjects(_ context.Context, transaction *request.ObjectTransaction) error {
	time.Sleep(writeDelay / 2)
	isReplyLost := fake.applyTransaction(transaction)
	if time.Sleep(writeDelay / 2); isReplyLost {
		return request.ErrUnavailable
	}
	for _, write := range transaction.Writes {
		if fake.FindObject(request.ID(write.Id)).GetVersion() != write.Version {
			return request.ErrObjectChanged
		}
	}
	return nil
}

func (fake *fakePartition) applyTransaction(transaction *request.ObjectTransaction) (isReplyLost bool) {
	fake.mutex.Lock()
	defer fake.mutex.Unlock()
	isStale := func(write *request.ObjectWrite) bool {
		return !write.Matches(transaction.Caller, fake.objects[request.ID(write.Id)])
	}
	if !slices.ContainsFunc(transaction.Writes, isStale) {
		for _, write := range transaction.Writes {
			id := request.ID(write.Id)
			fake.contents[id] = append(fake.contents[id], write.Content...)
			if fake.objects[id] = write.ApplyTo(transaction.Caller, fake.objects[id], fake.GetRetentionClock()); write.Version == 0 {
				delete(fake.objects, id)
			} else {
				fake.objects[id].ByteCount = uint64(len(fake.contents[id]))
			}
		}
	}
	fake.writeCount++
	return fake.losesReplies.Load() && fake.writeCount%2 == 1
}

func (fake *fakePartition) QueryObjects(_ context.Context, query *request.ObjectQuery) (*request.ObjectPage, error) {
	fake.mutex.Lock()
	defer fake.mutex.Unlock()
	object := fake.objects[request.ID(query.Id)]
	if object == nil {
		return &request.ObjectPage{}, nil
	}
	content := fake.contents[request.ID(query.Id)][query.ContentOffset:][:query.ContentByteCount]
	return &request.ObjectPage{Objects: []*request.Object{object}, Content: content}, nil
}

func (fake *fakePartition) FindObject(id request.ID) *request.Object {
	fake.mutex.Lock()
	defer fake.mutex.Unlock()
	return fake.objects[id]
}

func (fake *fakePartition) ListObjects() []*request.Object {
	fake.mutex.Lock()
	defer fake.mutex.Unlock()
	return slices.Collect(maps.Values(fake.objects))
}

func (fake *fakePartition) GetRetentionClock() int64 {
	return time.Since(fake.startTime).Microseconds()
}

func (fake *fakePartition) Submit(_ context.Context, spec *request.Spec, key string) (request.ID, error) {
	time.Sleep(writeDelay)
	fake.mutex.Lock()
	defer fake.mutex.Unlock()
	if _, exists := fake.idsByKey[key]; !exists {
		fake.idsByKey[key], fake.specs = request.NewID(0, time.Now()), append(fake.specs, spec)
	}
	return fake.idsByKey[key], nil
}

func (fake *fakePartition) FindKey(_ context.Context, _, key string) (request.ID, bool, error) {
	fake.mutex.Lock()
	defer fake.mutex.Unlock()
	id, exists := fake.idsByKey[key]
	return id, exists, nil
}

type completedRequest struct{ request.Subscription }

func (completedRequest) Read() (request.View, error) {
	return request.View{Summary: &request.Summary{Status: request.Status_COMPLETED}}, nil
}
func (completedRequest) SetInlineReader(func() bool) {}
func (completedRequest) Close()                      {}

func (*fakePartition) Subscribe(context.Context, string, request.ID) (request.Subscription, error) {
	return completedRequest{}, nil
}

func (*fakePartition) Cancel(context.Context, string, request.ID) error { return nil }

func (*fakePartition) BuildLineSpec(context.Context, string, string, []byte) (*request.Spec, error) {
	return &request.Spec{}, nil
}

func (*fakePartition) InspectLine(context.Context, string, string, []byte) (*request.Spec, error) {
	return &request.Spec{}, nil
}

func (*fakePartition) EncodeLineResult(string, request.ID, request.View) []byte { return []byte("{}") }

// runBatch returns the custom IDs in the output file of a batch whose window is a minute.
func (fake *fakePartition) runBatch(t *testing.T, lineCount, driverCount int) (customIDs []string) {
	ctx, stop := context.WithCancel(t.Context())
	var drivers sync.WaitGroup
	defer drivers.Wait()
	defer stop()
	var file strings.Builder
	for index := range lineCount {
		fmt.Fprintf(&file, `{"custom_id":"%d","body":{}}`+"\n", index)
	}
	client := Client{Objects: fake, Caller: "caller"}
	upload := client.NewUpload()
	testutil.RequireNoError(t, upload.StoreContent(ctx, strings.NewReader(file.String())))
	input, err := upload.Publish(ctx, "input", time.Hour)
	testutil.RequireNoError(t, err)
	for range driverCount {
		service := New(Options{
			Shards: []Shard{fake}, IsLeader: func(int) bool { return true }, Objects: fake, Requests: fake, Translator: fake,
			IsSaturated: fake.isSaturated.Load, Retention: time.Hour, Logger: slog.Default(),
		})
		drivers.Go(func() { service.Run(ctx) })
		time.Sleep(writeDelay / 3)
	}
	created, err := client.CreateBatch(ctx, batch.Parameters{InputID: request.ID(input.Id), Window: time.Minute, Retention: time.Hour}, "")
	testutil.RequireNoError(t, err)
	time.Sleep(2 * time.Minute)
	state, err := batch.DecodeState[batch.Batch](fake.FindObject(request.ID(created.Id)))
	testutil.RequireNoError(t, err)
	testutil.ExpectEqual(t, "status and object count", "completed 3", fmt.Sprint(state.Status, " ", len(fake.ListObjects())))
	fake.mutex.Lock()
	defer fake.mutex.Unlock()
	for record := range strings.Lines(string(fake.contents[state.OutputID])) {
		customIDs = append(customIDs, gjson.Get(record, "custom_id").Str)
	}
	return customIDs
}

func TestConcurrentDriversStoreEachResultOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const lineCount = 500
		fake := newFakePartition()
		fake.losesReplies.Store(true)
		customIDs := fake.runBatch(t, lineCount, 3)
		slices.Sort(customIDs)
		testutil.ExpectEqual(t, "requests, records and distinct records", fmt.Sprint(lineCount, lineCount, lineCount),
			fmt.Sprint(len(fake.specs), len(customIDs), len(slices.Compact(customIDs))))
	})
}

func TestSaturatedReplicaSubmitsOnlyAgedLines(t *testing.T) {
	for _, isSaturated := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			fake := newFakePartition()
			fake.isSaturated.Store(isSaturated)
			fake.runBatch(t, 20, 1)
			for _, spec := range fake.specs {
				testutil.ExpectEqual(t, "low priority", !isSaturated, spec.LowPriority)
			}
		})
	}
}

func TestUploadsTakeTurns(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client, startTime := Client{Objects: LimitTransfers(newFakePartition())}, time.Now()
		var uploads sync.WaitGroup
		for range 5 * maxTransferCount {
			uploads.Go(func() {
				testutil.ExpectEqual(t, "error", nil, client.NewUpload().StoreContent(t.Context(), strings.NewReader("{}")))
			})
		}
		uploads.Wait()
		testutil.ExpectEqual(t, "duration", 5*writeDelay, time.Since(startTime))
	})
}
