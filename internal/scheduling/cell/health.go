package cell

import (
	"time"

	"lengthwise/internal/scheduling/capacity"
)

const (
	// CheckInterval is the mean time between the health checks of a server in service.
	CheckInterval = 2 * time.Second
	// CheckTimeout is the time after which the caller ends a Check.
	CheckTimeout = 2 * time.Second
	// idleDelay is the time without a job after which Configure.IdleCheckInterval applies.
	idleDelay = 10 * time.Second
	// identityCheckPeriod makes one of that many checks identify a server that shows no sign of being replaced.
	identityCheckPeriod = 16
	// slowServerFactor is the multiple of the median token interval above which a server is ejected.
	slowServerFactor = 6
	// slowReportCount is the number of slow progress reports of one attempt that eject its server.
	slowReportCount = 8
	// maxProbeDispatchDelay bounds the additional time for which a hung server can hold a probe.
	maxProbeDispatchDelay = 3 * time.Second
)

// initializeHealth trusts a server that the catalog has described, until its first check.
func (cell *Cell) initializeHealth(server *server) {
	server.checkTime, server.isVerified = cell.now.Add(cell.drawJitteredDelay(TickInterval)), false
	server.needsIdentity, server.outage, server.loadSource, server.tokenBudget = true, outageNone, "", 0
	server.capacity.ResetBreaker()
	server.generation.reset()
	server.speed, server.stall = speedState{}, stallState{}
}

// applyTo keeps a new cell from granting the free slots of a failed server to its most urgent jobs.
func (input Start) applyTo(cell *Cell) {
	cell.isStarted = true
	for _, url := range input.EjectedServers {
		if server := cell.serversByURL[url]; server != nil {
			server.cause = "ejected in the previous epoch"
			server.capacity.Eject(cell.now)
			cell.publishServer(server)
		}
	}
	defer cell.endBackoffsWithoutCapacity()
	for _, url := range input.DownServers {
		if server := cell.serversByURL[url]; server != nil && !server.isVerified {
			server.cause, server.checkTime = "down in the previous epoch", cell.now
			server.capacity.RecordCheck(capacity.CheckFailed, cell.now)
			cell.publishServer(server)
		}
	}
}

func (cell *Cell) drawJitteredDelay(mean time.Duration) time.Duration {
	return mean*3/4 + time.Duration(cell.random.Int64N(int64(mean/2)))
}

// requestDueCheck omits the check of a server whose tokens prove it healthy, unless its KV cache may fill.
func (cell *Cell) requestDueCheck(server *server) {
	// Silent attempts are the first sign of a machine without power.
	isSilent := len(server.jobs) > 0 && !server.capacity.IsGenerating(cell.now) &&
		min(cell.now.Sub(server.jobs[0].attempt.GrantTime), cell.now.Sub(server.lastCheckTime)) >= capacity.ProbeInterval
	if server.isCheckRunning || cell.now.Before(server.checkTime) && !isSilent {
		return
	}
	isFirst := !server.isVerified || server.state == capacity.StateDown
	if !isFirst && !server.needsIdentity && server.isActive() && cell.now.Sub(cell.lastJobTime) >= idleDelay &&
		cell.idleCheckInterval > CheckInterval && cell.now.Sub(server.lastCheckTime) < cell.idleCheckInterval {
		return
	}
	needsLoad := isFirst ||
		server.tokenBudget > 0 && 2*cell.scheduler.CountContextTokens(server.URL) > min(server.tokenBudget, server.tokenCapacity)
	if needsLoad || server.needsIdentity || !server.capacity.IsGenerating(cell.now) {
		cell.requestCheck(server, needsLoad)
	}
}

func (cell *Cell) requestCheck(server *server, needsLoad bool) {
	server.isCheckRunning, server.lastCheckTime = true, cell.now
	needsIdentity := server.isActive() && (server.needsIdentity || server.state != capacity.StateClosed) ||
		server.isOwned && !server.IsOutOfService && server.checkCount+1 >= identityCheckPeriod
	if server.checkCount++; needsIdentity {
		server.checkCount = 0
	}
	cell.output.Checks = append(cell.output.Checks, Check{
		Server: server.URL, NeedsLoad: needsLoad, LoadSource: server.loadSource, NeedsIdleness: server.needsIdleCheck(),
		NeedsIdentity: needsIdentity,
	})
	server.needsIdentity = server.needsIdentity && !server.isActive()
}

