package cell

import (
	"cmp"
	"slices"
	"time"

	"lengthwise/internal/scheduling/capacity"
	"lengthwise/internal/scheduling/scheduler"
)

// server is a cell's record of a server that it owns, or on which a job or a deposed leader holds a slot.
type server struct {
	// Server is the last configuration, of which only URL applies unless isOwned is set.
	Server
	isOwned     bool
	home        string
	capacity    capacity.Server
	jobs        []*job
	leasedCount int

	ping  pingState
	idle  idleState
	speed speedState
	stall stallState

	checkTime, lastCheckTime time.Time
	// isVerified is set once the server has passed a health check in this epoch.
	isCheckRunning, isVerified bool
	// needsIdentity is set from any sign of another process at the address until the next check.
	needsIdentity bool
	// checkCount counts the checks since the last one with NeedsIdentity.
	checkCount int
	outage     outageState
	// cause explains the latest evidence against the server.
	cause string
	// adoptionTime is when the cell last adopted a running reply here. That stands in for a progress report until one
	// is due. Otherwise a new cell would queue all interrupted jobs on the first server that reports.
	adoptionTime time.Time
	// failureTime is the time of the last failed attempt, even if the breaker ignored it.
	failureTime time.Time
	generation  generationState
	// fastReportTime is the time of the last progress report at normal speed.
	fastReportTime time.Time
	// speedReportCount counts the progress reports that have shown the server's speed.
	speedReportCount int
	// prefillEndTime is the time by which the prefills of all attempts have ended, or should have.
	prefillEndTime time.Time
	// tokenBudget is the number of KV tokens that the cell's jobs may use, or 0 if unknown.
	tokenBudget int
	// tokenCapacity is the reported size of the KV cache.
	tokenCapacity int
	loadSource    string

	// These fields hold the last values passed to the scheduler and the log.
	isListed, hasDelay bool
	limit              int
	placement          scheduler.Placement
	state              capacity.State
	// lastResortLimit takes the place of limit while IsLastResort is set. It attracts no new job.
	lastResortLimit int
}

func (cell *Cell) ensureServer(url string) *server {
	found := cell.serversByURL[url]
	if found == nil {
		found = &server{Server: Server{URL: url}}
		cell.serversByURL[url], cell.servers = found, append(cell.servers, found)
	}
	return found
}

// isActive reports whether the catalog lets the cell grant the server's slots.
func (server *server) isActive() bool {
	return server.isOwned && !server.IsDraining && !server.IsOutOfService
}

// isMonitored reports whether the cell checks the server's health. The catalog polls those that are out of service.
func (server *server) isMonitored() bool {
	return server.isOwned && (!server.IsOutOfService || len(server.jobs) > 0)
}

// isDormant reports whether only a Configure can change what the cell does with the server.
func (server *server) isDormant() bool {
	return server.isOwned && server.IsOutOfService && len(server.jobs) == 0 && !server.capacity.HasHeldSlots()
}

func (input Configure) applyTo(cell *Cell) {
	cell.scheduler.SetOptions(input.Scheduler, cell.now)
	cell.maxWait, cell.configuredSlotCount = cmp.Or(input.Scheduler.MaxWait, scheduler.DefaultMaxWait), 0
	cell.expectsServers, cell.idleCheckInterval = input.ExpectsServers, input.IdleCheckInterval
	isOwned := make(map[string]bool, len(input.Servers))
	for _, configured := range input.Servers {
		server := cell.ensureServer(configured.URL)
		if server.isOwned && server.Epoch != configured.Epoch {
			cell.scheduler.ClearCache(server.URL)
		}
		if !server.isOwned || server.Epoch != configured.Epoch {
			cell.initializeHealth(server)
		}
		server.Server, server.capacity.SlotCount, isOwned[server.URL] = configured, configured.Slots, true
		cell.configuredSlotCount += configured.Slots
	}
	for _, server := range cell.servers {
		server.isOwned = isOwned[server.URL]
	}
	cell.refreshPoolSummary()
	for _, server := range cell.servers {
		cell.publishServer(server)
	}
	cell.assignHomes()
}

