package cellservice

import (
	"cmp"
	"sync/atomic"
	"time"

	"lengthwise/internal/base/wakeup"
	"lengthwise/internal/request"
	"lengthwise/internal/scheduling/cell"
)

// Job describes a request to the cells.
type Job struct {
	ID   request.ID
	Spec *request.Spec
	// Continuable is false if the request or its pool's engine rules out a continuation.
	Continuable bool
	// LowPriority makes the request yield to all others.
	LowPriority bool
	TokenCount  int
	Started     bool
	// Age is the time since acceptance, and Waited the duration of the current wait or pause.
	Age, Waited time.Duration
	// PreviousServer ran the last attempt.
	PreviousServer string
	// LostAttempt is that attempt if an earlier leader left it open and this one cannot follow it.
	LostAttempt *request.Attempt
	// PreviousStopReason ended that attempt, if it is closed.
	PreviousStopReason request.StopReason
	// IsRunning is set if the last attempt goes on in this session, and so keeps its slot of PreviousServer.
	IsRunning bool
	// NeedsLongestContext is set if an attempt has exceeded the context of its server.
	NeedsLongestContext bool
}

// Claimant is the request behind a reservation. Its methods are called under the session's
// mutex, so they must neither block nor call the session or its reservations.
type Claimant interface {
	// OnGrant reports that Grants has a value.
	OnGrant()
	// Preempt requests the end of the attempt. The answer is EndAttempt or Pin.
	Preempt()
	// GetTokenCount returns the number of tokens of all attempts. It may fall just before EndAttempt.
	GetTokenCount() int
}

// withholdingClaimant is a Claimant that would discard a part of its tokens if it were preempted now.
type withholdingClaimant interface{ GetWithheldTokenCount() int }

// Grant is the right to use one slot of Server until EndAttempt or Release.
type Grant struct {
	Server string
	// These are the fields of cell.Decision.
	MayHaveShortContext, IsOnlyServer bool
	// HasShortContext is set if another server is known to have a longer context.
	HasShortContext bool
	// IsUnlisted is set if this replica's topology, unlike that of the cell's host, lacks Server.
	IsUnlisted bool
}

type reservationState uint8

const (
	stateReserving reservationState = iota
	stateWaiting
	stateRunning
	stateReleased
)

// SlotReservation is an admitted request's claim on a slot. No method blocks.
type SlotReservation struct {
	pool     *sessionPool
	claimant Claimant
	grants   chan Grant
	// answered wakes Reserve after an admission, a refusal or a crash of the cell's host.
	answered            chan struct{}
	serverProgressCount atomic.Uint64
	isServerSuspected   atomic.Bool
	// freeSlotTime is the time of the attempt's last cell.ActionServerHasFreeSlot, or nil.
	freeSlotTime atomic.Pointer[time.Time]
	// longPrefillTime is the same for cell.ActionServerPrefills.
	longPrefillTime atomic.Pointer[time.Time]

	// The session's mutex guards the remaining fields.
	spec  *request.Spec
	state reservationState
	link  *cellLink
	// refusal is the last refusal, and refusingLinks lists the cells that refused. refusalCount counts those with capacity.
	refusal       *request.RefusedError
	refusingLinks []*cellLink
	refusalCount  int
	// unsuitableLinks lists the cells that the reservation has left for lack of a suitable server.
	unsuitableLinks []*cellLink
	// deferredSerial equals serial if the reservation's cell has deferred its admission.
	deferredSerial uint64
	// serial changes with the link, so that a decision made before a move matches no reservation.
	serial                                uint64
	server, previousServer                string
	acceptTime, waitStartTime, attachTime time.Time
	// cachedFraction is the result of ReportCachedTokens for the current attempt, or nil.
	cachedFraction *float32
	// grantTokenCount is the token count at the start of the attempt, or 0 if another session started it.
	grantTokenCount                          int
	reportedTokenCount                       int
	isContinuable, isLowPriority, hasStarted bool
	// isInterrupted is set if a failure, not a preemption, ended the last attempt.
	isInterrupted bool
	// failedServer ran the last attempt if that ended with cell.EndFailed.
	failedServer string
	// needsLongestContext is set once an attempt has ended with cell.EndContextExceeded.
	needsLongestContext bool
	// acceptsShortContext is set once the cells with the longest context have refused the request.
	acceptsShortContext bool
	maxWait             time.Duration
}