func (input CheckResult) applyTo(cell *Cell) {
	server := cell.serversByURL[input.Server]
	if server == nil {
		return
	}
	if input.IsGeneration {
		cell.recordGeneration(server, &input)
		return
	}
	if server.NeedsNewEpoch && server.outage != outageNone && input.Status == capacity.CheckPassed {
		input.Status, input.Cause = capacity.CheckFailed, "its revision label may describe an earlier process"
	}
	hasPassed := input.Status == capacity.CheckPassed
	cell.applyGenerationEvidence(server, &input)
	interval := 2 * TickInterval
	server.capacity.RecordCheck(input.Status, cell.now)
	if input.Status == capacity.CheckPassed {
		interval, server.isVerified = CheckInterval, true
	} else if server.capacity.GetState() == capacity.StateDown {
		// The server may return with another engine or configuration.
		server.cause, server.loadSource, server.tokenBudget = input.Cause, "", 0
		cell.scheduler.ClearCache(server.URL)
		if input.Status == capacity.CheckUnreachable {
			cell.relocateUnstartedJobs(server)
		}
	}
	if input.TokenCapacity > 0 {
		server.loadSource, server.tokenCapacity = input.LoadSource, input.TokenCapacity
		server.tokenBudget = cell.computeTokenBudget(server, input.UsedTokenCount)
	}
	server.recordReachability(hasPassed)
	cell.recordIdleness(server, input.IsIdle)
	server.isCheckRunning, server.checkTime = false, cell.now.Add(cell.drawJitteredDelay(interval))
	cell.publishServer(server)
}

// computeTokenBudget corrects the server's capacity by the difference between the cell's own count and usedTokenCount,
// which is due to shared prefixes, estimated prompt sizes and other clients.
func (cell *Cell) computeTokenBudget(server *server, usedTokenCount int) int {
	difference, prefillTokenCount := cell.scheduler.CountContextTokens(server.URL)-usedTokenCount, 0
	for _, job := range server.jobs {
		if !job.attempt.HasProgressed() {
			prefillTokenCount += job.PromptTokenCount + job.tokenCount
		}
	}
	// The server may not have counted an input without a token yet, and may still reject it.
	return max(1, server.tokenCapacity+min(difference, max(0, difference-prefillTokenCount)))
}

// setProbeSlotCount lets the servers in trial take a job with choiceCount choices. There may be no other kind of job.
func (cell *Cell) setProbeSlotCount(choiceCount int) {
	if choiceCount <= 1 && !cell.scheduler.AwaitsProbe() {
		return
	}
	for _, server := range cell.servers {
		if server.state == capacity.StateHalfOpen {
			server.capacity.ProbeSlotCount = choiceCount
			cell.publishServer(server)
		}
	}
}

// relocateUnstartedJobs preempts the jobs without a token on a server that accepts no connection.
// Their own timeouts allow for a long prefill, and could outlast max_wait.
func (cell *Cell) relocateUnstartedJobs(server *server) {
	for _, job := range server.jobs {
		if job.tokenCount == 0 && job.Continuable {
			cell.addDecision(Decision{Job: job.ID, Action: ActionPreempt})
		}
	}
}

func (cell *Cell) recordAttemptEnd(job *job, end AttemptEnd) {
	if (end == EndFailed || end == EndBusy) && !job.attempt.HasProgressed() {
		cell.recordFailedStart(job.server)
	}
	switch server := job.server; end {
	case EndCompleted:
		cell.recordProof()
		server.capacity.RecordCompletion(&job.attempt)
	case EndFailed:
		// A request that fails after its tokens on every server would confirm its own failures.
		if !job.hasFailed || !job.attempt.HasProgressed() || job.attempt.IsProbe() {
			server.capacity.RecordFailure(&job.attempt, cell.now)
			job.failures = append(job.failures, failure{server, cell.now})
		}
		job.hasFailed, server.cause, server.failureTime = true, "attempts failed", cell.now
		server.needsIdentity = true
		if server.isMonitored() && !server.isCheckRunning && server.state != capacity.StateDown {
			cell.requestCheck(server, false)
		}
	case EndBusy:
		server.capacity.RecordRefusal(&job.attempt, cell.now)
	case EndCannotContinue:
		server.capacity.Eject(cell.now)
		server.cause = "the server does not continue replies"
	case EndEvicted:
		if server.isActive() { // A sidecar has told its leaders, before any health check.
			server.cause = "the server is shutting down"
			server.capacity.RecordCheck(capacity.CheckFailed, cell.now)
		}
	case EndContextExceeded:
		cell.overflows.recordRejection(job, cell.now)
	}
}

