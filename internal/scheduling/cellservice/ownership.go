package cellservice

import (
	"math"
	"net/url"
	"slices"
	"time"

	"lengthwise/internal/catalog"
	"lengthwise/internal/scheduling/cell"
	"lengthwise/internal/scheduling/scheduler"
)

// Replicas apply the catalog at different times, so two hosts can each believe that a server is theirs. Three rules
// leave its slots with one of them. A session that applies a version reports its attempts to their servers' cells in
// that version, and from then on rejects the grants of any other cell. A cell grants a server only once every
// session has applied the version that gave it that server. And a session tells a cell with an earlier
// version which servers it still has, because the slots of the others would look free.

// getOwnershipVersion returns a version since which server has been in its cell. A new profile changes the Epoch.
func getOwnershipVersion(server *catalog.Server) uint64 { return max(server.CellVersion, server.Epoch) }

// ownership follows the catalog version that all sessions of a cell have applied.
type ownership struct {
	version uint64
	// awaitedVersion becomes version at deadline, unless that is zero.
	awaitedVersion uint64
	deadline       time.Time
}

// update takes the lowest version of the sessions that have reported. A shard without a session delays a rise by
// silenceTimeout, as it delays a new cell.
func (state *ownership) update(reportedVersion uint64, isComplete bool, now time.Time) {
	switch {
	case isComplete || reportedVersion <= state.version:
		*state = ownership{version: reportedVersion}
	case state.deadline.IsZero():
		state.awaitedVersion, state.deadline = reportedVersion, now.Add(silenceTimeout)
	case !now.Before(state.deadline):
		*state = ownership{version: min(state.awaitedVersion, reportedVersion)}
	}
}

// Pending servers defer refusals if they would add over 1/awaitedShareDivisor. A large pool always has a few.
const awaitedShareDivisor = 10

// maxIdleCheckRate bounds the health checks per second of a pool without requests. See journal/catalog.md.
const maxIdleCheckRate = 100

// cellConfiguration holds what a host builds its cell.Configure from.
type cellConfiguration struct {
	// layout is nil if the cell has no server.
	layout  *cellLayout
	options scheduler.Options
	// version is the highest getOwnershipVersion of a server that may get grants.
	version uint64
	// canContinue tells that a reply of the cell has somewhere to go, or will have once its server is described.
	canContinue bool
	// usesDrainingServers is set while the pool has active servers. Otherwise the operator has paused all of it.
	usesDrainingServers bool
	// expectsServers is set while a session has a later catalog than this replica, or many servers are pending.
	expectsServers bool
	// idleCheckInterval is a whole number of seconds, so that it rarely changes.
	idleCheckInterval time.Duration
}

// refreshOwnership passes the cell its servers, if they or the sessions' versions have changed.
func (host *host) refreshOwnership() {
	reportedVersion, highestVersion, isComplete := uint64(math.MaxUint64), uint64(0), true
	var laterAssignments []*Assignment
	for _, link := range host.links {
		// A session without any catalog accepts no grant.
		if link.state != linkClosed && link.catalogVersion > 0 && host.service.isPeerConnected(link.replica) {
			reportedVersion, highestVersion = min(reportedVersion, link.catalogVersion), max(highestVersion, link.catalogVersion)
		} else {
			isComplete = false
		}
		if link.assignment.GetVersion() > host.layout.version {
			laterAssignments = append(laterAssignments, link.assignment)
		}
	}
	host.ownership.update(min(reportedVersion, host.layout.version), isComplete || host.isRecovering(), time.Now())
	current := cellConfiguration{
		layout: host.layout.findCell(host.cellKey), options: host.getSchedulerOptions(),
		expectsServers: highestVersion > host.service.getCatalogVersion() ||
			host.layout.pendingCount*awaitedShareDivisor > host.layout.activeCount,
		idleCheckInterval: time.Duration(host.layout.activeCount/maxIdleCheckRate) * time.Second,
	}
	if current.layout != nil {
		described := host.layout.servers.FindProfile(host.profile)
		current.version = min(host.ownership.version, current.layout.maxVersion)
		current.canContinue = described == nil || described.SlotCount > 0
		current.usesDrainingServers = host.layout.hasActiveServer()
	}
	if current != host.configuration || !slices.Equal(laterAssignments, host.laterAssignments) {
		host.configuration, host.laterAssignments = current, laterAssignments
		host.addInput(current.buildInput(laterAssignments))
		for _, link := range host.links {
			link.markUnflushed(urgent) // The cell's load has changed.
		}
	}
}

