package batchservice

import (
	"bytes"
	"cmp"
	"context"
	"log/slog"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"lengthwise/internal/base/timing"
	"lengthwise/internal/batch"
	"lengthwise/internal/request"
)

const (
	// pollInterval is the period in which a replica looks for batches and expired objects, and stores results.
	pollInterval = time.Second
	// maxRunCount bounds the batches that one replica drives, apart from those that are about to end.
	maxRunCount = 128
	// maxSubmittedBytes bounds the lines that a replica is reading or submitting.
	maxSubmittedBytes = 32 << 20
	// maxRemovalCount bounds the objects that one poll removes from a shard.
	maxRemovalCount = 64
)

// Shard is the part of store.Shard that holds the locally applied objects.
type Shard interface {
	FindObject(id request.ID) *request.Object
	ListObjects() []*request.Object
	GetRetentionClock() int64
}

// Requests is the part of api.Operations that runs lines.
type Requests interface {
	Submit(ctx context.Context, spec *request.Spec, idempotencyKey string) (request.ID, error)
	FindKey(ctx context.Context, caller, idempotencyKey string) (id request.ID, isFound bool, err error)
	Subscribe(ctx context.Context, caller string, id request.ID) (request.Subscription, error)
	Cancel(ctx context.Context, caller string, id request.ID) error
}

// Translator converts between lines and requests. It is implemented by api.Server.
type Translator interface {
	// BuildLineSpec parses a body as a call of endpoint would. An *openai.Error below 429 is final.
	BuildLineSpec(ctx context.Context, caller, endpoint string, body []byte) (*request.Spec, error)
	// InspectLine is BuildLineSpec for a plan: it neither predicts a length nor asks a server for the prompt's size.
	InspectLine(ctx context.Context, caller, endpoint string, body []byte) (*request.Spec, error)
	// EncodeLineResult returns the response to that call for a completed request.
	EncodeLineResult(endpoint string, id request.ID, view request.View) []byte
}

// Options configures a Service. All fields are required.
type Options struct {
	Shards []Shard
	// IsLeader reports whether this replica leads a shard.
	IsLeader func(shard int) bool
	// Objects is the replica's own partition.
	Objects    Objects
	Requests   Requests
	Translator Translator
	// IsSaturated reports that the replica has no CPU time to spare, so that lines of low priority wait.
	IsSaturated func() bool
	// Retention is the time for which an ended batch stays visible.
	Retention time.Duration
	Logger    *slog.Logger
}

// Service drives the batches of the shards that a replica leads, and removes their expired objects.
type Service struct {
	options Options
	// planPermit lets one batch at a time read its whole input, which takes a processor.
	planPermit      *semaphore.Weighted
	submissionBytes *semaphore.Weighted
	workers         sync.WaitGroup
	// runs belongs to the goroutine of Run.
	runs map[request.ID]*runHandle
}

type runHandle struct {
	ctx  context.Context
	stop context.CancelFunc
}

// New returns a service that starts with Run.
func New(options Options) *Service {
	return &Service{
		options: options, runs: map[request.ID]*runHandle{},
		planPermit: semaphore.NewWeighted(1), submissionBytes: semaphore.NewWeighted(maxSubmittedBytes),
	}
}

// Run returns once ctx has ended and every batch is left to the next driver.
func (service *Service) Run(ctx context.Context) {
	defer service.workers.Wait()
	service.workers.Go(func() { timing.RunPeriodically(ctx, pollInterval, func() { service.removeExpired(ctx) }) })
	timing.RunPeriodically(ctx, pollInterval, func() { service.updateRuns(ctx) })
}

// listLedShards iterates over the shards that this replica leads.
func (service *Service) listLedShards(yield func(Shard) bool) {
	for index, shard := range service.options.Shards {
		if service.options.IsLeader(index) && !yield(shard) {
			return
		}
	}
}

// updateRuns starts the batches whose windows end first.
func (service *Service) updateRuns(ctx context.Context) {
	for id, handle := range service.runs {
		if handle.ctx.Err() != nil || !service.options.IsLeader(id.Shard()) {
			handle.stop()
			delete(service.runs, id)
		}
	}
	var candidates []*run
	for shard := range service.listLedShards {
		for _, object := range shard.ListObjects() {
			if object.Kind == batch.KindOpenBatch && service.runs[request.ID(object.Id)] == nil {
				candidates = append(candidates, newRun(service, object))
			}
		}
	}
	slices.SortFunc(candidates, func(left, right *run) int {
		return cmp.Or(cmp.Compare(left.initialRemaining, right.initialRemaining), bytes.Compare(left.id[:], right.id[:]))
	})
	for _, candidate := range candidates {
		if len(service.runs) < maxRunCount || len(service.runs) < 2*maxRunCount && candidate.findInterruption() != nil {
			service.startRun(ctx, candidate)
		}
	}
}

func (service *Service) startRun(ctx context.Context, started *run) {
	ctx, stop := context.WithCancel(ctx)
	service.runs[started.id] = &runHandle{ctx, stop}
	service.workers.Go(func() {
		defer stop()
		if err := started.execute(ctx); err != nil && ctx.Err() == nil {
			service.options.Logger.Warn("a batch was interrupted, and will continue",
				"id", batch.FormatID(batch.BatchPrefix, started.id), "error", err)
		}
	})
}

// removeExpired hides an expired file that an open batch needs, and removes every other expired object.
func (service *Service) removeExpired(ctx context.Context) {
	for shard := range service.listLedShards {
		objects, clock := shard.ListObjects(), shard.GetRetentionClock()
		var isNeeded map[request.ID]bool
		removalCount := 0
		for _, object := range objects {
			if object.ExpiryClock > clock || object.Kind == batch.KindOpenBatch || removalCount == maxRemovalCount {
				continue
			}
			if isNeeded == nil {
				isNeeded = findNeededFiles(objects)
			}
			write := newHiding(object)
			if !isNeeded[request.ID(object.Id)] {
				write.Version = 0
			} else if object.Kind == batch.KindHiddenFile {
				continue
			}
			removalCount++
			transaction := &request.ObjectTransaction{Caller: object.Caller, Writes: []*request.ObjectWrite{write}}
			if service.options.Objects.WriteObjects(ctx, transaction) != nil {
				break // The next poll repeats it.
			}
		}
	}
}

func findNeededFiles(objects []*request.Object) map[request.ID]bool {
	isNeeded := map[request.ID]bool{}
	for _, state := range decodeOpenBatches(objects) {
		isNeeded[state.InputID], isNeeded[state.OutputID], isNeeded[state.ErrorID] = true, true, true
	}
	return isNeeded
}

func decodeOpenBatches(objects []*request.Object) map[*request.Object]*batch.Batch {
	states := map[*request.Object]*batch.Batch{}
	for _, object := range objects {
		if object.Kind != batch.KindOpenBatch {
			continue
		}
		if state, err := batch.DecodeState[batch.Batch](object); err == nil { // Its driver reports the error.
			states[object] = state
		}
	}
	return states
}

// ListProgress describes the open batches of the replica's partition, as of its applied log.
func (service *Service) ListProgress() (list []batch.Progress) {
	for _, shard := range service.options.Shards {
		clock := shard.GetRetentionClock()
		for object, state := range decodeOpenBatches(shard.ListObjects()) {
			list = append(list, state.BuildProgress(object, computeRemaining(object, clock)))
		}
	}
	return list
}

// computeRemaining returns the rest of an open batch's window.
func computeRemaining(object *request.Object, clock int64) time.Duration {
	return time.Duration(object.GetExpiryClock()-clock) * time.Microsecond
}