// recordServerProgress credits job's server with new tokens. They also show that the job's earlier failures were not its own.
func (cell *Cell) recordServerProgress(job *job, tokenCount int) {
	server := job.server
	if cell.recordProof(); job.wasSilentProbe {
		delay := cell.now.Sub(job.attempt.GrantTime) - cell.computePrefillTimeout(job)
		job.wasSilentProbe, cell.probeDispatchDelay = false, min(max(0, delay), maxProbeDispatchDelay)
	}
	if cell.medianTokenInterval == 0 { // No server in service is known to be faster.
		server.capacity.RecordSpeed(false, cell.now)
	} else if job.attempt.HasProgressed() {
		cell.compareSpeed(job, tokenCount)
	}
	server.capacity.RecordProgress(&job.attempt, tokenCount, cell.now)
	if server.generation.status == capacity.CheckUnanswered {
		server.generation.reset()
	}
	if server.prefillEndTime.After(cell.now) && !server.capacity.HasPrefill() {
		server.prefillEndTime = cell.now
	}
	cell.publishServer(server)
	for _, failed := range job.failures {
		if failed.server != server && cell.serversByURL[failed.server.URL] == failed.server {
			failed.server.capacity.ConfirmFailure(failed.time, cell.now)
			cell.publishServer(failed.server)
		}
	}
	job.failures = nil
}

// compareSpeed ejects job's server if job's last reports were slow and no attempt there was fast meanwhile.
// A pause of one stream, or a single pause of all, therefore ejects no server.
func (cell *Cell) compareSpeed(job *job, tokenCount int) {
	server, elapsed := job.server, cell.now.Sub(job.attempt.ProgressTime)
	server.speedReportCount++
	switch slowDuration := slowServerFactor * cell.medianTokenInterval * time.Duration(tokenCount); {
	case elapsed+TickInterval <= slowDuration: // The previous report may have been a tick late.
		server.fastReportTime = cell.now
		server.capacity.RecordSpeed(false, cell.now)
	case job.attempt.ProgressTime.Before(server.prefillEndTime):
		// A prefill slows every stream of a healthy engine. Moving them would cause more prefills elsewhere.
	case elapsed > slowDuration:
		if !server.fastReportTime.Before(job.slowReportTime) {
			job.slowReportCount = 0
		}
		job.slowReportCount, job.slowReportTime = job.slowReportCount+1, cell.now
		if job.slowReportCount >= slowReportCount && cell.hasFasterServer(elapsed/time.Duration(tokenCount)) {
			server.cause = "token interval is " + (elapsed / time.Duration(tokenCount)).String()
			server.capacity.RecordSpeed(true, cell.now)
			cell.evictJobs(server)
		}
	}
}

// hasFasterServer reports whether a server is slowServerFactor times faster than tokenInterval, by as many reports as
// an ejection takes. The median of a new cell can rest on two reports that a slow link has delivered together.
func (cell *Cell) hasFasterServer(tokenInterval time.Duration) bool {
	for _, server := range cell.servers {
		interval := cell.scheduler.GetServerTokenInterval(server.URL)
		if server.speedReportCount >= slowReportCount && interval > 0 && slowServerFactor*interval < tokenInterval {
			return true
		}
	}
	return false
}

// evictJobs moves the continuable jobs of a slow server. A job moves once, because it may be the cause.
func (cell *Cell) evictJobs(server *server) {
	for _, job := range server.jobs {
		if !job.isEvicted {
			cell.evictJob(job)
		}
	}
}

