// Package forwarding runs the calls of embedding and rerank pools on a shard's leader. Such a call takes a slot from a
// cell like any request, but stores nothing: a repetition gives the same result, so every failure is answered by one.
// See journal/forwarded-calls.md.
package forwarding

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"sync/atomic"
	"time"

	"lengthwise/internal/base/deferral"
	"lengthwise/internal/base/overload"
	"lengthwise/internal/base/timing"
	"lengthwise/internal/catalog"
	"lengthwise/internal/engine"
	"lengthwise/internal/openai"
	"lengthwise/internal/request"
	"lengthwise/internal/scheduling/cell"
	"lengthwise/internal/scheduling/cellservice"
	"lengthwise/internal/scheduling/scheduler"
)

const (
	// nameTimeout bounds the wait for the catalog to take a model name from a pool's first results.
	nameTimeout      = 5 * time.Second
	namePollInterval = 10 * time.Millisecond
)

// Call is one run of a request.ForwardedCall. All of its fields are required.
type Call struct {
	ID      request.ID
	Spec    *request.Spec
	Session *cellservice.Session
	Engine  *engine.Pool
	// MaxWait bounds each wait for a slot, and MaxAttemptCount the failed attempts.
	MaxWait         time.Duration
	MaxAttemptCount int
	// Memory is charged the result while it is read.
	Memory *overload.Reservation
	// GetCatalog returns the current entry of the call's pool, or nil.
	GetCatalog func() *catalog.Pool
	// ReportModel tells the catalog the name in the result of a server that lists none. It must not block.
	ReportModel func(serverURL, name string)
}

// claimant counts a result as one token, which is the cell's evidence that the server works.
type claimant struct{ tokenCount atomic.Int64 }

func (*claimant) OnGrant() {}

// Preempt and Evict leave the attempt running, because it is short beside a server's notice.
func (*claimant) Preempt() {}

func (*claimant) Evict() {}

func (claimant *claimant) GetTokenCount() int { return int(claimant.tokenCount.Load()) }

// Run returns the server's response or nil, and a summary with the call's result. Its error is a
// *request.RefusedError, or reports that ctx has ended.
func (call *Call) Run(ctx context.Context) (body []byte, summary *request.Summary, err error) {
	maxDuration := time.Duration(call.MaxAttemptCount) * (call.MaxWait + call.Engine.GetForwardingTimeout())
	deferral.Report(ctx, maxDuration)
	ctx, cancel := context.WithTimeout(ctx, maxDuration)
	defer cancel()
	spec, owner := call.Spec.WithBody(nil), &claimant{}
	spec.MaxWait = min(call.MaxWait.Microseconds(), cmp.Or(spec.MaxWait, call.MaxWait.Microseconds()))
	summary = &request.Summary{Id: call.ID[:], Spec: spec, AcceptTime: time.Now().UnixMicro()}
	reservation, err := call.Session.Reserve(ctx, cellservice.Job{ID: call.ID, Spec: spec, IsPinned: true}, owner)
	if err != nil {
		return nil, nil, err
	}
	end := cell.EndUnused
	defer func() { reservation.Release(end) }()
	for deadline := time.Now().Add(call.MaxWait); summary.Result == nil; {
		grant, err := waitForGrant(ctx, reservation, deadline)
		if err != nil {
			return nil, nil, err
		}
		summary.StartTime, summary.AttemptCount = cmp.Or(summary.StartTime, time.Now().UnixMicro()), summary.AttemptCount+1
		var outcome engine.Outcome
		body, outcome = call.runAttempt(ctx, reservation, grant, summary.AttemptCount)
		end = cell.ConvertStopReason(outcome.Reason)
		if outcome.IsMisconfigured { // Another server may accept the pool's key and path.
			end = cell.EndFailed
		}
		switch {
		case ctx.Err() != nil:
			return nil, nil, context.Cause(ctx)
		case errors.Is(outcome.Err, engine.ErrNoMemory):
			return nil, nil, &request.RefusedError{
				Cause: "live_memory_full", RetryAfter: time.Second, Reason: "its result would exceed limits.max_live_bytes",
			}
		case end == cell.EndFailed:
			deadline = time.Now().Add(call.MaxWait)
			if summary.FailureCount++; int(summary.FailureCount) >= call.MaxAttemptCount {
				summary.Result = cmp.Or(outcome.Result, newExhaustedResult(call.MaxAttemptCount, outcome.Err))
			}
		default:
			summary.Result = outcome.Result
		}
		if summary.Result == nil {
			reservation.EndAttempt(end)
			end = cell.EndUnused
		}
	}
	summary.Status, summary.FinishTime = request.Status_FAILED, time.Now().UnixMicro()
	if summary.Result.Failure == nil {
		summary.Status = request.Status_COMPLETED
		owner.tokenCount.Store(1)
	}
	return body, summary, nil
}

