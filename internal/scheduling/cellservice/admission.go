package cellservice

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"lengthwise/internal/base/deferral"
	"lengthwise/internal/openai"
	"lengthwise/internal/request"
	"lengthwise/internal/scheduling/cell"
	"lengthwise/internal/scheduling/fit"
	"lengthwise/internal/scheduling/scheduler"
)

// minAnswerTimeout is half of the wait that a short request may have while a replica fails.
const minAnswerTimeout = 50 * time.Millisecond

// maxDescriptionWait covers a slow health check and the probe that follows it, within the executor's timeout of a call.
const maxDescriptionWait = 3500 * time.Millisecond

// getAnswerTimeout returns the wait for a cell's answer before a reservation moves. Reserve doubles it with each move.
// Like TCP's first timeout it is three round trips, so that a slow network does not make every cell look late.
func (pool *sessionPool) getAnswerTimeout() time.Duration {
	return max(minAnswerTimeout, 3*pool.roundTrip)
}

// admission is the progress of a new reservation through the cells.
type admission struct {
	// answered wakes Reserve after a cell's decision, or a crash of its host.
	answered chan struct{}
	// needsSpareSlot is cell.Submit.NeedsSpareSlot for the current cell. offeredLinks lists the cells asked in that way.
	needsSpareSlot bool
	offeredLinks   []*cellLink
	// refusal is the last refusal, and refusingLinks lists the cells that refused.
	// refusalCount counts those with capacity.
	refusal       *request.RefusedError
	refusingLinks []*cellLink
	refusalCount  int
	// deferredSerial equals the reservation's serial if its cell has deferred the decision.
	deferredSerial uint64
	// isDeferred is set once any cell has. It needs no mutex.
	isDeferred atomic.Bool
	delay      time.Duration
}

func classifyClient(spec *request.Spec) scheduler.Client {
	switch {
	case spec.Background:
		return scheduler.ClientAwaitsID
	case openai.HasTrait(spec, openai.TraitUnstreamed):
		return scheduler.ClientAwaitsResult
	default:
		return scheduler.ClientAwaitsStream
	}
}

// Reserve asks the cells to admit job. The reservation usually holds its Grant already, so without a free slot
// Reserve waits, for Spec.MaxWait at most, and tells deferral.Report. The error is a
// *request.RefusedError, or wraps request.ErrUnavailable if no cell answers before ctx ends.
func (session *Session) Reserve(ctx context.Context, job Job, claimant Claimant) (*SlotReservation, error) {
	if err := session.waitForServer(ctx, job); err != nil {
		return nil, err
	}
	session.mutex.Lock()
	reservation := newReservation(session.ensurePool(job.Spec.Model), job, claimant, stateReserving)
	link := reservation.selectOffer()
	if link == nil {
		link = reservation.selectLink(fit.Fallback, nil)
	}
	if link != nil && reservation.startOnLease(link) {
		session.mutex.Unlock()
		return reservation, nil
	}
	if link == nil {
		link = reservation.findDestination()
	}
	reservation.moveTo(link)
	timeout := reservation.pool.getAnswerTimeout()
	session.mutex.Unlock()

	timer := time.NewTimer(timeout)
	defer timer.Stop()
	for ; ctx.Err() == nil && session.ctx.Err() == nil; timer.Reset(timeout) {
		select {
		case <-reservation.admission.answered:
		case <-timer.C:
		case <-ctx.Done():
			continue
		}
		if isAdmitted, refusal := reservation.advanceAdmission(&timeout); isAdmitted {
			return reservation, nil
		} else if refusal != nil {
			reservation.Release(cell.EndUnused)
			layout := session.service.getPools()[job.Spec.Model]
			if layout != nil && layout.pendingCount > 0 &&
				layout.profiles.CountUsableProfiles(&fit.Request{Spec: job.Spec}) == 0 {
				return session.Reserve(ctx, job, claimant) // The servers have been replaced meanwhile.
			}
			session.service.refusalCount.Add(1)
			return nil, refusal
		}
		if reservation.admission.isDeferred.Load() {
			deferral.Report(ctx, min(job.getMaxWait(), scheduler.MaxAcceptanceWait))
		}
	}
	reservation.Release(cell.EndUnused)
	return nil, fmt.Errorf("reserve a slot for %s: no cell of model %q answered: %w",
		job.ID, job.Spec.Model, request.ErrUnavailable)
}

