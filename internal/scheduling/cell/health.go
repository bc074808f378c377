package cell

import (
	"context"
	"errors"
	"math/rand/v2"
	"syscall"
	"time"

	"lengthwise/internal/request"
)

const (
	checkInterval = 2 * time.Second
	// recheckInterval follows a failed check. It also spreads the first checks of a new cell.
	recheckInterval = 400 * time.Millisecond
	checkTimeout    = 2 * time.Second
	// downCheckCount is the number of consecutive failed checks that mark a server down without other evidence.
	downCheckCount = 2
	// progressTimeout is the time after its last token for which a server counts as generating.
	progressTimeout = time.Second

	// An ejection lasts minEjectionDuration at level 1, and four times longer at each further level.
	minEjectionDuration = 250 * time.Millisecond
	maxEjectionDuration = 30 * time.Second
	maxEjectionLevel    = 5
	// ejectionFailureCount is the number of requests that must fail in a row to eject a server once half are ejected.
	ejectionFailureCount = 3
	// trialTokenCount is the output with which an unfinished trial job readmits its server.
	trialTokenCount = 32
	// trialSelectionTimeout is the wait for a job that can afford a failure, after which any job may run the trial.
	trialSelectionTimeout = time.Second
)

// health is the state of one server's active checks and passive ejection.
type health struct {
	state                   ServerState
	stateTime, progressTime time.Time

	checkTime        time.Time
	isCheckRunning   bool
	hasPassedCheck   bool
	failedCheckCount int

	ejectionLevel int
	ejectionTime  time.Time
	// failedJobCount counts the requests that had their first failure here since the server's last token.
	failedJobCount int
	trialJob       *job
	// isTrialOpen lets the scheduler give the trial slot to any job.
	isTrialOpen bool
}

func (server *server) initializeHealth(state ServerState, now time.Time) {
	server.health = health{state: state, stateTime: now, checkTime: now}
	if state == ServerHealthy {
		server.checkTime = now.Add(rand.N(recheckInterval))
	}
}

func (cell *cell) setServerState(server *server, state ServerState, cause string) {
	cell.logger.Info("server state changed", "server", server.URL, "state", state, "cause", cause)
	server.state, server.stateTime, server.trialJob, server.isTrialOpen = state, cell.now, nil, false
	cell.publishCapacity(server)
}

// advanceHealth runs the timer of the server's state.
func (cell *cell) advanceHealth(server *server) {
	elapsed := cell.now.Sub(server.stateTime)
	switch {
	case server.state == ServerHealthy && elapsed >= maxEjectionDuration:
		server.ejectionLevel = 0
	case server.state == ServerWarming && elapsed >= slowStartDuration:
		cell.setServerState(server, ServerHealthy, "slow start ended")
	case server.state == ServerEjected && (elapsed >= server.getEjectionDuration() || cell.usableSlotCount == 0):
		cell.setServerState(server, ServerOnTrial, "backoff ended")
	}
	if server.state == ServerOnTrial && server.trialJob == nil {
		server.isTrialOpen = server.isTrialOpen || cell.now.Sub(server.stateTime) >= trialSelectionTimeout || cell.usableSlotCount == 0
		cell.trialCandidates = append(cell.trialCandidates, server)
	}
}

func (server *server) getEjectionDuration() time.Duration {
	return min(minEjectionDuration<<(2*(server.ejectionLevel-1)), maxEjectionDuration)
}

// takeTrialCandidate returns a server that job should test, or nil. A job that has failed keeps its remaining attempts.
func (cell *cell) takeTrialCandidate(job *job) *server {
	for len(cell.trialCandidates) > 0 && !job.ticket.HasFailed {
		last := len(cell.trialCandidates) - 1
		server := cell.trialCandidates[last]
		cell.trialCandidates = cell.trialCandidates[:last]
		isAvailable := server.isActive() && server.state == ServerOnTrial && server.trialJob == nil && server.getFreeSlotCount() > 0
		if isAvailable && !server.isCheckRunning && (job.ticket.Continuable || server.isTrialOpen) {
			return server
		}
	}
	return nil
}

// observeProgress readmits a server whose trial job has produced enough tokens. After a first
// ejection, tokens that any job received since then show that the failure was not the server's.
func (cell *cell) observeProgress(server *server, job *job) {
	server.progressTime, server.failedJobCount = cell.now, 0
	switch {
	case server.state != ServerEjected && server.state != ServerOnTrial:
	case server.trialJob == job:
		if job.ticket.TokenCount-job.grantTokenCount >= trialTokenCount {
			cell.passTrial(server)
		}
	case server.ejectionLevel == 1 && job.progressTime.After(server.ejectionTime):
		cell.setServerState(server, ServerHealthy, "other attempts make progress")
	}
}