func (configuration *cellConfiguration) buildInput(laterAssignments []*Assignment) cell.Configure {
	input := cell.Configure{
		Scheduler: configuration.options, ExpectsServers: configuration.expectsServers,
		IdleCheckInterval: configuration.idleCheckInterval,
	}
	if configuration.layout == nil {
		return input
	}
	input.ExpectsServers = input.ExpectsServers || configuration.version < configuration.layout.maxVersion
	input.Servers = slices.Grow(input.Servers, len(configuration.layout.servers))
	for _, server := range configuration.layout.servers {
		isDraining := server.IsDraining || server.IsLeaving
		hasMoved := slices.ContainsFunc(laterAssignments, func(later *Assignment) bool {
			_, isListed := slices.BinarySearch(later.Servers, server.URL)
			return !isListed
		})
		input.Servers = append(input.Servers, cell.Server{
			URL: server.URL, Slots: server.Slots, Zone: server.Zone, Host: parseHost(server.URL), Epoch: server.Epoch,
			IsDraining: isDraining, IsPreemptible: server.IsPreemptible,
			IsLastResort: !configuration.canContinue && server.IsLastResort() &&
				(configuration.usesDrainingServers || server.HasNotice()),
			IsOutOfService: server.State != catalog.InService || hasMoved || getOwnershipVersion(server) > configuration.version,
			NeedsNewEpoch:  server.Label.IsBreakable(),
			NeedsFreeSlot:  server.State == catalog.Pending && !isDraining && configuration.canContinue,
		})
	}
	return input
}

// findUnlinkedSessions asks for the versions of the sessions that do not know this cell, as with an earlier catalog.
func (host *host) findUnlinkedSessions() {
	for shard, link := range host.links {
		if replica, term := host.service.options.GetLeader(shard); replica != "" && term > link.key.term {
			host.requestSnapshot(replica, sessionKey{shard, term}, 0, deferred)
		}
	}
}

func (host *host) getSchedulerOptions() scheduler.Options {
	options := host.layout.options
	options.Seed = host.seed
	return options
}

// takeAssignment returns the Assignment of the link's next message, or nil.
func (link *cellLink) takeAssignment() *Assignment {
	if link.knownVersion >= link.pool.moveVersion {
		return nil
	}
	link.knownVersion = link.pool.moveVersion
	assignment := &Assignment{Version: link.knownVersion}
	if owned := link.pool.layout.findCell(link.key); owned != nil {
		for _, server := range owned.servers {
			assignment.Servers = append(assignment.Servers, server.URL)
		}
	}
	return assignment
}

// ownsServer reports whether the session may use a slot of url that the link's cell has offered by hostVersion.
// A host with an earlier version may have missed that the server was in another cell meanwhile.
func (link *cellLink) ownsServer(url string, hostVersion uint64) bool {
	layout := link.pool.layout
	server := layout.servers.FindServer(url)
	return server != nil && server.State == catalog.InService && (!server.IsLeaving || layout.isLastResort(server)) &&
		layout.getServerCell(server) == link.key && getOwnershipVersion(server) <= hostVersion
}

// parseHost returns the host name in serverURL, or "".
func parseHost(serverURL string) string {
	parsed, err := url.Parse(serverURL)
	if err != nil {
		return ""
	}
	return parsed.Hostname()
}
