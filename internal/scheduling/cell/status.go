package cell

import (
	"cmp"
	"slices"
	"time"
)

// Status is a snapshot of one replica's Service.
type Status struct {
	// Cells lists the hosted cells by model and index.
	Cells []CellStatus `json:"cells"`
	// RefusalCount counts refused Reserve calls, MoveCount tickets that changed cell, and SnapshotCount link generations.
	RefusalCount  uint64 `json:"refusal_count"`
	MoveCount     uint64 `json:"move_count"`
	SnapshotCount uint64 `json:"snapshot_count"`
	IsIsolated    bool   `json:"is_isolated"`
}

// CellStatus is a snapshot of one cell. Its counters start at zero in each epoch.
type CellStatus struct {
	Model        string `json:"model"`
	Index        int    `json:"index"`
	Shard        int    `json:"shard"`
	Epoch        uint64 `json:"epoch"`
	IsRecovering bool   `json:"is_recovering"`
	// Slots is the sum over Servers, which is sorted by URL.
	Slots   SlotCounts     `json:"slots"`
	Servers []ServerStatus `json:"servers"`
	// QueuedCount counts jobs that wait for their first start, and PausedCount all other waiting jobs.
	RunningCount    int    `json:"running_count"`
	QueuedCount     int    `json:"queued_count"`
	PausedCount     int    `json:"paused_count"`
	AdmissionCount  uint64 `json:"admission_count"`
	RefusalCount    uint64 `json:"refusal_count"`
	PreemptionCount uint64 `json:"preemption_count"`
	EjectionCount   uint64 `json:"ejection_count"`
	// HeadroomCount, TokenInterval and ReleaseDelay are the scheduler's learned values.
	HeadroomCount int           `json:"headroom_count"`
	TokenInterval time.Duration `json:"token_interval_ns"`
	ReleaseDelay  time.Duration `json:"release_delay_ns"`
}

// ServerStatus is the state of one server and the use of its slots.
type ServerStatus struct {
	URL   string      `json:"url"`
	State ServerState `json:"state"`
	SlotCounts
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

// GetStatus returns a snapshot. Its cost depends on the number of servers in hosted cells, not of jobs.
func (service *Service) GetStatus() Status {
	status := Status{
		RefusalCount: service.refusalCount.Load(), MoveCount: service.moveCount.Load(),
		SnapshotCount: service.snapshotCount.Load(), IsIsolated: service.IsIsolated(),
	}
	for _, hosted := range service.listCells() {
		if hosted.ctx.Err() == nil {
			status.Cells = append(status.Cells, hosted.getStatus())
		}
	}
	slices.SortFunc(status.Cells, func(left, right CellStatus) int {
		return cmp.Or(cmp.Compare(left.Model, right.Model), cmp.Compare(left.Index, right.Index))
	})
	return status
}

func (cell *cell) getStatus() CellStatus {
	cell.mutex.Lock()
	defer cell.mutex.Unlock()
	source := cell.scheduler.GetStatus()
	status := CellStatus{
		Model: cell.model, Index: cell.index, Shard: cell.getShard(len(cell.links)), Epoch: cell.epoch, IsRecovering: cell.isRecovering(),
		Servers:      make([]ServerStatus, 0, len(source.Servers)),
		RunningCount: source.RunningCount, QueuedCount: source.QueuedCount, PausedCount: source.PausedCount,
		AdmissionCount: source.AdmissionCount, RefusalCount: source.RefusalCount,
		PreemptionCount: source.PreemptionCount, EjectionCount: cell.ejectionCount,
		HeadroomCount: source.HeadroomCount, TokenInterval: source.TokenInterval, ReleaseDelay: source.ReleaseDelay,
	}
	for _, usage := range source.Servers {
		entry := ServerStatus{URL: usage.Name, State: ServerDraining, SlotCounts: SlotCounts{
			Short: usage.ShortCount, Long: usage.LongCount, Free: usage.FreeCount, Blocked: usage.BlockedCount,
		}}
		if server := cell.servers[usage.Name]; server != nil && server.isOwned {
			entry.Down = max(0, server.Slots-entry.Short-entry.Long-entry.Free-entry.Blocked)
			if !server.Draining {
				entry.State = server.state
			}
		}
		status.Slots.AddCounts(entry.SlotCounts)
		status.Servers = append(status.Servers, entry)
	}
	return status
}
