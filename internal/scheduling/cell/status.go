package cell

import (
	"cmp"
	"slices"
	"time"

	"lengthwise/internal/catalog/profile"
	"lengthwise/internal/scheduling/capacity"
	"lengthwise/internal/scheduling/latency"
	"lengthwise/internal/scheduling/scheduler"
)

// ServerState tells how a cell uses a server.
type ServerState string

const (
	// ServerHealthy has a closed circuit breaker.
	ServerHealthy ServerState = "healthy"
	// ServerDown fails its health check.
	ServerDown ServerState = "down"
	// ServerEjected has an open circuit breaker.
	ServerEjected ServerState = "ejected"
	// ServerHalfOpen has a half-open circuit breaker.
	ServerHalfOpen ServerState = "trial"
	// ServerDraining finishes its attempts, and gets no grants except as described by Server.IsLastResort.
	ServerDraining ServerState = "draining"
)

var serverStates = [...]ServerState{
	capacity.StateClosed: ServerHealthy, capacity.StateOpen: ServerEjected,
	capacity.StateHalfOpen: ServerHalfOpen, capacity.StateDown: ServerDown,
}

// Status is a snapshot of the cells that one replica hosts.
type Status struct {
	// Cells lists the hosted cells by model, index and profile.
	Cells []CellStatus `json:"cells"`
	// RefusalCount counts refused Reserve calls, MoveCount requests that changed cell, and SnapshotCount link generations.
	RefusalCount  uint64 `json:"refusal_count"`
	MoveCount     uint64 `json:"move_count"`
	SnapshotCount uint64 `json:"snapshot_count"`
	// LeasedStartCount counts the requests that started in a leased slot, without a round trip to a cell.
	LeasedStartCount uint64 `json:"leased_start_count"`
	IsIsolated       bool   `json:"is_isolated"`
}

// CellStatus is a snapshot of one cell. Its counters start at zero in each epoch.
type CellStatus struct {
	Model        string     `json:"model"`
	Profile      profile.ID `json:"profile"`
	Index        int        `json:"index"`
	Shard        int        `json:"shard"`
	Epoch        uint64     `json:"epoch"`
	IsRecovering bool       `json:"is_recovering"`
	// CatalogVersion is a version of the catalog that the cell and all shard leaders have applied.
	CatalogVersion uint64 `json:"catalog_version,omitempty"`
	// Slots is the sum over Servers, which is sorted by URL.
	Slots   SlotCounts     `json:"slots"`
	Servers []ServerStatus `json:"servers"`
	// QueuedCount counts jobs that wait for their first start, and PausedCount all other waiting jobs.
	RunningCount int `json:"running_count"`
	QueuedCount  int `json:"queued_count"`
	PausedCount  int `json:"paused_count"`
	// YieldedCount counts the waiting jobs of low priority, which those two omit.
	YieldedCount    int    `json:"yielded_count"`
	AdmissionCount  uint64 `json:"admission_count"`
	RefusalCount    uint64 `json:"refusal_count"`
	PreemptionCount uint64 `json:"preemption_count"`
	EjectionCount   uint64 `json:"ejection_count"`
	// HeadroomCount, TokenInterval and ReleaseDelay are the scheduler's learned values.
	HeadroomCount int           `json:"headroom_count"`
	TokenInterval time.Duration `json:"token_interval_ns"`
	ReleaseDelay  time.Duration `json:"release_delay_ns"`
	// These are described by scheduler.Status.
	ClaimedSlotCount   int `json:"claimed_slot_count"`
	PinnedSlotCount    int `json:"pinned_slot_count"`
	KVLimitedSlotCount int `json:"kv_limited_slot_count"`
	// Latencies is indexed like Servers.
	Latencies []latency.Summary `json:"latencies"`
}

// ServerStatus is the state of one server and the use of its slots.
type ServerStatus struct {
	URL   string      `json:"url"`
	State ServerState `json:"state"`
	Fault ServerFault `json:"fault,omitempty"`
	SlotCounts
}

// ServerFault is evidence against a server that its ServerState does not show.
type ServerFault string

const (
	// FaultDown belongs to a draining server that fails its health check.
	FaultDown ServerFault = "down"
	// FaultSilent is described by capacity.Server.IsSilent.
	FaultSilent ServerFault = "silent"
	// FaultRefusing is described by capacity.Server.IsRefusing.
	FaultRefusing ServerFault = "refusing"
)

func (server *server) findFault(now time.Time) ServerFault {
	switch {
	case server.IsDraining && (server.IsOutOfService || server.state == capacity.StateDown):
		return FaultDown
	case !server.isActive() || server.state != capacity.StateClosed:
		return ""
	case server.capacity.IsSilent(now):
		return FaultSilent
	case server.capacity.IsRefusing(now):
		return FaultRefusing
	default:
		return ""
	}
}

