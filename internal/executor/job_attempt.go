package executor

import (
	"math"
	"sync/atomic"
	"time"

	"github.com/tidwall/gjson"

	"lengthwise/internal/base/overload"
	"lengthwise/internal/base/phasetrace"
	"lengthwise/internal/catalog/profile"
	"lengthwise/internal/cluster/store"
	"lengthwise/internal/executor/lifecycle"
	"lengthwise/internal/request"
	"lengthwise/internal/runner"
	"lengthwise/internal/scheduling/cellservice"
)

// followedAttempt is the leader's end of an attempt. It proposes the runner's output as it arrives.
type followedAttempt struct {
	job          *job
	handle       runner.Handle
	reservation  *cellservice.SlotReservation
	subscription *store.Subscription
	serial       uint64
	number       uint32
	server       string
	// growth has the size of the proposed output. isStopping is set once the request is to end without more of it.
	growth     overload.Growth
	isStopping atomic.Bool
	// acknowledgedOffset is the last argument of Handle.Acknowledge.
	acknowledgedOffset atomic.Int64
	// pacedUpdates is nil until the first large update. Only receiveUpdate uses the field.
	pacedUpdates *serialQueue
	model        replyModelCheck

	// Only handleUpdate uses the remaining fields.
	// urgency applies to the next output. A client is waiting for the first, except after a preemption.
	urgency urgency
	// hasStarted is set once the request has a FirstTokenTime, hasProgressed once this attempt has a token.
	hasStarted, hasProgressed, isPinned, hasRefusedPreemption, isLeaving bool
	// hasOutput is set once any attempt has proposed output that is not staged.
	hasOutput bool
	// isStaging is set while the proposed output ends in staged parts, which have stagedTokenCount tokens.
	isStaging        bool
	stagedTokenCount uint32
}

func (job *job) startAttempt(remainingWait time.Duration) {
	phasetrace.Record(job.id, phasetrace.Started)
	view, pool := job.machine.GetView(), job.getPool()
	limits, spec := job.GetLimits(), view.Spec
	if spec.IsBodyChunked() {
		spec = spec.WithBody(job.body)
	}
	start := &runner.Start{
		Target: job.buildTarget(view), Spec: spec, Output: view.Output, TokenCount: uint32(view.TokenCount),
		MaxAttemptCount:          uint32(min(limits.MaxAttemptCount, math.MaxInt32)),
		IsLast:                   lifecycle.CountBlamedFailures(view)+1 >= limits.MaxAttemptCount,
		RemainingWaitNanoseconds: int64(remainingWait), AlternativeCount: uint32(max(limits.ServerCount-1, 0)),
		QuantumTokenCount: uint32(min(pool.QuantumTokenCount, math.MaxInt32)), History: job.history,
		NeedsHealthCheck: view.FailureCount+view.LossCount > 0,
	}
	job.describeServer(start, profile.ID(view.GetLastAttempt().ProfileId))
	if limits.MaxAttemptCount > 1 {
		start.FailureResetTokenCount = lifecycle.FailureResetTokenCount
	}
	wasPreempted := len(view.Output) > 0 && len(view.Attempts) > 1 &&
		view.Attempts[len(view.Attempts)-2].StopReason == request.StopReason_PREEMPTED
	job.followAttempt(view, selectUrgency(!wasPreempted), func(observer runner.Observer) runner.Handle {
		return job.leader.service.options.Runners.Start(start, observer)
	})
}

func (job *job) attachAttempt() {
	view := job.machine.GetView()
	attach := &runner.Attach{
		Target: job.buildTarget(view), Replica: view.GetLastAttempt().Runner.GetReplica(),
		ByteOffset: uint64(view.CountReceivedBytes()), Pinned: view.Pinned,
	}
	job.followAttempt(view, urgent, func(observer runner.Observer) runner.Handle {
		return job.leader.service.options.Runners.Attach(attach, observer)
	})
}

func (job *job) buildTarget(view request.View) *runner.Target {
	return &runner.Target{
		Id: view.Id, AttemptNumber: view.AttemptCount, Term: job.leader.term, Model: view.Spec.Model,
		Server: view.GetLastAttempt().Server,
	}
}

func (job *job) followAttempt(view request.View, urgency urgency, open func(runner.Observer) runner.Handle) {
	attempt := &followedAttempt{
		job: job, reservation: job.reservation.Load(), subscription: job.subscription, serial: view.Serial,
		number: view.AttemptCount, urgency: urgency, hasStarted: view.FirstTokenTime != 0, isPinned: view.Pinned,
		isStaging: view.StagedOutput != nil, stagedTokenCount: view.StagedOutput.GetTokenCount(),
		server: view.GetLastAttempt().Server, hasOutput: view.IsBound(),
	}
	attempt.growth.ByteCount.Store(int64(view.CountReceivedBytes()))
	job.tokenCount.Store(int64(view.TokenCount) + int64(attempt.stagedTokenCount))
	if server := job.findServer(attempt.server); server != nil && server.IsLeaving {
		job.Evict()
	}
	attempt.handle = open(runner.Observer{
		OnUpdate: attempt.receiveUpdate, Evidence: attempt.reservation, IsFull: &job.leader.proposer.isFull,
		IsOverBudget: &attempt.growth.IsSuspended, ConfirmLeadership: job.renewConfirmation,
	})
	job.attempt.Store(attempt)
}