// getMaxWait returns the bound of the wait for the job's admission.
func (job *Job) getMaxWait() time.Duration {
	return cmp.Or(time.Duration(job.Spec.MaxWait)*time.Microsecond, scheduler.DefaultMaxWait)
}

// GetAcceptanceDelay follows Reserve, and returns the time for which that waited for a slot.
func (reservation *SlotReservation) GetAcceptanceDelay() time.Duration {
	return reservation.admission.delay
}

// waitForServer refuses a job that no active server of the catalog may run. It waits briefly for those that are being
// described, as when all are replaced at once. Admitting the job on their credit could break max_wait.
func (session *Session) waitForServer(ctx context.Context, job Job) error {
	model, candidate := job.Spec.Model, fit.Request{Spec: job.Spec}
	var deadline <-chan time.Time
	for {
		layout := session.service.getPools()[model]
		switch choiceCount := int(job.Spec.ChoiceCount); {
		case layout == nil || layout.isRemoved:
			return fmt.Errorf("reserve a slot for %s: model %q has no pool: %w", job.ID, model, request.ErrUnavailable)
		case layout.maxSlotCount > 0 && choiceCount > layout.maxSlotCount:
			return &request.RefusedError{Cause: request.CauseChoiceCount, Reason: fmt.Sprintf(
				"the request has %d choices (n times the number of prompts), "+
					"and the largest server of model %q runs %d at once", choiceCount, model, layout.maxSlotCount)}
		case layout.profiles.CountUsableProfiles(&candidate) > 0:
			return nil
		case !layout.expectsServers():
			return session.refuseWithoutServer(layout)
		case deadline == nil:
			deadline = time.After(min(maxDescriptionWait, job.getMaxWait()/2))
		}
		select {
		case <-layout.replaced:
		case <-deadline:
			return session.refuseWithoutServer(layout)
		case <-ctx.Done():
			return session.refuseWithoutServer(layout)
		}
	}
}

func (session *Session) refuseWithoutServer(layout *poolLayout) *request.RefusedError {
	session.service.refusalCount.Add(1)
	reason := scheduler.ReasonNoCapacity
	if layout.hasActiveServer() {
		reason = scheduler.ReasonNoSuitableServer
	}
	refusal := scheduler.NewRefusal(reason, time.Second+rand.N(time.Second))
	return &request.RefusedError{Cause: refusal.Cause, Reason: refusal.Reason, RetryAfter: refusal.RetryAfter}
}

// buildProfileTest returns a function that reports whether a link has the profile of any of links.
func buildProfileTest(links []*cellLink) func(*cellLink) bool {
	return func(link *cellLink) bool {
		return slices.ContainsFunc(links, func(other *cellLink) bool { return other.key.profile == link.key.profile })
	}
}

// selectOffer returns the next cell that is asked only for a spare slot, or nil. A request that may use several
// profiles asks one cell of each in that way, best rank first, so that it does not queue beside another's free slot.
func (reservation *SlotReservation) selectOffer() (link *cellLink) {
	admission := &reservation.admission
	if len(admission.refusingLinks) == 0 &&
		reservation.pool.layout.profiles.CountUsableProfiles(&reservation.request) > 1 {
		wasOffered := buildProfileTest(admission.offeredLinks)
		link = reservation.selectBestLink(func(link *cellLink) bool { return link.load.JobsPerSlot >= 1 || wasOffered(link) })
	}
	if admission.needsSpareSlot = link != nil; link != nil {
		admission.offeredLinks = append(admission.offeredLinks, link)
	}
	return link
}

