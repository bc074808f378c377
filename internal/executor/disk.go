package executor

import (
	"sync"
	"sync/atomic"
	"time"
)

// diskReportLifetime is how long a replica counts as full after its last report.
const diskReportLifetime = 5 * monitorInterval

// diskTracker knows which replicas have a nearly full disk. Every replica
// stores every request, so new work needs space on a majority.
type diskTracker struct {
	isLocalFull    atomic.Bool
	isMajorityFull atomic.Bool

	mutex       sync.Mutex
	reportTimes map[string]time.Time
}

// SetDiskFull sets whether this replica's disk is nearly full. While it is,
// requests that arrive here or at a shard led here are refused.
func (service *Service) SetDiskFull(isFull bool) { service.disks.isLocalFull.Store(isFull) }

func (disks *diskTracker) handleReport(from string, _ []byte) {
	disks.mutex.Lock()
	defer disks.mutex.Unlock()
	disks.reportTimes[from] = time.Now()
}

func (service *Service) exchangeDiskReports() {
	disks, members := &service.disks, service.options.Node.GetMembers()
	disks.mutex.Lock()
	defer disks.mutex.Unlock()
	fullCount := 0
	for _, member := range members {
		if disks.isLocalFull.Load() {
			service.options.Transport.Send(member.Name, kindDiskFull, nil)
		}
		if time.Since(disks.reportTimes[member.Name]) < diskReportLifetime {
			fullCount++
		}
	}
	disks.isMajorityFull.Store(fullCount > 0 && 2*fullCount >= len(members))
}