// SlotCounts divides slots by their use.
type SlotCounts struct {
	// Short and Long run jobs within and past their first quantum.
	Short int `json:"short,omitempty"`
	Long  int `json:"long,omitempty"`
	Free  int `json:"free,omitempty"`
	// Blocked slots are being released, or are held by a deposed leader or another client of the server.
	Blocked int `json:"blocked,omitempty"`
	// Down slots are withheld because of the server's state.
	Down int `json:"down,omitempty"`
}

// AddCounts adds other to counts.
func (counts *SlotCounts) AddCounts(other SlotCounts) {
	counts.Short += other.Short
	counts.Long += other.Long
	counts.Free += other.Free
	counts.Blocked += other.Blocked
	counts.Down += other.Down
}

// GetStatus returns a snapshot without the cell's identity. Its cost depends on the number of servers, not of jobs.
func (cell *Cell) GetStatus() CellStatus {
	source := cell.scheduler.GetStatus()
	status := CellStatus{
		IsRecovering: !cell.isStarted, Servers: make([]ServerStatus, 0, len(source.Servers)),
		RunningCount: source.RunningCount, QueuedCount: source.QueuedCount, PausedCount: source.PausedCount,
		YieldedCount:   source.YieldedCount,
		AdmissionCount: source.AdmissionCount, RefusalCount: source.RefusalCount,
		PreemptionCount: source.PreemptionCount, EjectionCount: cell.ejectionCount,
		HeadroomCount: source.HeadroomCount, TokenInterval: source.TokenInterval, ReleaseDelay: source.ReleaseDelay,
		ClaimedSlotCount: source.ClaimedSlotCount, PinnedSlotCount: source.PinnedSlotCount,
		KVLimitedSlotCount: source.KVLimitedSlotCount, Latencies: make([]latency.Summary, 0, len(source.Servers)),
	}
	for _, usage := range cell.addHeldServers(source.Servers) {
		entry := ServerStatus{URL: usage.Name, State: ServerDraining, SlotCounts: SlotCounts{
			Short: usage.ShortCount, Long: usage.LongCount, Free: usage.FreeCount, Blocked: usage.BlockedCount,
		}}
		server := cell.serversByURL[usage.Name]
		if server != nil && !server.isActive() {
			entry.Free, entry.Blocked = 0, server.capacity.CountHeldSlots()
			if source.QueuedCount+source.PausedCount+source.YieldedCount > 0 { // A drain must not end between two attempts.
				entry.Blocked += max(0, server.lastResortLimit-entry.Short-entry.Long)
			}
		}
		if server != nil && server.isOwned {
			entry.Fault = server.findFault(cell.now)
			entry.Free += server.leasedCount
			withheldCount := max(0, server.capacity.SlotCount-entry.Short-entry.Long-entry.Free-entry.Blocked)
			if server.isActive() {
				entry.State = serverStates[server.state]
			} else if !server.IsDraining {
				entry.State = ServerDown
			}
			if entry.State == ServerHealthy {
				entry.Blocked += withheldCount
			} else {
				entry.Down = withheldCount
			}
		}
		status.Slots.AddCounts(entry.SlotCounts)
		status.Servers = append(status.Servers, entry)
		status.Latencies = append(status.Latencies, usage.Latency)
	}
	return status
}

// addHeldServers inserts into sorted the removed servers on which only a deposed leader's attempts may still run.
func (cell *Cell) addHeldServers(sorted []scheduler.ServerStatus) []scheduler.ServerStatus {
	for _, server := range cell.servers {
		if server.isOwned || !server.capacity.HasHeldSlots() {
			continue
		}
		index, isListed := slices.BinarySearchFunc(sorted, server.URL, func(usage scheduler.ServerStatus, url string) int {
			return cmp.Compare(usage.Name, url)
		})
		if !isListed {
			sorted = slices.Insert(sorted, index, scheduler.ServerStatus{Name: server.URL})
		}
	}
	return sorted
}

// ListFailedServers returns the URLs of the servers that are out of service, in a stable order.
func (cell *Cell) ListFailedServers() (down, ejected []string) {
	for _, server := range cell.servers {
		switch {
		case !server.isOwned || server.state == capacity.StateClosed:
		case server.state == capacity.StateDown:
			down = append(down, server.URL)
		default:
			ejected = append(ejected, server.URL)
		}
	}
	return down, ejected
}

// HasVerifiedCapacity reports whether the cell grants slots and has a server that passes its health checks.
// An ejected server counts: without requests it would never return to service.
func (cell *Cell) HasVerifiedCapacity() bool {
	return cell.isStarted && slices.ContainsFunc(cell.servers, func(server *server) bool {
		return server.isActive() && server.isVerified && server.state != capacity.StateDown
	})
}