func newReservation(pool *sessionPool, job Job, claimant Claimant, state reservationState) *SlotReservation {
	now, stopReason := time.Now(), job.PreviousStopReason
	// A request that lost its slot to a fault precedes the paused ones, however often its leader changes before it gets another.
	isInterrupted := job.LostAttempt != nil || stopReason != request.StopReason_NOT_STOPPED && stopReason != request.StopReason_PREEMPTED
	var failedServer string
	if stopReason == request.StopReason_SERVER_FAILED {
		failedServer = job.PreviousServer
	}
	if stopReason == request.StopReason_SERVER_FAILED || stopReason == request.StopReason_SERVER_BUSY {
		job.PreviousServer = "" // The cell would prefer that server.
	}
	if !job.Started { // An inherited attempt may end without a token, and max_wait then still applies.
		job.Waited = max(job.Waited, job.Age)
	}
	pool.liveKeys.Add(getAffinityKeys(job.Spec))
	return &SlotReservation{
		pool: pool, claimant: claimant, grants: make(chan Grant, 1), answered: make(chan struct{}, 1),
		spec: job.Spec, state: state, previousServer: job.PreviousServer, failedServer: failedServer,
		needsLongestContext: job.NeedsLongestContext,
		maxWait:             time.Duration(job.Spec.MaxWait) * time.Microsecond,
		acceptTime:          now.Add(-job.Age), waitStartTime: now.Add(-job.Waited),
		isContinuable: job.Continuable, isLowPriority: job.LowPriority, hasStarted: job.Started, isInterrupted: isInterrupted,
	}
}

// Grants delivers one Grant after admission and one after each EndAttempt.
func (reservation *SlotReservation) Grants() <-chan Grant { return reservation.grants }

// GetMaxWait returns the bound by which a cell admitted the request, or that of its spec if the cell reported none.
func (reservation *SlotReservation) GetMaxWait() time.Duration {
	reservation.pool.session.mutex.Lock()
	defer reservation.pool.session.mutex.Unlock()
	return reservation.maxWait
}

// GetServerProgressCount returns a number that changes, about twice a second, while the attempt
// is silent and others on its server produce tokens.
func (reservation *SlotReservation) GetServerProgressCount() uint64 {
	return reservation.serverProgressCount.Load()
}

// IsServerSuspected reports whether the cell last found the attempt's server out of service and without any progress.
func (reservation *SlotReservation) IsServerSuspected() bool {
	return reservation.isServerSuspected.Load()
}

// HasFreeSlot reports whether the cell has found a free slot on the silent attempt's server in one of its last two notices.
func (reservation *SlotReservation) HasFreeSlot() bool {
	return isNoticeCurrent(reservation.freeSlotTime.Load())
}

// HasLongPrefill reports whether the cell has just found that a prefill explains the silence of the attempt's server.
func (reservation *SlotReservation) HasLongPrefill() bool {
	return isNoticeCurrent(reservation.longPrefillTime.Load())
}

func isNoticeCurrent(noticeTime *time.Time) bool {
	return noticeTime != nil && time.Since(*noticeTime) <= 4*cell.TickInterval
}

// ReportProgress reports the token count before the next heartbeat. Call it after an attempt's first token.
func (reservation *SlotReservation) ReportProgress() {
	reservation.pool.session.mutex.Lock()
	defer reservation.pool.session.mutex.Unlock()
	if reservation.state == stateRunning {
		update := &ReservationUpdate{Operation: ReservationUpdate_REPORT}
		// After a failure, this token lets the cell eject the failed server.
		reservation.sendUpdate(update, urgency(reservation.isInterrupted))
	}
}

// ReportCachedTokens records how many of the attempt's inputTokenCount tokens its engine found in the prefix cache.
// Call it before EndAttempt or Release if the engine sent its usage, with 0 if that has no count of cached tokens.
func (reservation *SlotReservation) ReportCachedTokens(cachedTokenCount, inputTokenCount int) {
	reservation.pool.session.mutex.Lock()
	defer reservation.pool.session.mutex.Unlock()
	if reservation.state == stateRunning && inputTokenCount > 0 {
		reservation.cachedFraction = new(float32(cachedTokenCount) / float32(inputTokenCount))
	}
}

// SetLowPriority makes the request yield to all others, or ends that.
func (reservation *SlotReservation) SetLowPriority(isLowPriority bool) {
	reservation.pool.session.mutex.Lock()
	defer reservation.pool.session.mutex.Unlock()
	if reservation.link != nil && reservation.isLowPriority != isLowPriority {
		reservation.isLowPriority = isLowPriority
		reservation.sendUpdate(&ReservationUpdate{Operation: ReservationUpdate_REPORT}, deferred)
	}
}

// Pin reports that the request can no longer be continued, so it must not be preempted.
func (reservation *SlotReservation) Pin() {
	reservation.pool.session.mutex.Lock()
	defer reservation.pool.session.mutex.Unlock()
	if reservation.link != nil {
		reservation.isContinuable = false
		reservation.sendUpdate(&ReservationUpdate{Operation: ReservationUpdate_PIN}, urgent)
	}
}

