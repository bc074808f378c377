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
	url                 string
	zone, home          string
	isOwned, isDraining bool
	capacity            capacity.Server
	jobs                []*job
	leasedCount         int

	ping pingState
	idle idleState

	checkTime, lastCheckTime time.Time
	// isVerified is set once the server has passed a health check in this epoch.
	isCheckRunning, isVerified bool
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
	// continuationTime is the time before which the server gets no continuation.
	continuationTime time.Time
	// tokenBudget is the number of KV tokens that the cell's jobs may use, or 0 if unknown.
	tokenBudget int
	// tokenCapacity is the reported size of the KV cache.
	tokenCapacity int
	loadSource    string
	// contextLength outlasts an outage, during which long prompts must not go to servers with a shorter one.
	contextLength int
	// contextLengthDeadline is the time until which an unknown contextLength is pending.
	contextLengthDeadline time.Time
	// hasCurrentListing is set once a check has read the list of models since the last outage.
	hasCurrentListing bool

	// These fields hold the last values passed to the scheduler and the log.
	isListed  bool
	limit     int
	placement scheduler.Placement
	state     capacity.State
}

func (cell *Cell) ensureServer(url string) *server {
	found := cell.serversByURL[url]
	if found == nil {
		found = &server{url: url}
		cell.serversByURL[url], cell.servers = found, append(cell.servers, found)
	}
	return found
}

// isActive reports whether the topology lets the cell grant the server's slots.
func (server *server) isActive() bool { return server.isOwned && !server.isDraining }

func (input Configure) applyTo(cell *Cell) {
	cell.scheduler.SetOptions(input.Scheduler, cell.now)
	cell.maxWait, cell.configuredSlotCount = cmp.Or(input.Scheduler.MaxWait, scheduler.DefaultMaxWait), 0
	isOwned := make(map[string]bool, len(input.Servers))
	for _, configured := range input.Servers {
		server := cell.ensureServer(configured.URL)
		if !server.isOwned {
			cell.initializeHealth(server, input.AssumesHealthy)
		}
		server.capacity.SlotCount, server.isDraining, isOwned[server.url] = configured.Slots, configured.Draining, true
		server.zone = configured.Zone
		cell.configuredSlotCount += configured.Slots
	}
	for _, server := range cell.servers {
		server.isOwned = isOwned[server.url]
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
			delete(cell.serversByURL, server.url)
		}
		return isUnused
	})
}

// refreshPoolSummary computes the values with which single servers are compared.
func (cell *Cell) refreshPoolSummary() {
	intervals := make([]time.Duration, 0, len(cell.servers))
	cell.hasContinuingServer, cell.medianTokenInterval, cell.maxUsableContextLength = false, 0, 0
	for _, server := range cell.servers {
		if !server.isActive() || server.state != capacity.StateClosed {
			continue
		}
		cell.hasContinuingServer = cell.hasContinuingServer || !cell.now.Before(server.continuationTime)
		cell.maxUsableContextLength = max(cell.maxUsableContextLength, server.contextLength)
		if interval := cell.scheduler.GetServerTokenInterval(server.url); interval > 0 {
			intervals = append(intervals, interval)
		}
	}
	if slices.Sort(intervals); len(intervals) > 0 {
		cell.medianTokenInterval = intervals[(len(intervals)-1)/2]
	}
}

// publishServer passes any change of server to the scheduler and the log.
func (cell *Cell) publishServer(server *server) {
	if state := server.capacity.GetState(); state != server.state {
		server.state = state
		cell.recordStateChange(server)
	}
	limit := 0
	if server.isActive() && server.generation.allowsAttempts() {
		limit = max(0, server.capacity.GetLimit()-server.leasedCount)
	}
	cell.scheduler.SetPinsJobs(server.url, cell.mustFinishJobs(server))
	cell.usableSlotCount += limit - server.limit
	wasListed, previousLimit := server.isListed, server.limit
	server.isListed, server.limit = server.isOwned, limit
	if !server.isOwned {
		if wasListed {
			cell.scheduler.RemoveServer(server.url)
		}
		return
	}
	if !wasListed || limit != previousLimit {
		cell.scheduler.SetServer(server.url, limit)
	}
	if placement := cell.computePlacement(server); !wasListed || placement != server.placement {
		server.placement = placement
		cell.scheduler.SetPlacement(server.url, placement)
	}
}

func (cell *Cell) computePlacement(server *server) scheduler.Placement {
	// If no server continues replies, the executor ends them when they get a slot.
	placement := scheduler.Placement{
		TokenBudget: server.tokenBudget, ContextLength: server.contextLength,
		IsContextLengthPending: cell.isContextLengthPending(server),
		IsListingPending:       cell.isContextLengthPending(server) && server.capacity.GetState() != capacity.StateDown,
		UnprovenSlotCount:      server.capacity.CountUnprovenSlots(), Home: server.home,
		CannotContinue: cell.hasContinuingServer && cell.now.Before(server.continuationTime),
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
