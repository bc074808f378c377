package executor

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"lengthwise/internal/cluster/replication"
	"lengthwise/internal/cluster/store"
	"lengthwise/internal/request"
	"lengthwise/internal/scheduling/cellservice"
)

var errLeadershipLost = errors.New("shard leadership lost")

// leader runs the requests of one shard during one Raft term.
type leader struct {
	service *Service
	shard   int
	term    uint64
	// electionTime is at or after the election.
	electionTime time.Time
	state        *store.Shard
	proposer     *proposer
	session      *cellservice.Session
	early        earlyDispatches
	// handover is set from just before a planned transfer until its kept attempts have ended.
	handover atomic.Pointer[handover]
	// ctx ends with the term.
	ctx    context.Context
	cancel context.CancelCauseFunc
	// isRecovered is set once every live request of earlier terms has a job.
	isRecovered atomic.Bool
	// done is closed once every job without a kept attempt has ended and the session is closed.
	done chan struct{}

	mutex sync.Mutex
	jobs  map[request.ID]*job
	// claims maps each key or ID that is being submitted to a channel that is closed afterwards.
	claims map[string]chan struct{}
}

func newLeader(service *Service, shard int, term uint64) *leader {
	created := &leader{
		service:      service,
		shard:        shard,
		term:         term,
		electionTime: time.Now(),
		state:        service.shards[shard],
		proposer: &proposer{
			propose: func(data []byte, delivery replication.Delivery) {
				service.options.Node.ProposeEntry(shard, term, data, delivery)
			},
			pacer:       service.pacer,
			clockOrigin: service.shards[shard].GetClockOrigin(),
		},
		done:   make(chan struct{}),
		jobs:   map[request.ID]*job{},
		claims: map[string]chan struct{}{},
	}
	created.ctx, created.cancel = context.WithCancelCause(context.Background())
	return created
}

// run resumes the shard's live requests and returns after the term has ended.
func (leader *leader) run() {
	defer close(leader.done)
	leader.session = leader.service.options.Cells.OpenSession(leader.shard, leader.term)
	defer leader.session.Close()
	adopted := leader.adoptAttempts()
	views := leader.state.ListLive()
	slices.SortStableFunc(views, func(left, right request.View) int { return left.TokenCount - right.TokenCount })
	for _, view := range views {
		id := request.ID(view.Id)
		if attempt := adopted[id]; attempt != nil && view.Status == request.Status_RUNNING && view.AttemptCount == attempt.Number {
			delete(adopted, id)
			leader.inherit(view, attempt)
		} else {
			leader.inherit(view, nil)
		}
	}
	for _, attempt := range adopted {
		attempt.stop()
	}
	leader.session.MarkRecovered()
	leader.isRecovered.Store(true)

	<-leader.ctx.Done()
	// Taking the mutex orders depose and every successful startJob before the visit.
	var ending []*job
	hasKeptAttempts := false
	leader.visitJobs(func(job *job) {
		if sink := job.sink.Load(); sink != nil && sink.isKept.Load() {
			hasKeptAttempts = true
		} else {
			job.cancel(errLeadershipLost)
			ending = append(ending, job)
		}
	})
	for _, job := range ending {
		<-job.done
	}
	if hasKeptAttempts {
		leader.session.KeepSlots()
	}
}

// depose ends the term.
func (leader *leader) depose() {
	leader.mutex.Lock() // No job can leave until the kept attempts are selected.
	defer leader.mutex.Unlock()
	leader.cancel(errLeadershipLost)
	if handover := leader.handover.Load(); handover != nil {
		if leader.proposer.isFull.Load() { // The backlog may never commit, so a kept attempt would never be read again.
			handover.close()
		}
		handover.keepAttempts()
	}
}

// inherit starts the job of an earlier term's request. adopted may be nil.
func (leader *leader) inherit(view request.View, adopted *adoptedAttempt) {
	pool := leader.service.options.GetPool(view.Spec.Model)
	job := leader.newJob(view, pool, "")
	if job.adopted = adopted; adopted != nil {
		job.reader = adopted.Reader
	}
	job.acceptance.complete(view.Serial)
	if pool == nil {
		job.abort(newUnknownModelFailure(view.Spec.Model))
	} else {
		job.reservation = leader.session.Enqueue(job.describe(view), job)
	}
	if !leader.startJob(job, job.resumeAndRun) && adopted != nil {
		adopted.stop()
	}
}

// startJob calls run on the job's own goroutine, or returns false if the term has ended.
func (leader *leader) startJob(job *job, run func() error) bool {
	leader.mutex.Lock()
	defer leader.mutex.Unlock()
	if leader.ctx.Err() != nil {
		return false
	}
	leader.jobs[job.id] = job
	leader.service.workers.Go(func() {
		err := run()
		if err != nil && leader.ctx.Err() == nil {
			// A Raft leader without an executor would block its shard for good.
			leader.service.reportFailure(fmt.Errorf("run request %s: %w", job.id, err))
			leader.cancel(err)
		}
		job.cancel(err)
		leader.mutex.Lock()
		if leader.jobs[job.id] == job { // A request that was not accepted can return under its ID.
			delete(leader.jobs, job.id)
		}
		leader.mutex.Unlock()
		close(job.done)
	})
	return true
}

func (leader *leader) findJob(id request.ID) *job {
	leader.mutex.Lock()
	defer leader.mutex.Unlock()
	return leader.jobs[id]
}

func (leader *leader) visitJobs(visit func(*job)) {
	leader.mutex.Lock()
	defer leader.mutex.Unlock()
	for _, job := range leader.jobs {
		visit(job)
	}
}

// commit proposes record and blocks until it is applied locally.
func (leader *leader) commit(ctx context.Context, record *request.Record, reader string) error {
	return leader.waitFor(ctx, leader.proposer.addRecord(record, reader, urgent))
}

// waitFor blocks until signal is closed, and returns an error if ctx or the term ends first.
func (leader *leader) waitFor(ctx context.Context, signal <-chan struct{}) error {
	select {
	case <-signal:
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	case <-leader.ctx.Done():
		return errLeadershipLost
	}
}
