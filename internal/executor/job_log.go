package executor

import (
	"errors"
	"math"
	"time"

	"lengthwise/internal/base/phasetrace"
	"lengthwise/internal/base/stack"
	"lengthwise/internal/cluster/bodystore"
	"lengthwise/internal/cluster/store"
	"lengthwise/internal/executor/lifecycle"
	"lengthwise/internal/request"
	"lengthwise/internal/runner"
)

// submission is a new request, and the call that waits for its acceptance.
type submission struct {
	accept *request.Accept
	// onStored is called once, when the request is stored or this leader has given up.
	onStored func(error)
}

// storeRequest makes a new request durable on a majority, with its first attempt if effect has a server.
func (job *job) storeRequest(effect lifecycle.StoreRequest) {
	phasetrace.Record(job.id, phasetrace.Admitted)
	leader, submitted := job.leader, job.submission
	accept := &request.Accept{
		Id: submitted.accept.Id, Spec: job.spec, KeyDigest: submitted.accept.KeyDigest, Route: submitted.accept.Route,
		KeyLookupIndex: submitted.accept.KeyLookupIndex, Server: effect.Server, ProfileId: uint64(effect.Profile),
	}
	if job.submission, job.body = nil, job.spec.Body; effect.Server != "" {
		accept.Runner = job.prepareRunner(effect.Server)
	}
	leader.service.workers.Go(func() {
		stack.Grow()
		err := job.commitAcceptance(accept)
		switch _, isOutdated := errors.AsType[*request.OutdatedRouteError](err); {
		case err == nil:
		case isOutdated:
			job.post(lifecycle.NotStored{})
		case errors.Is(err, bodystore.ErrNotStored):
			leader.service.options.Logger.Warn("request was not accepted", "id", job.id, "error", err)
			job.post(lifecycle.NotStored{})
		default:
			job.reportError(err)
		}
		submitted.onStored(err)
	})
}

// maxUploadSlotTime bounds how long a request keeps its slot while its body is stored. The cell cannot preempt
// that slot, and counts on it for the requests that it has admitted since.
const maxUploadSlotTime = 2 * time.Second

// commitAcceptance lets the job go on once the log has its record. The last confirmation of a large body delays only
// the ID, and overlaps the server's prefill.
func (job *job) commitAcceptance(accept *request.Accept) error {
	leader := job.leader
	slotTimer := time.AfterFunc(maxUploadSlotTime, func() { job.post(lifecycle.UploadDelayed{}) })
	defer slotTimer.Stop()
	waitForClaim := leader.startClaim(accept)
	return leader.service.options.Bodies.Commit(leader.ctx, accept.Spec, func(logged *request.Spec) error {
		if err := waitForClaim(); err != nil {
			return err
		}
		if accept.Spec = logged; !slotTimer.Stop() {
			accept.Server, accept.Runner = "", nil
		}
		proposalTime := time.Now()
		record := &request.Record{Operation: &request.Record_Accept{Accept: accept}}
		if err := leader.commit(leader.ctx, record, job.getReader()); err != nil {
			return err
		}
		return job.resumeAfterAcceptance(accept, proposalTime)
	})
}

func (job *job) resumeAfterAcceptance(accept *request.Accept, proposalTime time.Time) error {
	err := job.leader.checkAccepted(accept)
	if err == nil && accept.Server != "" {
		err = job.confirmLateCommit(proposalTime)
	}
	if err != nil {
		return err
	}
	phasetrace.Record(job.id, phasetrace.Stored)
	subscription, err := job.subscribe(math.MaxInt64)
	if err == nil {
		job.queue.run(func() { job.resume(subscription, newCommittedEvent) })
	}
	return err
}

// prepareRunner lets the handshake with server overlap the commit of an attempt, and returns that record's runner.
func (job *job) prepareRunner(server string) *request.Runner {
	leader := job.leader
	if leader.service.options.Runners.Warm(job.spec.Model, server); runner.IsSidecar(server) {
		return nil
	}
	return &request.Runner{Replica: leader.service.name, Term: leader.term}
}

func (job *job) commitStart(effect lifecycle.CommitStart) {
	effect.Start.Runner = job.prepareRunner(effect.Start.Server)
	records, proposalTime := []*request.Record{{Operation: &request.Record_Start{Start: effect.Start}}}, time.Now()
	job.leader.proposer.addRecords(records, job.getReader(), selectUrgency(effect.IsUrgent), func() {
		go func() {
			if job.confirmLateCommit(proposalTime) == nil {
				job.queue.run(func() { job.stepWithView(newCommittedEvent) })
			}
		}()
	})
}

func (job *job) commitFinish(effect lifecycle.CommitFinish) {
	options := &job.leader.service.options
	effect.Finish.ResultRetention = job.leader.service.getResultRetention(job.spec).Microseconds()
	effect.Finish.KeyRetention = options.KeyRetention.Microseconds()
	resultUrgency := selectUrgency(effect.IsUrgent)
	if effect.IsUrgent && effect.Finish.Result.Failure == nil {
		resultUrgency = computeResultUrgency(job.leader.proposer.measureSince(job.machine.GetView().AcceptClock))
	}
	job.commit(resultUrgency, listFinalRecords(effect)...)
}

// computeResultUrgency lets the result of a reply of the given age share a round, for 0.4% of that age.
func computeResultUrgency(age time.Duration) urgency {
	const agePerDelay = 256
	return urgency((max(age, 0) / agePerDelay).Truncate(time.Millisecond)) // A timer has no finer resolution.
}

func listFinalRecords(effect lifecycle.CommitFinish) (records []*request.Record) {
	if effect.FinalFragment != nil {
		records = append(records, newOutputsRecord(*effect.FinalFragment))
	}
	return append(records, &request.Record{Operation: &request.Record_Finish{Finish: effect.Finish}})
}

func newOutputsRecord(fragment request.Fragment) *request.Record {
	outputs := &request.Outputs{}
	outputs.Append(fragment)
	return &request.Record{Operation: &request.Record_Outputs{Outputs: outputs}}
}

// commit proposes records in one entry. The machine gets Committed once that is applied.
func (job *job) commit(urgency urgency, records ...*request.Record) {
	job.leader.proposer.addRecords(records, job.getReader(), urgency, func() {
		job.queue.post(func() { job.stepWithView(newCommittedEvent) })
	})
}

func newCommittedEvent(view request.View) lifecycle.Event { return lifecycle.Committed{View: view} }

// stepWithView passes the machine an event with the committed state.
func (job *job) stepWithView(newEvent func(request.View) lifecycle.Event) {
	if view, err := job.subscription.Read(); err != nil {
		job.reportError(err)
	} else {
		job.step(newEvent(view))
	}
}

// resume continues the job on its queue after another goroutine has opened its subscription.
func (job *job) resume(subscription *store.Subscription, newEvent func(request.View) lifecycle.Event) {
	if job.ctx.Err() != nil {
		subscription.Close()
		return
	}
	job.subscription = subscription
	job.stepWithView(newEvent)
}
