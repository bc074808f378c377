package executor

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"lengthwise/internal/cluster/store"
	"lengthwise/internal/executor/lifecycle"
	"lengthwise/internal/request"
	"lengthwise/internal/runner"
	"lengthwise/internal/scheduling/cellservice"
)

var errLeadershipLost = errors.New("shard leadership lost")

// leader runs the requests of one shard during one Raft term.
type leader struct {
	service   *Service
	shard     int
	term      uint64
	startTime time.Time
	state     *store.Shard
	proposer  *proposer
	session   *cellservice.Session
	// ctx ends with the term.
	ctx    context.Context
	cancel context.CancelCauseFunc
	// isRecovered is set once every live request of earlier terms has a job.
	isRecovered atomic.Bool
	// isSealing is set while a record of sealShards is pending.
	isSealing atomic.Bool
	// unloadedByteCount is the sum of that field of the jobs.
	unloadedByteCount atomic.Int64
	// done is closed once every job has ended and the session is closed.
	done chan struct{}

	mutex sync.Mutex
	jobs  map[request.ID]*job
	// keyLocks maps each key or ID that is being submitted to its lock.
	keyLocks map[string]*keyLock
}

func newLeader(service *Service, shard int, term uint64) *leader {
	created := &leader{
		service:   service,
		shard:     shard,
		term:      term,
		startTime: time.Now(),
		state:     service.shards[shard],
		proposer: &proposer{
			clockOrigin: service.shards[shard].GetClockOrigin(),
		},
		done:     make(chan struct{}),
		jobs:     map[request.ID]*job{},
		keyLocks: map[string]*keyLock{},
	}
	created.proposer.requestReplication = func(urgency urgency) {
		service.options.Node.RequestReplication(shard, term, created.proposer, time.Duration(urgency))
	}
	created.ctx, created.cancel = context.WithCancelCause(context.Background())
	return created
}

// run resumes the shard's live requests and returns after the term has ended.
func (leader *leader) run() {
	defer close(leader.done)
	if outage := leader.state.BuildOutage(leader.proposer.clockOrigin); outage != nil {
		leader.proposer.addRecords([]*request.Record{outage}, "", urgent, nil)
	}
	leader.session = leader.service.options.Cells.OpenSession(leader.shard, leader.term)
	defer leader.session.Close()
	views := leader.state.ListLive()
	slices.SortStableFunc(views, func(left, right request.View) int { return left.TokenCount - right.TokenCount })
	for _, view := range views {
		leader.inherit(view)
	}
	leader.session.MarkRecovered()
	leader.isRecovered.Store(true)

	<-leader.ctx.Done()
	// Taking the mutex orders every successful addJob before the visit.
	var ending []*job
	leader.visitJobs(func(job *job) {
		job.post(lifecycle.Fenced{})
		ending = append(ending, job)
	})
	for _, job := range ending {
		<-job.ctx.Done()
	}
}

// inherit starts the job of an earlier term's request. The session has its claim on return.
func (leader *leader) inherit(view request.View) {
	job := leader.newJob(view)
	if job.machine = lifecycle.NewInherited(job, view); !leader.addJob(job) {
		return
	}
	if view.Spec.IsBodyChunked() {
		job.setUnloadedBytes(int64(view.Spec.ChunkedByteCount))
	}
	job.queue.start(func() {
		if job.isAwaitingPool = job.getPool() == nil; !job.isAwaitingPool {
			job.beginRecovery()
		}
	})
}

func (job *job) beginRecovery() {
	job.isAwaitingPool = false
	job.step(lifecycle.Inherited{CanAttach: job.leader.canAttach(job.machine.GetView())})
}

// canAttach reports whether the runner of the last attempt is worth asking. A pinned reply has no other way to complete.
func (leader *leader) canAttach(view request.View) bool {
	attempt := view.GetLastAttempt()
	if replica := attempt.GetRunner().GetReplica(); replica != "" {
		return view.Pinned || leader.service.options.Runners.IsReachable(replica)
	}
	return runner.IsSidecar(attempt.GetServer())
}

// addJob returns false if the term has ended.
func (leader *leader) addJob(job *job) bool {
	leader.mutex.Lock()
	defer leader.mutex.Unlock()
	if leader.ctx.Err() != nil {
		job.cancel()
		return false
	}
	leader.jobs[job.id] = job
	return true
}

func (leader *leader) removeJob(job *job) {
	leader.mutex.Lock()
	defer leader.mutex.Unlock()
	if leader.jobs[job.id] == job { // A request that was not accepted can return under its ID.
		delete(leader.jobs, job.id)
	}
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
	applied := make(chan struct{})
	leader.proposer.addRecords([]*request.Record{record}, reader, urgent, func() { close(applied) })
	return leader.waitFor(ctx, applied)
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