// newExhaustedResult quotes a server's last error, because some answer 500 to an invalid input.
func newExhaustedResult(attemptCount int, cause error) *request.Result {
	message := fmt.Sprintf("The request failed on the servers %d times.", attemptCount)
	if serverError, isAnswer := errors.AsType[*openai.Error](cause); isAnswer {
		message += fmt.Sprintf(" The last error was: %.500s", serverError.Message)
	}
	return &request.Result{Failure: &request.Failure{
		HttpStatus: http.StatusBadGateway, Type: openai.TypeServer, Code: "attempts_exhausted", Message: message,
	}}
}

func waitForGrant(
	ctx context.Context, reservation *cellservice.SlotReservation, deadline time.Time,
) (cellservice.Grant, error) {
	timer := time.NewTimer(time.Until(deadline))
	defer timer.Stop()
	select {
	case grant := <-reservation.Grants():
		if time.Now().Before(deadline) {
			return grant, nil
		}
	case <-timer.C:
	case <-ctx.Done():
		return cellservice.Grant{}, context.Cause(ctx)
	}
	refusal := scheduler.NewRefusal(scheduler.ReasonMaxWait, time.Second)
	return cellservice.Grant{}, &request.RefusedError{Cause: refusal.Cause, Reason: refusal.Reason, RetryAfter: refusal.RetryAfter}
}

// runAttempt gives up a server that its cell has found down, because one without power closes no connection.
func (call *Call) runAttempt(
	parent context.Context, reservation *cellservice.SlotReservation, grant cellservice.Grant, number uint32,
) ([]byte, engine.Outcome) {
	described := call.GetCatalog().FindProfile(grant.Profile)
	if described == nil {
		return nil, engine.Outcome{Reason: request.StopReason_SERVER_BUSY}
	}
	response, outcome := call.Engine.Forward(parent, engine.Attempt{
		ID: call.ID, Number: int(number), Server: grant.Server, Profile: described.Profile, Spec: call.Spec,
	}, call.Memory, reservation.IsServerSuspected)
	switch {
	case response == nil:
		return nil, outcome
	case !call.isExpectedModel(parent, grant.Server, described.Model, response.Model):
		return nil, engine.Outcome{Reason: request.StopReason_SERVER_BUSY}
	default:
		return response.Body, outcome
	}
}

// isExpectedModel identifies a server that lists no model by its result. Another model's vectors would look right.
func (call *Call) isExpectedModel(ctx context.Context, serverURL, describedName, name string) bool {
	if listed := call.GetCatalog().FindServer(serverURL); listed != nil && listed.Process.Identity.Model != "" {
		return true
	}
	getExpected := func() string {
		if pool := call.GetCatalog(); pool != nil {
			return cmp.Or(describedName, pool.ServedModel)
		}
		return describedName
	}
	if name == "" || name == call.Spec.Adapter || name == getExpected() { // An adapter has no base model's name.
		return true
	}
	call.ReportModel(serverURL, name)
	for deadline := time.Now().Add(nameTimeout); getExpected() == "" && time.Now().Before(deadline); {
		if !timing.Sleep(ctx, namePollInterval) {
			return false
		}
	}
	return name == getExpected()
}
