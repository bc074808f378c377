package gateway

import (
	"cmp"
	"context"
	"errors"
	"time"

	"lengthwise/internal/admin"
	"lengthwise/internal/transport"
)

const (
	healthInterval     = 250 * time.Millisecond
	drainPollInterval  = 10 * time.Millisecond
	defaultMinFreeDisk = 512 << 20
)

var (
	errDraining = errors.New("replica is shutting down")
	errProbing  = errors.New("continuation probe is running")
)

// CheckReady returns nil if the replica can accept and run a request.
func (replica *replica) CheckReady() error {
	switch {
	case replica.isDraining.Load():
		return errDraining
	case replica.pools.isProbing():
		return errProbing
	default:
		return cmp.Or(replica.executor.CheckReady(), replica.cells.CheckReady())
	}
}

func (replica *replica) startMonitors() error {
	replica.startWorker(replica.monitorHealth)
	replica.startWorker(replica.monitorTopology)
	return nil
}

// monitorHealth keeps leadership and new work away from a replica that cannot serve them.
func (replica *replica) monitorHealth(ctx context.Context) {
	wasDiskFull := false
	repeatUntilDone(ctx, healthInterval, func() {
		isDiskFull := replica.GetDiskStatus().IsFull
		if isDiskFull != wasDiskFull {
			replica.options.Logger.Warn("free disk space crossed limits.min_free_disk", "refusing_requests", isDiskFull)
		}
		wasDiskFull = isDiskFull
		replica.executor.SetDiskFull(isDiskFull)
		if !replica.isDraining.Load() {
			replica.node.SetLeadershipEligible(!isDiskFull && !replica.cells.IsIsolated())
		}
		replica.pools.updateCoalescing()
	})
}

// GetDiskStatus implements admin.Replica.
func (replica *replica) GetDiskStatus() admin.DiskStatus {
	usage, err := replica.directory.fs.GetDiskUsage(replica.directory.path)
	if err != nil {
		return admin.DiskStatus{} // The file system does not report its usage.
	}
	minFreeBytes := cmp.Or(uint64(replica.config.Limits.MinFreeDisk), min(defaultMinFreeDisk, usage.TotalBytes/4))
	return admin.DiskStatus{FreeBytes: usage.AvailBytes, TotalBytes: usage.TotalBytes, IsFull: usage.AvailBytes < minFreeBytes}
}

// drain fails readiness and hands over leadership within shutdown_grace. It
// first lets generations that a leader change would fail, and the connected
// clients' replies, finish during four fifths of that time.
func (replica *replica) drain() {
	replica.isDraining.Store(true)
	start, grace := time.Now(), replica.config.ShutdownGrace
	replyDeadline := start.Add(grace * 4 / 5)
	waitUntil(replyDeadline, func() bool { return replica.holdsForAllShards(replica.executor.IsTransferSafe) })
	waitUntil(start.Add(grace*19/20), func() bool {
		replica.node.SetLeadershipEligible(false)
		return !replica.hasSuccessor() || replica.holdsForAllShards(func(shard int) bool { return !replica.isLeader(shard) })
	})
	waitUntil(replyDeadline, func() bool { return replica.clientAPI.GetStatus().StreamCount == 0 })
}

// hasSuccessor reports whether a majority remains connected without this replica.
func (replica *replica) hasSuccessor() bool {
	connectedCount := 0
	for _, peer := range replica.transport.GetStatus() {
		if peer.State == transport.Connected {
			connectedCount++
		}
	}
	return 2*connectedCount > len(replica.node.GetMembers())
}

func (replica *replica) holdsForAllShards(predicate func(shard int) bool) bool {
	for shard := range replica.config.ShardCount {
		if !predicate(shard) {
			return false
		}
	}
	return true
}

// waitUntil polls condition until it holds or deadline passes.
func waitUntil(deadline time.Time, condition func() bool) {
	for !condition() && time.Now().Before(deadline) {
		time.Sleep(drainPollInterval)
	}
}

// repeatUntilDone calls step now and after each interval until ctx ends.
func repeatUntilDone(ctx context.Context, interval time.Duration, step func()) {
	for ticks := time.Tick(interval); ; {
		step()
		select {
		case <-ticks:
		case <-ctx.Done():
			return
		}
	}
}