// EndAttempt frees the granted slot and waits for another.
func (reservation *SlotReservation) EndAttempt(end cell.AttemptEnd) { reservation.requeue(end, nil) }

// AbandonAttempt ends an attempt whose runner has stopped answering. The cell withholds its slot until that answers.
func (reservation *SlotReservation) AbandonAttempt(attempt *request.Attempt) {
	reservation.requeue(cell.EndUnused, attempt)
}

func (reservation *SlotReservation) requeue(end cell.AttemptEnd, abandoned *request.Attempt) {
	reservation.pool.session.mutex.Lock()
	defer reservation.pool.session.mutex.Unlock()
	if reservation.state != stateRunning {
		return
	}
	select {
	case <-reservation.grants:
	default:
	}
	if reservation.failedServer = ""; end == cell.EndFailed {
		reservation.failedServer = reservation.server
	}
	reservation.state, reservation.previousServer, reservation.server = stateWaiting, reservation.server, ""
	reservation.isServerSuspected.Store(false)
	reservation.freeSlotTime.Store(nil)
	reservation.longPrefillTime.Store(nil)
	reservation.needsLongestContext = reservation.needsLongestContext || end == cell.EndContextExceeded
	if reservation.isInterrupted = end != cell.EndDisconnected; reservation.isInterrupted {
		reservation.previousServer = "" // A cell that adopts the reservation would prefer that server.
	}
	// An attempt that added no token ended no wait or pause, so the previous deadline still applies.
	if reservation.claimant.GetTokenCount() > reservation.grantTokenCount {
		reservation.hasStarted, reservation.waitStartTime = true, time.Now()
	}
	update := reservation.newEndUpdate(ReservationUpdate_REQUEUE, end)
	if abandoned != nil {
		update.Orphan = reservation.pool.recordOrphan(abandoned, reservation.spec)
	}
	reservation.sendUpdate(update, urgent)
	if reservation.link.isContextTooShort(reservation) {
		pool := reservation.pool
		reservation.moveTo(cmp.Or(pool.selectLink(reservation, nil), pool.findLongestContextLink()))
	} else if end == cell.EndCannotContinue { // A cell without a continuing server would grant the same slot again.
		reservation.leaveUnsuitableCell()
	}
}

// Release ends the reservation in any state. end applies if it holds a slot.
func (reservation *SlotReservation) Release(end cell.AttemptEnd) {
	reservation.pool.session.mutex.Lock()
	defer reservation.pool.session.mutex.Unlock()
	if reservation.state == stateReleased {
		return
	}
	if reservation.state != stateRunning {
		end = cell.EndUnused // A grant in flight was never used.
	}
	if end == cell.EndCompleted {
		reservation.link.recordPrompt(reservation.server, reservation.spec.PrefixHashes)
	}
	reservation.pool.liveKeys.Remove(getAffinityKeys(reservation.spec))
	reservation.withdraw(end)
	reservation.state = stateReleased
}

func (reservation *SlotReservation) newEndUpdate(
	operation ReservationUpdate_Operation, end cell.AttemptEnd,
) *ReservationUpdate {
	update := &ReservationUpdate{Operation: operation, AttemptEnd: uint32(end), StopReason: int32(end.GetStopReason())}
	update.CachedFraction, reservation.cachedFraction = reservation.cachedFraction, nil
	return update
}

// sendUpdate adds the reservation's state to update. It defers none while a job may wait for a slot of the cell.
func (reservation *SlotReservation) sendUpdate(update *ReservationUpdate, minUrgency urgency) {
	update.Serial, update.LowPriority = reservation.serial, reservation.isLowPriority
	update.TokenCount = uint32(reservation.claimant.GetTokenCount())
	reservation.link.send(&SessionMessage{Update: update}, minUrgency || urgency(!reservation.link.hasSpareSlots))
}

func (reservation *SlotReservation) getWithheldTokenCount() int {
	if claimant, withholds := reservation.claimant.(withholdingClaimant); withholds {
		return claimant.GetWithheldTokenCount()
	}
	return 0
}

// withdraw removes the reservation from its cell, if it has one.
func (reservation *SlotReservation) withdraw(end cell.AttemptEnd) {
	if reservation.link != nil {
		reservation.sendUpdate(reservation.newEndUpdate(ReservationUpdate_RELEASE, end), deferred)
		reservation.detach()
	}
}