func (job *job) leaveAttempt(leave func(runner.Handle)) {
	if attempt := job.attempt.Swap(nil); attempt != nil {
		leave(attempt.handle)
	}
}

// handleUpdate calls onApplied, unless it is nil, once update.Events are applied.
func (attempt *followedAttempt) handleUpdate(update *runner.Update, onApplied func()) {
	job, hasProgress := attempt.job, len(update.Events) > 0 || update.WithheldTokenCount > 0
	if len(update.Events) > 0 ||
		hasProgress && !attempt.hasStarted { // An empty fragment records that the reply has started.
		attempt.proposeOutput(update, onApplied)
	}
	if update.End == nil {
		job.withheldTokenCount.Store(int64(update.WithheldTokenCount))
	}
	if hasProgress && !attempt.hasProgressed {
		attempt.hasProgressed = true
		attempt.reservation.ReportProgress()
	}
	if update.Pinned && !attempt.isPinned {
		attempt.isPinned = true
		job.post(lifecycle.Pinned{})
	} else if update.RefusesPreemption && !attempt.hasRefusedPreemption {
		attempt.hasRefusedPreemption = true
		job.post(lifecycle.PreemptionRefused{})
	}
	if (update.IsServerLeaving || update.IsRunnerLeaving) && !attempt.isLeaving && update.End == nil {
		if attempt.isLeaving = true; update.IsServerLeaving {
			job.Evict()
		} else {
			job.queue.post(job.leaveRunner)
		}
	}
	if end := update.End; end != nil {
		job.tokenCount.Add(-int64(attempt.stagedTokenCount)) // They are discarded, or the result's usage counts them.
		job.queue.post(func() { job.endAttempt(end, attempt.hasOutput) })
	}
}

func (attempt *followedAttempt) proposeOutput(update *runner.Update, onApplied func()) {
	job, urgency := attempt.job, deferred
	if len(update.Events) > 0 {
		urgency, attempt.urgency = attempt.urgency, deferred
	}
	fragment := request.Fragment{
		Serial: attempt.serial, Attempt: attempt.number, TokenCount: int(update.TokenCount), Pinned: update.Pinned,
		Events: update.Events,
	}
	if phasetrace.IsEnabled && !attempt.hasOutput && onApplied == nil {
		phasetrace.Record(job.id, phasetrace.OutputReceived)
		onApplied = func() { phasetrace.Record(job.id, phasetrace.OutputCommitted) }
	}
	if records := attempt.stageParts(update, &fragment); records != nil {
		job.leader.proposer.addRecords(records, job.getReader(), urgent, onApplied)
	} else if onApplied == nil {
		var reader string
		if urgency == urgent { // Only then does the proposer use it, and loading it misses the cache.
			reader = job.getReader()
		}
		job.leader.proposer.addFragment(fragment, reader, urgency)
	} else {
		job.leader.proposer.addRecords(
			[]*request.Record{newOutputsRecord(fragment)},
			job.getReader(),
			urgent,
			onApplied,
		)
	}
	job.tokenCount.Add(int64(update.TokenCount))
	attempt.hasOutput = attempt.hasOutput || len(update.Events) > 0 && !attempt.isStaging
	attempt.growth.ByteCount.Add(int64(len(update.Events)))
	attempt.hasStarted = true
}

func (job *job) endAttempt(end *runner.End, hasOutput bool) {
	job.reportServerEvidence(end)
	if leader := job.leader; end.SupersedingTerm > leader.term {
		leader.service.options.Node.AdoptTerm(leader.shard, end.SupersedingTerm)
	}
	if end.History != nil {
		job.history = end.History
	}
	// After a continuation the usage describes the request, and not this attempt's input.
	if usage := end.Result.GetUsage(); usage != nil && job.machine.GetView().AttemptCount == 1 {
		if reservation := job.reservation.Load(); reservation != nil {
			cachedCount := gjson.GetBytes(usage.Details, "prompt_tokens_details.cached_tokens").Int()
			reservation.ReportCachedTokens(int(cachedCount), int(usage.PromptTokenCount))
		}
	}
	tokenCount := int(job.tokenCount.Load())
	job.withheldTokenCount.Store(0)
	job.tokenCount.Add(int64(end.FinalTokenCount))
	reservation := job.reservation.Load()
	job.step(lifecycle.AttemptEnded{
		End: end, TokenCount: tokenCount, HasOutput: hasOutput,
		IsServerSuspected: reservation != nil && reservation.IsServerSuspected(),
	})
}

// minAcknowledgedBytes is the output that a runner may as well keep, because an acknowledgement costs more.
const minAcknowledgedBytes = 4 << 10

// acknowledgeOutput lets the runner drop the output that has committed.
func (job *job) acknowledgeOutput() {
	attempt := job.attempt.Load()
	if attempt == nil || attempt.growth.ByteCount.Load() < attempt.acknowledgedOffset.Load()+minAcknowledgedBytes {
		return
	}
	if view, err := attempt.subscription.Read(); err == nil {
		attempt.acknowledgedOffset.Store(int64(view.CountReceivedBytes()))
		attempt.handle.Acknowledge(uint64(view.CountReceivedBytes()))
	}
}