// advanceAdmission returns the final answer, or tries another cell after a refusal, a crash or a timeout.
func (reservation *SlotReservation) advanceAdmission(
	timeout *time.Duration,
) (isAdmitted bool, _ *request.RefusedError) {
	pool, admission := reservation.pool, &reservation.admission
	pool.session.mutex.Lock()
	defer pool.session.mutex.Unlock()
	switch link := reservation.link; {
	case reservation.state != stateReserving:
		return true, nil
	case link == nil:
		next := reservation.selectNextLink()
		if next == nil {
			return false, admission.refusal
		}
		reservation.moveTo(next)
	case admission.deferredSerial == reservation.serial && link.isUsable():
		// The cell has answered, and decides later.
	case time.Since(reservation.attachTime) >= *timeout, pool.session.service.isPeerDown(link.host.replica):
		if link.isResponsive {
			link.isResponsive, link.lateTime = false, time.Now()
		}
		if reservation.isWorthAwaiting(link) {
			break
		}
		if next := reservation.selectLink(fit.Fallback, nil); next != nil {
			*timeout *= 2
			admission.needsSpareSlot = false
			reservation.moveTo(next)
		}
	}
	return false, nil
}

// selectNextLink follows a cell's negative answer. It returns nil if the last refusal is final: a second cell has been
// asked or is not worth asking, and every profile has refused.
func (reservation *SlotReservation) selectNextLink() *cellLink {
	admission := &reservation.admission
	if offer := reservation.selectOffer(); offer != nil {
		return offer
	}
	next := reservation.selectLink(fit.Fallback, buildMembershipTest(admission.refusingLinks))
	if len(admission.refusingLinks) == 0 {
		return cmp.Or(next, reservation.findDestination())
	}
	promptTokenCount := int(reservation.request.Spec.PromptTokenCount)
	if next != nil &&
		(admission.refusalCount > 1 || !admission.refusingLinks[0].load.ShouldRetryIn(next.load, promptTokenCount)) {
		next = reservation.selectLink(fit.Fallback, buildProfileTest(admission.refusingLinks))
	}
	if next == nil && admission.refusalCount == 0 { // Only cells without servers have refused.
		next = reservation.findPendingLink()
	}
	return next
}

// findPendingLink returns an unasked cell with active servers whose first answer is not yet overdue, or nil.
func (reservation *SlotReservation) findPendingLink() *cellLink {
	links, _ := reservation.listCandidates(fit.Fallback)
	for _, link := range links {
		if link.layout.activeCount > 0 && link.lateness < silenceTimeout && !link.isSlow(time.Now()) &&
			link.pool.session.service.isPeerConnected(link.host.replica) &&
			!slices.Contains(reservation.admission.refusingLinks, link) {
			return link
		}
	}
	return nil
}

// applyAdmission takes a cell's decision on a new reservation.
func (reservation *SlotReservation) applyAdmission(decision *Decision, hasCapacity bool) {
	admission := &reservation.admission
	switch decision.Action {
	case Decision_DEFER:
		admission.deferredSerial = reservation.serial
		admission.isDeferred.Store(true)
	case Decision_ADMIT:
		// The request is accepted only now, so time spent in Reserve does not count toward max_wait.
		now := time.Now()
		if !admission.isDeferred.Load() {
			reservation.pool.recordRoundTrip(now.Sub(reservation.acceptTime))
		} else {
			admission.delay = now.Sub(reservation.acceptTime)
		}
		reservation.state, reservation.acceptTime, reservation.waitStartTime = stateWaiting, now, now
		reservation.maxWait = cmp.Or(time.Duration(decision.MaxWaitNanoseconds), reservation.maxWait)
		reservation.request.IsAccepted = true
	case Decision_REFUSE:
		admission.refusal = &request.RefusedError{
			Cause: decision.RefusalCause, Reason: decision.RefusalReason,
			RetryAfter: time.Duration(decision.RetryAfterNanoseconds),
		}
		if admission.refusingLinks = append(admission.refusingLinks, reservation.link); hasCapacity {
			admission.refusalCount++
		}
		reservation.detach()
	default:
		reservation.detach()
	}
	reservation.wakeReserve()
}
