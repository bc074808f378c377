package executor

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"lengthwise/internal/cluster/store"
	"lengthwise/internal/executor/lifecycle"
	"lengthwise/internal/request"
	"lengthwise/internal/runner"
	"lengthwise/internal/scheduling/cellservice"
)

// job connects one live request's lifecycle.Machine to the log, the cell and the runner. It decides nothing itself:
// it turns what they report into events, and carries out the machine's effects. Tokens bypass the machine.
type job struct {
	leader *leader
	id     request.ID
	// spec may lack the body.
	spec *request.Spec
	// ctx ends when the machine is Done.
	ctx    context.Context
	cancel context.CancelFunc
	queue  serialQueue

	// reader is the replica at which a client waits, or nil if none is known.
	reader atomic.Pointer[string]
	// tokenCount counts the proposed tokens, and withheldTokenCount those that an interruption would discard.
	tokenCount, withheldTokenCount atomic.Int64
	// reservation is nil while the request claims no slot.
	reservation atomic.Pointer[cellservice.SlotReservation]
	// attempt is nil unless this leader follows an attempt whose end has not committed.
	attempt     atomic.Pointer[followedAttempt]
	subscribers subscriberState
	// confirmation is nil before the first dispatch.
	confirmation atomic.Pointer[leadershipConfirmation]
	// unloadedByteCount is the size of an inherited request's chunks until the bodyGate admits them.
	unloadedByteCount atomic.Int64

	// Only the functions of queue use the remaining fields.
	machine      *lifecycle.Machine
	subscription *store.Subscription
	// isAwaitingPool is set while an inherited request is not recovered, because this replica lacks its model.
	isAwaitingPool bool
	// submission is set until a new request is stored.
	submission *submission
	// body is the request's body if that is in the body store.
	body    []byte
	history *runner.History
	timer   *time.Timer
	// releaseRecoveryPermit is nil unless the job holds one of Service.recoveryPermits.
	releaseRecoveryPermit func()
}

func (leader *leader) newJob(view request.View) *job {
	created := &job{leader: leader, id: request.ID(view.Id), spec: view.Spec}
	created.subscribers.initialize(view.Summary)
	created.tokenCount.Store(int64(view.TokenCount))
	created.ctx, created.cancel = context.WithCancel(context.Background())
	return created
}

// post passes event to the machine on another goroutine. It may be called under any lock.
func (job *job) post(event lifecycle.Event) { job.queue.post(func() { job.step(event) }) }

// step must run on the job's queue.
func (job *job) step(event lifecycle.Event) {
	effects, err := job.machine.StepIsolated(job.leader.proposer.readElapsed(), event)
	if err != nil {
		job.leader.service.options.Logger.Error("a request's lifecycle panicked", "id", job.id, "error", err)
	}
	for _, effect := range effects {
		job.applyEffect(effect)
	}
	if _, isAborted := event.(lifecycle.Aborted); isAborted && job.isAwaitingPool {
		job.beginRecovery()
	}
	job.returnRecoveryPermit()
	if job.machine.GetState() == lifecycle.Done && job.ctx.Err() == nil {
		job.close()
	}
}

func (job *job) applyEffect(effect lifecycle.Effect) {
	switch effect := effect.(type) {
	case lifecycle.StoreRequest:
		job.storeRequest(effect)
	case lifecycle.CommitStart:
		job.commitStart(effect)
	case lifecycle.CommitStop:
		job.commit(selectUrgency(effect.IsUrgent), &request.Record{Operation: &request.Record_Stop{Stop: effect.Stop}})
	case lifecycle.CommitRestart:
		job.tokenCount.Store(0)
		job.history = nil
		job.commit(urgent, &request.Record{Operation: &request.Record_Restart{Restart: effect.Restart}})
	case lifecycle.CommitFinish:
		job.commitFinish(effect)
	case lifecycle.Recover:
		job.recoverState(effect.IsAttaching)
	case lifecycle.LoadBody:
		job.loadBody()
	case lifecycle.StartAttempt:
		job.startAttempt(effect.RemainingWait)
	case lifecycle.AttachAttempt:
		job.attachAttempt()
	case lifecycle.PreemptAttempt:
		job.attempt.Load().handle.Preempt()
	case lifecycle.StopAttempt:
		job.attempt.Load().isStopping.Store(true)
		job.attempt.Load().handle.Stop()
	case lifecycle.ReleaseAttempt:
		job.leaveAttempt(runner.Handle.Release)
	case lifecycle.DetachAttempt:
		job.leaveAttempt(runner.Handle.Detach)
	case lifecycle.ClaimSlot:
		job.reservation.Store(job.leader.session.Enqueue(job.buildSlotRequest(effect), job))
	case lifecycle.BindSlot:
		job.reservation.Load().Bind(effect.Profile)
	case lifecycle.PinSlot:
		job.reservation.Load().Pin()
	case lifecycle.ReturnSlot:
		job.reservation.Load().EndAttempt(effect.End)
	case lifecycle.AbandonSlot:
		job.reservation.Load().AbandonAttempt(job.machine.GetView().GetLastAttempt())
	case lifecycle.ReleaseSlot:
		job.reservation.Swap(nil).Release(effect.End)
	case lifecycle.SetTimer:
		job.stopTimer()
		job.timer = time.AfterFunc(effect.Delay, func() { job.queue.run(func() { job.step(lifecycle.DeadlineExpired{}) }) })
	}
}

func (job *job) stopTimer() {
	if job.timer != nil {
		job.timer.Stop()
	}
}

func (job *job) close() {
	if job.stopTimer(); job.subscription != nil {
		job.subscription.Close()
	}
	job.setUnloadedBytes(0)
	job.leader.removeJob(job)
	job.cancel()
}

// reportError stops the replica after an error of the local store, unless the term has ended anyway.
// A Raft leader without an executor would block its shard for good.
func (job *job) reportError(err error) {
	if leader := job.leader; leader.ctx.Err() == nil {
		leader.service.reportFailure(fmt.Errorf("run request %s: %w", job.id, err))
		leader.cancel(err)
	}
}

func (job *job) getReader() string {
	if reader := job.reader.Load(); reader != nil {
		return *reader
	}
	return ""
}
