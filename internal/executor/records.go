package executor

import (
	"cmp"
	"time"

	"lengthwise/internal/base/timing"
	"lengthwise/internal/request"
	"lengthwise/internal/scheduling/cell"
)

// deferrableAge is the age at which a deferred commit adds at most 2% to a request's duration.
const deferrableAge = 3 * time.Second

func (job *job) commitStop(reason request.StopReason, isUnserved bool) error {
	if err := job.waitForAcceptance(); err != nil {
		return err
	}
	stop := &request.Stop{Serial: job.view.Serial, Attempt: job.view.AttemptCount, Reason: reason, Unserved: isUnserved}
	return job.commit(&request.Record{Operation: &request.Record_Stop{Stop: stop}}, job.selectUrgency(reason == request.StopReason_PREEMPTED))
}

// finish frees the slot and commits the terminal result.
func (job *job) finish(result *request.Result, end cell.AttemptEnd) error {
	if job.reservation != nil {
		job.reservation.Release(end)
	}
	if err := job.waitForAcceptance(); err != nil {
		return err
	}
	if result.Usage == nil {
		result = result.CloneVT() // A handover may be encoding it.
		result.Usage = &request.Usage{PromptTokenCount: cmp.Or(job.promptTokenCount, job.view.Spec.PromptTokenCount), CompletionTokenCount: uint32(job.GetTokenCount())}
	}
	options := &job.leader.service.options
	return job.commit(&request.Record{Operation: &request.Record_Finish{Finish: &request.Finish{
		Serial:          job.view.Serial,
		Attempt:         job.view.AttemptCount,
		Result:          result,
		ResultRetention: options.getResultRetention(job.view.Spec).Microseconds(),
		KeyRetention:    options.KeyRetention.Microseconds(),
	}}}, job.selectUrgency(result.Failure == nil), job.listFinalRecords()...)
}

// selectUrgency defers a routine record once the delay is a small part of the request's duration.
func (job *job) selectUrgency(isRoutine bool) urgency {
	if isRoutine && job.GetTokenCount() > 0 && job.leader.proposer.measureSince(job.view.AcceptClock) > deferrableAge {
		return deferred
	}
	return urgent
}

// commit proposes record and updates view once it is applied. An abort does not interrupt it.
func (job *job) commit(record *request.Record, urgency urgency, preceding ...*request.Record) error {
	if err := job.leader.waitFor(job.leader.ctx, job.leader.proposer.addRecord(record, job.reader, urgency, preceding...)); err != nil {
		return err
	}
	return job.refreshView()
}

func (job *job) refreshView() (err error) {
	if job.view, err = job.subscription.Read(); err == nil {
		job.attachBody()
	}
	return err
}

// subscribe keeps the request in memory on the leader. It repeats a failed disk read for operationTimeout.
func (job *job) subscribe() (err error) {
	for start := time.Now(); ; {
		job.subscription, err = job.leader.state.Subscribe(job.caller, job.id)
		if err == nil || time.Since(start) > operationTimeout || !timing.Sleep(job.leader.ctx, monitorInterval) {
			return err
		}
	}
}

func (job *job) unsubscribe() {
	if job.subscription != nil {
		job.subscription.Close()
	}
}
