package cellservice

import (
	"sync/atomic"
	"time"

	"lengthwise/internal/base/wakeup"
	"lengthwise/internal/catalog/profile"
	"lengthwise/internal/request"
	"lengthwise/internal/scheduling/cell"
	"lengthwise/internal/scheduling/fit"
)

// Job describes a request to the cells.
type Job struct {
	ID   request.ID
	Spec *request.Spec
	fit.Binding
	// IsPinned rules out a preemption, whatever the profile allows.
	IsPinned bool
	// LowPriority makes the request yield to all others.
	LowPriority bool
	TokenCount  int
	Started     bool
	// Age is the time since acceptance, and Waited the duration of the current wait or pause.
	Age, Waited time.Duration
	// PreviousServer ran the last attempt, and had PreviousProfile then.
	PreviousServer  string
	PreviousProfile profile.ID
	// LostAttempt is that attempt if an earlier leader left it open and this one cannot follow it.
	LostAttempt *request.Attempt
	// PreviousStopReason ended that attempt, if it is closed.
	PreviousStopReason request.StopReason
	// IsRunning is set if the last attempt goes on in this session, and so keeps its slot of PreviousServer.
	IsRunning bool
	// GrantTokenCount is the token count at which that attempt began.
	GrantTokenCount int
	// MinContextLength is that of fit.Request.
	MinContextLength int
}

// Claimant is the request behind a reservation. Its methods are called under the session's
// mutex, so they must neither block nor call the session or its reservations.
type Claimant interface {
	// OnGrant reports that Grants has a value.
	OnGrant()
	// Preempt requests the end of the attempt. The answer is EndAttempt or Pin.
	Preempt()
	// Evict reports that the server of the attempt is about to stop. It needs no answer.
	Evict()
	// GetTokenCount returns the number of tokens of all attempts. It may fall just before EndAttempt.
	GetTokenCount() int
}

// withholdingClaimant is a Claimant that would discard a part of its tokens if it were preempted now.
type withholdingClaimant interface{ GetWithheldTokenCount() int }

