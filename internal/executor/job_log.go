package executor

import (
	"errors"
	"math"
	"time"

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

// storeRequest makes a new request durable on a majority, with its first attempt if server is set.
func (job *job) storeRequest(server string) {
	leader, submitted := job.leader, job.submission
	accept := &request.Accept{
		Id: submitted.accept.Id, Spec: job.spec, KeyDigest: submitted.accept.KeyDigest,
		KeyLookupIndex: submitted.accept.KeyLookupIndex, Server: server,
	}
	if job.submission, job.body = nil, job.spec.Body; server != "" {
		accept.Runner, accept.ContextLength = job.prepareRunner(server), job.findContextLength(server)
	}
	leader.service.workers.Go(func() {
		subscription, err := job.commitAcceptance(accept)
		switch {
		case err == nil:
			job.queue.run(func() { job.resume(subscription, newCommittedEvent) })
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

func (job *job) commitAcceptance(accept *request.Accept) (*store.Subscription, error) {
	leader := job.leader
	var proposalTime time.Time
	slotTimer := time.AfterFunc(maxUploadSlotTime, func() { job.post(lifecycle.UploadDelayed{}) })
	defer slotTimer.Stop()
	err := leader.service.options.Bodies.Commit(leader.ctx, accept.Spec, func(logged *request.Spec) error {
		if accept.Spec = logged; !slotTimer.Stop() {
			accept.Server, accept.Runner = "", nil
		}
		proposalTime = time.Now()
		return leader.commit(leader.ctx, &request.Record{Operation: &request.Record_Accept{Accept: accept}}, job.getReader())
	})
	if err == nil && accept.Server != "" {
		err = job.confirmLateCommit(proposalTime)
	}
	if err != nil {
		return nil, err
	}
	return job.subscribe(math.MaxInt64)
}

// prepareRunner lets the handshake with server overlap the commit of an attempt, and returns that record's runner.
func (job *job) prepareRunner(server string) *request.Runner {
	leader := job.leader
	if leader.service.options.Runners.Warm(job.spec.Model, server); runner.IsSidecar(server) {
		return nil
	}
	return &request.Runner{Replica: leader.service.name, Term: leader.term}
}

// contextLengthClusterVersion is the first cluster version in which every replica applies Start.ContextLength.
const contextLengthClusterVersion = 4

// findContextLength returns Start.ContextLength for an attempt on server.
func (job *job) findContextLength(server string) uint32 {
	if job.leader.service.GetClusterVersion() < contextLengthClusterVersion {
		return 0
	}
	return uint32(job.leader.session.CompareContext(job.spec.Model, server).Length)
}

func (job *job) commitStart(effect lifecycle.CommitStart) {
	effect.Start.Runner = job.prepareRunner(effect.Start.Server)
	effect.Start.ContextLength = job.findContextLength(effect.Start.Server)
	records, proposalTime := []*request.Record{{Operation: &request.Record_Start{Start: effect.Start}}}, time.Now()
	job.leader.proposer.addRecords(records, job.getReader(), urgency(effect.IsUrgent), func() {
		go func() {
			if job.confirmLateCommit(proposalTime) == nil {
				job.queue.run(func() { job.stepWithView(newCommittedEvent) })
			}
		}()
	})
}

func (job *job) commitFinish(effect lifecycle.CommitFinish) {
	options := &job.leader.service.options
	effect.Finish.ResultRetention = options.getResultRetention(job.spec).Microseconds()
	effect.Finish.KeyRetention = options.KeyRetention.Microseconds()
	job.commit(effect.IsUrgent, listFinalRecords(effect)...)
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
func (job *job) commit(isUrgent bool, records ...*request.Record) {
	job.leader.proposer.addRecords(records, job.getReader(), urgency(isUrgent), func() {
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
