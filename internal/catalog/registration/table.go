package registration

import (
	"maps"
	"sync"
	"time"

	"lengthwise/internal/config"
)

const (
	// maxLeaseCount bounds the memory of a Table.
	maxLeaseCount = 100_000
	// expiryInterval is the period of the search for expired leases.
	expiryInterval = time.Second
)

// Table holds the leases that a replica has received. The zero value is ready for use, and it is safe for concurrent use.
//
// Leases age by a clock that only renewals advance. If none arrives, the path to the replicas has probably failed rather
// than every sidecar, so no lease expires.
type Table struct {
	mutex  sync.Mutex
	leases map[leaseKey]heldLease
	// version rises with each change of a list.
	version            uint64
	clock, expiryClock time.Duration
	receiveTime        time.Time
}

type leaseKey struct{ model, url string }

type heldLease struct {
	Lease
	renewalClock time.Duration
}

// Status is a snapshot of a Table.
type Status struct {
	Version    uint64
	LeaseCount int
	// Clock is the time by which leases age.
	Clock time.Duration
	// ReceiveTime is that of the last lease, or zero.
	ReceiveTime time.Time
}

// ApplyLeases takes normalized leases. Unless advancesClock is set, the others do not age.
func (table *Table) ApplyLeases(now time.Time, leases []Lease, advancesClock bool) {
	table.mutex.Lock()
	defer table.mutex.Unlock()
	if table.leases == nil {
		table.leases = map[leaseKey]heldLease{}
	} else if advancesClock {
		table.clock += min(max(0, now.Sub(table.receiveTime)), RenewalInterval)
	}
	table.receiveTime = now
	for _, lease := range leases {
		table.applyLease(lease)
	}
	if count := len(table.leases); table.clock-table.expiryClock >= expiryInterval {
		table.expiryClock = table.clock
		maps.DeleteFunc(table.leases, func(_ leaseKey, held heldLease) bool {
			return table.clock-held.renewalClock > LeaseDuration
		})
		table.version += uint64(count - len(table.leases))
	}
}

func (table *Table) applyLease(lease Lease) {
	key := leaseKey{lease.Model, lease.URL}
	switch held, exists := table.leases[key]; {
	case lease.IsReleased && exists && held.Instance == lease.Instance:
		delete(table.leases, key)
		table.version++
	case !lease.IsReleased && (exists || len(table.leases) < maxLeaseCount):
		if table.leases[key] = (heldLease{lease, table.clock}); held.Lease != lease {
			table.version++
		}
	}
}

// isFull reports whether lease would be ignored for lack of room.
func (table *Table) isFull(lease Lease) bool {
	table.mutex.Lock()
	defer table.mutex.Unlock()
	_, exists := table.leases[leaseKey{lease.Model, lease.URL}]
	return !exists && !lease.IsReleased && len(table.leases) >= maxLeaseCount
}

// GetStatus returns a snapshot that no later result of ListServers precedes.
func (table *Table) GetStatus() Status {
	table.mutex.Lock()
	defer table.mutex.Unlock()
	return Status{table.version, len(table.leases), table.clock, table.receiveTime}
}

// ListServers returns the servers that have registered for a pool, in no order.
func (table *Table) ListServers(model string) (servers []config.Server) {
	table.mutex.Lock()
	defer table.mutex.Unlock()
	for key, held := range table.leases {
		if key.model == model {
			servers = append(servers, held.getServer())
		}
	}
	return servers
}