// moveTo transfers a reservation that holds no slot to the cell of link.
func (reservation *SlotReservation) moveTo(link *cellLink) {
	if reservation.link != nil {
		reservation.pool.session.service.moveCount.Add(1)
	}
	reservation.withdraw(cell.EndUnused)
	reservation.attachTo(link)
	states := []*ReservationState{reservation.encodeState()}
	link.send(&SessionMessage{Reservations: states, RequestsLease: reservation.prefersLease(link)}, urgent)
}

func (reservation *SlotReservation) attachTo(link *cellLink) {
	reservation.detach()
	reservation.pool.session.lastSerial++
	reservation.link, reservation.serial, reservation.attachTime = link, reservation.pool.session.lastSerial, time.Now()
	link.reservations[reservation.serial] = reservation
}

func (reservation *SlotReservation) detach() {
	if reservation.link != nil {
		delete(reservation.link.reservations, reservation.serial)
		reservation.link = nil
	}
}

func (reservation *SlotReservation) encodeState() *ReservationState {
	now := time.Now()
	return &ReservationState{
		Serial:            reservation.serial,
		NeedsAdmission:    reservation.state == stateReserving,
		Survival:          reservation.spec.Survival,
		PromptTokenCount:  reservation.spec.PromptTokenCount,
		MaxTokenCount:     reservation.spec.MaxTokenCount,
		AffinityKey:       reservation.spec.AffinityKey,
		PrefixHashes:      reservation.spec.PrefixHashes,
		ChoiceCount:       reservation.spec.ChoiceCount,
		OffersTools:       reservation.spec.OffersTools,
		Continuable:       reservation.isContinuable,
		LowPriority:       reservation.isLowPriority,
		AgeNanoseconds:    int64(now.Sub(reservation.acceptTime)),
		WaitedNanoseconds: int64(now.Sub(reservation.waitStartTime)),
		TokenCount:        uint32(reservation.claimant.GetTokenCount()),
		Started:           reservation.hasStarted,
		Interrupted:       reservation.isInterrupted,
		Server:            reservation.server,
		PreviousServer:    reservation.previousServer,
		FailedServer:      reservation.failedServer,

		NeedsLongestContext: reservation.needsLongestContext,
		SurvivesOverflow:    reservation.survivesOverflow(),
		MaxWaitNanoseconds:  int64(reservation.maxWait),
	}
}

func (reservation *SlotReservation) applyDecision(decision *Decision, hasCapacity bool) {
	switch action, state := decision.Action, reservation.state; {
	case action == Decision_DEFER:
		reservation.deferredSerial = reservation.serial
	case state == stateReserving && action == Decision_ADMIT:
		// The request is accepted only now, so time spent in Reserve does not count toward max_wait.
		now := time.Now()
		if reservation.deferredSerial != reservation.serial {
			reservation.pool.recordRoundTrip(now.Sub(reservation.acceptTime))
		}
		reservation.state, reservation.acceptTime, reservation.waitStartTime = stateWaiting, now, now
		reservation.maxWait = cmp.Or(time.Duration(decision.MaxWaitNanoseconds), reservation.maxWait)
		reservation.wakeReserve()
	case state == stateReserving && action == Decision_REFUSE:
		reservation.refusal = &request.RefusedError{
			Cause: decision.RefusalCause, Reason: decision.RefusalReason,
			RetryAfter: time.Duration(decision.RetryAfterNanoseconds),
		}
		reservation.refusingLinks = append(reservation.refusingLinks, reservation.link)
		if hasCapacity {
			reservation.refusalCount++
		}
		reservation.detach()
		reservation.wakeReserve()
	case action == Decision_REFUSE && decision.RefusalCause == request.CausePanic:
		reservation.abortAfterPanic()
	case state == stateWaiting && action == Decision_GRANT:
		reservation.grantSlot(Grant{
			Server: decision.Server, IsOnlyServer: decision.IsOnlyServer,
			MayHaveShortContext: decision.MayHaveShortContext || reservation.link.hasShortContext(),
			HasShortContext:     reservation.link.hasShortContext() || reservation.link.hasLongerContextThan(decision.Server),
		})
	case state == stateRunning && action == Decision_PREEMPT && reservation.isContinuable:
		reservation.claimant.Preempt()
	}
}

func (reservation *SlotReservation) grantSlot(grant Grant) {
	grant.IsUnlisted = reservation.link.recordServerIfUnlisted(grant.Server)
	reservation.state, reservation.server = stateRunning, grant.Server
	reservation.grantTokenCount = reservation.claimant.GetTokenCount()
	reservation.grants <- grant
	reservation.claimant.OnGrant()
}

func (reservation *SlotReservation) wakeReserve() {
	wakeup.Send(reservation.answered)
}