func (cell *cell) observeStop(server *server, job *job, reason request.StopReason) {
	switch {
	case reason == request.StopReason_SERVER_FAILED:
		cell.observeFailure(server, job)
	case reason == request.StopReason_SERVER_BUSY && server.trialJob == job:
		cell.ejectServer(server, server.ejectionLevel, "trial refused")
	case reason == request.StopReason_SERVER_BUSY && len(server.foreign.slots) < server.Slots-1:
		lifetime := busySlotLifetime
		if cell.now.Sub(server.disconnectTime) < lateReleaseWindow {
			lifetime = lateSlotLifetime
		}
		server.foreign.addBusySlot(lifetime, cell.now)
	case reason == request.StopReason_PREEMPTED:
		server.disconnectTime = cell.now
	case reason == request.StopReason_FINISHED && server.trialJob == job && !job.progressTime.IsZero():
		cell.passTrial(server)
	}
}

func (cell *cell) observeFailure(server *server, job *job) {
	if !job.ticket.HasFailed {
		server.failedJobCount++
	}
	switch {
	case server.trialJob == job:
		cell.ejectServer(server, server.ejectionLevel+1, "trial failed")
	case !server.isServing():
		return // The remaining attempts of an ejected server fail in the same incident.
	case server.isGenerating(cell.now) && !job.progressTime.IsZero() && server.progressTime.Sub(job.progressTime) >= progressTimeout:
		// The attempt stalled while others made progress, so its request or its replica is at fault.
	case cell.canEjectServer(), !server.isGenerating(cell.now) && server.failedJobCount >= ejectionFailureCount:
		cell.ejectServer(server, server.ejectionLevel+1, "attempt failed")
	}
	server.checkTime = cell.now
	cell.startDueCheck(server)
}

// canEjectServer reports whether at least half of the servers that pass their checks would remain in service.
func (cell *cell) canEjectServer() bool {
	reachableCount := cell.countServers(func(server *server) bool { return server.isActive() && server.state != ServerDown })
	return 2*(cell.countServers((*server).isServing)-1) >= reachableCount
}

func (cell *cell) ejectServer(server *server, level int, cause string) {
	cell.ejectionCount++
	server.ejectionLevel, server.ejectionTime = min(level, maxEjectionLevel), cell.now
	cell.setServerState(server, ServerEjected, cause)
}

func (cell *cell) passTrial(server *server) {
	if server.ejectionLevel /= 2; server.ejectionLevel == 0 {
		cell.setServerState(server, ServerHealthy, "trial passed")
	} else {
		cell.readmitServer(server, "trial passed")
	}
}

// readmitServer uses slow start only if most servers have long been healthy and can take the load meanwhile.
func (cell *cell) readmitServer(readmitted *server, cause string) {
	establishedCount := cell.countServers(func(server *server) bool {
		return server.isServing() && cell.now.Sub(server.stateTime) >= slowStartDuration
	})
	if 2*establishedCount > cell.countServers((*server).isActive) {
		cell.setServerState(readmitted, ServerWarming, cause)
	} else {
		cell.setServerState(readmitted, ServerHealthy, cause)
	}
}

func (cell *cell) startDueCheck(server *server) {
	if server.isCheckRunning || cell.now.Before(server.checkTime) {
		return
	}
	server.isCheckRunning = true
	url := server.URL
	cell.service.goroutines.Go(func() {
		ctx, cancel := context.WithTimeout(cell.ctx, checkTimeout)
		defer cancel()
		err := cell.service.options.CheckHealth(ctx, cell.model, url)
		cell.update(func() { cell.applyCheckResult(server, err, ctx.Err() != nil) })
	})
}

func (cell *cell) applyCheckResult(server *server, err error, isTimeout bool) {
	interval := checkInterval
	switch {
	case err == nil:
		server.failedCheckCount, server.hasPassedCheck = 0, true
		if server.state == ServerDown {
			cell.readmitServer(server, "health check passed")
		}
	case isTimeout && server.isGenerating(cell.now):
		// A loaded engine may answer its check late while it generates.
	default:
		interval = recheckInterval
		server.failedCheckCount++
		isConfirmed := server.failedCheckCount >= downCheckCount || !server.isServing() || errors.Is(err, syscall.ECONNREFUSED)
		if isConfirmed && server.state != ServerDown {
			cell.setServerState(server, ServerDown, err.Error())
			cell.relocateUnstartedJobs(server, err)
		}
	}
	server.isCheckRunning, server.checkTime = false, cell.now.Add(interval*3/4+rand.N(interval/2))
}
