package executor

import (
	"sync"
	"sync/atomic"
	"time"

	"lengthwise/internal/cluster/transport"
)

// diskReportLifetime is how long a replica counts as full after its last report.
const diskReportLifetime = 5 * monitorInterval

// diskTracker knows which replicas have a nearly full disk. Every replica
// stores every request, so new work needs space on a majority, and so does the output of accepted work.
type diskTracker struct {
	isLocalFull      atomic.Bool
	isLocalExhausted atomic.Bool
	isMajorityFull   atomic.Bool

	mutex   sync.Mutex
	reports map[string]diskReport
	// isOutputPaused is set while the replicas that can store more are no majority.
	isOutputPaused bool
}

// diskReport is a received transport.KindDiskFull message, which has a payload if the disk is exhausted.
type diskReport struct {
	receiveTime time.Time
	isExhausted bool
}

// SetDiskFull sets whether this replica's disk is nearly full. While it is, requests that arrive here or at a shard
// led here are refused. A full disk is exhausted if it has no room for the output of accepted requests either.
func (service *Service) SetDiskFull(isFull, isExhausted bool) {
	service.disks.isLocalFull.Store(isFull)
	service.disks.isLocalExhausted.Store(isExhausted)
}

// IsDiskFull reports whether this replica's disk is nearly full.
func (service *Service) IsDiskFull() bool { return service.disks.isLocalFull.Load() }

// IsStorageFull reports whether the disk of this replica, or those of a majority, are nearly full.
func (service *Service) IsStorageFull() bool {
	return service.disks.isLocalFull.Load() || service.disks.isMajorityFull.Load()
}

func (disks *diskTracker) handleReport(from string, payload []byte) {
	disks.mutex.Lock()
	defer disks.mutex.Unlock()
	disks.reports[from] = diskReport{time.Now(), len(payload) > 0}
}

func (service *Service) exchangeDiskReports() {
	disks, members, peers := &service.disks, service.options.Node.GetMembers(), service.options.Transport
	disks.mutex.Lock()
	defer disks.mutex.Unlock()
	var payload []byte
	if disks.isLocalExhausted.Load() {
		payload = []byte{1}
	}
	if disks.isLocalFull.Load() {
		for _, member := range members {
			peers.Send(member.Name, transport.KindDiskFull, payload)
		}
	}
	voters := service.options.Node.GetVoters()
	var fullCount, exhaustedCount, disconnectedCount int
	for _, voter := range voters {
		report := disks.reports[voter]
		isFull := time.Since(report.receiveTime) < diskReportLifetime
		if isFull {
			fullCount++
		}
		if isFull && report.isExhausted {
			exhaustedCount++
		} else if voter != service.name && peers.GetPeerState(voter) != transport.Connected {
			disconnectedCount++ // Its disk may have been the first to fill.
		}
	}
	isPaused := exhaustedCount > 0 && 2*(exhaustedCount+disconnectedCount) >= len(voters)
	if isPaused != disks.isOutputPaused {
		service.options.Logger.Warn("the disk space for running replies has changed", "pausing_replies", isPaused)
	}
	disks.isOutputPaused = isPaused
	disks.isMajorityFull.Store(isPaused || fullCount > 0 && 2*fullCount >= len(voters))
	for leader := range service.listLeaders {
		leader.proposer.setPaused(isPaused)
	}
}