func (cell *Cell) removeUnusedServers() {
	cell.servers = slices.DeleteFunc(cell.servers, func(server *server) bool {
		isUnused := !server.isOwned && len(server.jobs)+server.leasedCount == 0 && !server.capacity.HasHeldSlots()
		if isUnused {
			delete(cell.serversByURL, server.URL)
		}
		return isUnused
	})
}

// refreshPoolSummary computes the values with which single servers are compared.
func (cell *Cell) refreshPoolSummary() {
	intervals := make([]time.Duration, 0, len(cell.servers))
	cell.hasStableServer, cell.medianTokenInterval = false, 0
	for _, server := range cell.servers {
		if !server.isActive() || server.state != capacity.StateClosed {
			continue
		}
		cell.hasStableServer = cell.hasStableServer || !server.IsPreemptible
		if interval := cell.scheduler.GetServerTokenInterval(server.URL); interval > 0 {
			intervals = append(intervals, interval)
		}
	}
	if slices.Sort(intervals); len(intervals) > 0 {
		cell.medianTokenInterval = intervals[(len(intervals)-1)/2]
	}
}

// computeLimits returns the slots that the scheduler may fill. At most one of the results is positive.
func (server *server) computeLimits() (limit, lastResortLimit int) {
	if !server.isOwned || server.IsOutOfService || !server.generation.allowsAttempts() {
		return 0, 0
	}
	slotCount := max(0, server.capacity.GetLimit()-server.leasedCount)
	if server.generation.holdsSlot && slotCount > 1 { // Without its only slot, the cell would refuse for lack of servers.
		slotCount--
	}
	switch {
	case !server.IsDraining:
		return slotCount, 0
	case server.IsLastResort:
		return 0, slotCount
	default:
		return 0, 0
	}
}

// publishServer passes any change of server to the scheduler and the log.
func (cell *Cell) publishServer(server *server) {
	if state := server.capacity.GetState(); state != server.state {
		server.state = state
		cell.recordStateChange(server)
	}
	limit, lastResortLimit := server.computeLimits()
	cell.usableSlotCount += limit - server.limit
	cell.lastResortSlotCount += lastResortLimit - server.lastResortLimit
	// A preempted job could neither return to the server nor continue on another.
	cell.scheduler.SetPinsJobs(server.URL, !server.isActive() && cell.usableSlotCount+cell.lastResortSlotCount == 0)
	wasListed, previousLimit := server.isListed, server.limit+server.lastResortLimit
	server.isListed, server.limit, server.lastResortLimit = server.isOwned, limit, lastResortLimit
	if !server.isOwned {
		if wasListed {
			cell.scheduler.RemoveServer(server.URL)
		}
		return
	}
	if !wasListed || limit+lastResortLimit != previousLimit {
		cell.scheduler.SetServer(server.URL, limit+lastResortLimit)
	}
	if placement := cell.computePlacement(server); !wasListed || placement != server.placement {
		server.placement = placement
		cell.scheduler.SetPlacement(server.URL, placement)
	}
}

func (cell *Cell) computePlacement(server *server) scheduler.Placement {
	placement := scheduler.Placement{
		TokenBudget: server.tokenBudget, UnprovenSlotCount: server.capacity.CountUnprovenSlots(), Home: server.home,
		IsPreemptible: server.IsPreemptible && cell.hasStableServer,
	}
	switch {
	case server.state == capacity.StateHalfOpen:
		placement.Preference = scheduler.PreferenceProbe
	case server.capacity.IsSuspect() || cell.now.Sub(server.failureTime) < capacity.ProbeInterval:
		placement.Preference = scheduler.PreferenceFailing
	case !server.capacity.IsGenerating(cell.now) && cell.now.Sub(server.adoptionTime) >= pingDelay:
		// A failed server looks idle, so the least-loaded ones could use up all attempts of one request.
		placement.Preference = scheduler.PreferenceSuspect
	}
	return placement
}