// evictJob preempts job if it can continue on another server, and reports whether it did.
func (cell *Cell) evictJob(job *job) bool {
	if !job.Continuable || job.isEvictionPending || cell.usableSlotCount <= job.server.limit {
		return false
	}
	job.isEvicted, job.isEvictionPending = true, true
	cell.addDecision(Decision{Job: job.ID, Action: ActionPreempt})
	return true
}

// computePrefillTimeout returns twice the pool's mean prefill time for the input of job.
func (cell *Cell) computePrefillTimeout(job *job) time.Duration {
	return 2 * cell.scheduler.EstimatePrefill(job.PromptTokenCount+job.tokenCount)
}

// isFirstTokenLate reports whether job's attempt has had no token for longer than its prefill explains.
func (cell *Cell) isFirstTokenLate(job *job) bool {
	timeout := max(capacity.ProbeInterval, cell.computePrefillTimeout(job))
	if job.attempt.IsProbe() {
		timeout += cell.probeDispatchDelay
	}
	return !job.attempt.HasProgressed() && cell.now.Sub(job.attempt.GrantTime) >= timeout
}

// checkProbe moves a silent probe. Its own timeouts assume a healthy server, so a hung one would hold it beyond max_wait.
func (cell *Cell) checkProbe(job *job) {
	if cell.isFirstTokenLate(job) && cell.evictJob(job) {
		job.server.cause, job.wasSilentProbe = "probe is silent", true
		job.server.capacity.RecordFailure(&job.attempt, cell.now)
	}
}

func (cell *Cell) recordStateChange(server *server) {
	event := ServerEvent{Server: server.URL, State: serverStates[server.state]}
	if server.state == capacity.StateOpen || server.state == capacity.StateDown {
		event.Cause = server.cause
	}
	if server.state == capacity.StateOpen {
		cell.ejectionCount++
	}
	cell.output.Events = append(cell.output.Events, event)
}

// endBackoffsWithoutCapacity probes every ejected server if no other is left.
func (cell *Cell) endBackoffsWithoutCapacity() {
	if cell.usableSlotCount > 0 {
		return
	}
	for _, server := range cell.servers {
		if !server.isDormant() {
			server.capacity.EndBackoff()
			cell.publishServer(server)
		}
	}
}

// mayBeBlockedBy reports whether the server's other streams stopped when job's prefill began.
// Some engines suspend decoding during a prefill, so those stalls are no evidence against it.
func (server *server) mayBeBlockedBy(job *job) bool {
	return server.state != capacity.StateDown && !job.attempt.HasProgressed() &&
		job.attempt.GrantTime.Sub(server.capacity.GetProgressTime()) < 2*TickInterval
}

// checkSilentAttempts tells the attempts without recent tokens what the cell knows of their server.
func (cell *Cell) checkSilentAttempts(server *server) {
	for _, job := range server.jobs {
		cell.checkOverdueStart(job)
		if server.capacity.MayBeQueued(&job.attempt) {
			cell.checkQueuedAttempt(job)
		} else if job.attempt.IsProbe() && server.state == capacity.StateHalfOpen {
			cell.checkProbe(job)
		}
		if cell.now.Sub(job.attempt.ProgressTime) <= 2*TickInterval || cell.now.Sub(job.noticeTime) < 2*TickInterval {
			continue
		}
		progressTime := server.capacity.GetProgressTime()
		isProgressing := progressTime.After(job.noticeTime) && progressTime.Sub(job.attempt.ProgressTime) > TickInterval
		// Other streams' tokens leave only one question for a one-token request: whether this attempt has got its slot.
		if server.capacity.GetRunningCount() < server.capacity.GetLimit() && !server.capacity.HasHeldSlots() &&
			cell.now.Sub(job.attempt.GrantTime) > TickInterval && (!isProgressing || !job.attempt.HasProgressed()) {
			cell.addDecision(Decision{Job: job.ID, Action: ActionServerHasFreeSlot})
		}
		switch {
		case isProgressing:
			cell.addDecision(Decision{Job: job.ID, Action: ActionServerProgresses})
		case server.state != capacity.StateClosed && !server.capacity.IsGenerating(cell.now) && !job.attempt.IsProbe() &&
			!server.mayBeBlockedBy(job):
			cell.addDecision(Decision{Job: job.ID, Action: ActionServerSuspected})
		}
		job.noticeTime = cell.now
	}
}