// Grant is the right to use one slot of Server until EndAttempt or Release.
type Grant struct {
	Server  string
	Profile profile.ID
	// IsOnlyServer is that of cell.Decision.
	IsOnlyServer bool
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
	pool                *sessionPool
	claimant            Claimant
	grants              chan Grant
	serverProgressCount atomic.Uint64
	isServerSuspected   atomic.Bool
	// freeSlotTime is the time of the attempt's last cell.ActionServerHasFreeSlot, or nil.
	freeSlotTime atomic.Pointer[time.Time]
	// longPrefillTime is the same for cell.ActionServerPrefills.
	longPrefillTime atomic.Pointer[time.Time]

	// The session's mutex guards the remaining fields.
	request   fit.Request
	state     reservationState
	link      *cellLink
	admission admission
	// unsuitableLinks lists the cells that the reservation has left for lack of a suitable server, and failedLinks
	// those in which it had no other server than one that failed it.
	unsuitableLinks, failedLinks []*cellLink
	// profile is that of the last attempt.
	profile profile.ID
	// serial changes with the link, so that a decision made before a move matches no reservation.
	serial                                uint64
	server, previousServer                string
	acceptTime, waitStartTime, attachTime time.Time
	// cachedFraction is the result of ReportCachedTokens for the current attempt, or nil.
	cachedFraction *float32
	// grantTokenCount is the token count at the start of the attempt.
	grantTokenCount                     int
	isPinned, isLowPriority, hasStarted bool
	// isInterrupted is set if a failure, not a preemption, ended the last attempt.
	isInterrupted bool
	// failedServer ran the last attempt if that ended with cell.EndFailed.
	failedServer string
	maxWait      time.Duration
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
		pool: pool, claimant: claimant, grants: make(chan Grant, 1), admission: admission{answered: make(chan struct{}, 1)},
		request: fit.Request{
			Spec: job.Spec, Binding: job.Binding, IsAccepted: state != stateReserving, MinContextLength: job.MinContextLength,
		},
		state: state, previousServer: job.PreviousServer, profile: job.PreviousProfile, failedServer: failedServer,
		maxWait:    time.Duration(job.Spec.MaxWait) * time.Microsecond,
		acceptTime: now.Add(-job.Age), waitStartTime: now.Add(-job.Waited),
		grantTokenCount: job.GrantTokenCount, isPinned: job.IsPinned, isLowPriority: job.LowPriority, hasStarted: job.Started, isInterrupted: isInterrupted,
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
		reservation.isPinned = true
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
	reservation.recordClosedSlots(end)
	server, hasFailedTwice := reservation.server, reservation.failedServer == reservation.server
	if reservation.failedServer = ""; end == cell.EndFailed {
		reservation.failedServer = reservation.server
	}
	reservation.state, reservation.previousServer, reservation.server = stateWaiting, reservation.server, ""
	reservation.isServerSuspected.Store(false)
	reservation.freeSlotTime.Store(nil)
	reservation.longPrefillTime.Store(nil)
	if reservation.isInterrupted = end != cell.EndDisconnected; reservation.isInterrupted {
		reservation.previousServer = "" // A cell that adopts the reservation would prefer that server.
	}
	// An attempt that added no token ended no wait or pause, so the previous deadline still applies.
	if reservation.claimant.GetTokenCount() > reservation.grantTokenCount {
		reservation.hasStarted, reservation.waitStartTime = true, time.Now()
	}
	update := reservation.newEndUpdate(ReservationUpdate_REQUEUE, end)
	if abandoned != nil {
		update.Orphan = reservation.pool.recordOrphan(abandoned, reservation.request.Spec)
	}
	reservation.sendUpdate(update, urgent)
	if end == cell.EndCannotContinue {
		reservation.pool.session.service.options.ReportMismatch(reservation.request.Spec.Model, server)
	}
	switch link := reservation.link; {
	case reservation.rankLink(link) == fit.Unusable:
		reservation.moveUnlessThere(reservation.findDestination())
	case end == cell.EndEvicted && link.layout.activeCount == 0:
		reservation.avoidLastResort()
	case end == cell.EndCannotContinue, end == cell.EndFailed && (hasFailedTwice || !link.hasServerBesides(server)):
		reservation.leaveCell(&reservation.failedLinks) // It never returns, because a move ends the job's backoff.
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
	if reservation.recordClosedSlots(end); end == cell.EndCompleted {
		reservation.link.recordPrompt(reservation.server, reservation.request.Spec.PrefixHashes)
	}
	reservation.pool.liveKeys.Remove(getAffinityKeys(reservation.request.Spec))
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

// moveTo transfers a reservation to the cell of link, which must own the server of its slot if it holds one.
func (reservation *SlotReservation) moveTo(link *cellLink) {
	if reservation.link != nil {
		reservation.pool.session.service.moveCount.Add(1)
	}
	reservation.withdraw(cell.EndUnused)
	reservation.attachTo(link)
	if link.host.replica == "" && link.layout == nil { // The link has just been added for this reservation.
		link.sendSnapshot()
		return
	}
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
	state := &ReservationState{
		Serial:             reservation.serial,
		NeedsAdmission:     reservation.state == stateReserving,
		Survival:           reservation.request.Spec.Survival,
		PromptTokenCount:   reservation.request.Spec.PromptTokenCount,
		MaxTokenCount:      reservation.request.Spec.MaxTokenCount,
		AffinityKey:        reservation.request.Spec.AffinityKey,
		PrefixHashes:       reservation.request.Spec.PrefixHashes,
		ChoiceCount:        reservation.request.Spec.ChoiceCount,
		OffersTools:        reservation.request.Spec.OffersTools,
		Continuable:        reservation.isContinuable(),
		LowPriority:        reservation.isLowPriority,
		Yields:             reservation.yields(),
		HighPriority:       reservation.request.Spec.ServiceTier == request.TierPriority,
		AgeNanoseconds:     int64(now.Sub(reservation.acceptTime)),
		WaitedNanoseconds:  int64(now.Sub(reservation.waitStartTime)),
		TokenCount:         uint32(reservation.claimant.GetTokenCount()),
		GrantTokenCount:    uint32(reservation.grantTokenCount),
		Started:            reservation.hasStarted,
		Interrupted:        reservation.isInterrupted,
		Server:             reservation.server,
		PreviousServer:     reservation.previousServer,
		FailedServer:       reservation.failedServer,
		MaxWaitNanoseconds: int64(reservation.maxWait),
	}
	if state.NeedsAdmission {
		profiles := &reservation.pool.layout.profiles
		state.NeedsSpareSlot, state.Client = reservation.admission.needsSpareSlot, uint32(classifyClient(reservation.request.Spec))
		state.OverflowSlotCount = uint32(profiles.CountOverflowSlots(reservation.request.Spec, reservation.link.key.profile))
	}
	return state
}

func (reservation *SlotReservation) applyDecision(decision *Decision, message *CellMessage) {
	switch action, state := decision.Action, reservation.state; {
	case state == stateReserving:
		reservation.applyAdmission(decision, message.UsableSlotCount > 0)
	case action == Decision_REFUSE && decision.RefusalCause == request.CausePanic:
		reservation.abortAfterPanic()
	case state == stateWaiting && action == Decision_GRANT &&
		!reservation.link.ownsServer(decision.Server, message.CatalogVersion):
		// The host has an earlier catalog. A refusal makes it offer other servers until it has caught up.
		reservation.sendUpdate(reservation.newEndUpdate(ReservationUpdate_REQUEUE, cell.EndBusy), urgent)
		if reservation.link.layout == nil {
			reservation.moveUnlessThere(reservation.findDestination())
		}
	case state == stateWaiting && action == Decision_GRANT:
		reservation.grantSlot(Grant{Server: decision.Server, IsOnlyServer: decision.IsOnlyServer})
	case state == stateRunning && action == Decision_PREEMPT && (reservation.isContinuable() || reservation.yields()):
		reservation.claimant.Preempt()
	}
}

func (reservation *SlotReservation) grantSlot(grant Grant) {
	grant.Profile, reservation.request.IsAccepted = reservation.link.key.profile, true
	reservation.state, reservation.server, reservation.profile = stateRunning, grant.Server, grant.Profile
	reservation.grantTokenCount = reservation.claimant.GetTokenCount()
	reservation.grants <- grant
	reservation.claimant.OnGrant()
}

func (reservation *SlotReservation) wakeReserve() {
	wakeup.Send(reservation.admission.answered)
}
