package gateway

import (
	"cmp"
	"context"
	"errors"
	"time"

	"lengthwise/internal/admin"
	"lengthwise/internal/base/timing"
	"lengthwise/internal/scheduling/cellservice"
)

const (
	healthInterval     = 200 * time.Millisecond
	defaultMinFreeDisk = 512 << 20
	// maxLogPrefillBytes bounds the log's next file, which is written in advance and grows with the recent entries.
	maxLogPrefillBytes = 32 << 20
)

var errDraining = errors.New("replica is shutting down")

// CheckReady returns nil if the replica can accept and run a request. Its own partition need not have a server.
func (replica *replica) CheckReady() error {
	err := replica.checkPartitionReady()
	if errors.Is(err, cellservice.ErrNoCapacity) && replica.routing.CheckReady() == nil {
		return nil
	}
	return err
}

// checkPartitionReady returns nil if the replica can accept and run a request in its own partition.
func (replica *replica) checkPartitionReady() error {
	if err := cmp.Or(replica.checkRecovered(), replica.partitions.CheckMember()); err != nil {
		return err
	}
	switch {
	case replica.isDraining.Load():
		return errDraining
	case replica.cells.IsMostlyIsolated() && replica.hasOtherSources():
		// In a rolling change to servers with a new key, this replica has only one of the keys. Others then lead.
		return replica.executor.CheckReady()
	default:
		return cmp.Or(replica.executor.CheckReady(), replica.cells.CheckReady())
	}
}

// checkReplicaReady returns nil if the replica can read and store requests, whatever the state of the servers.
func (replica *replica) checkReplicaReady() error {
	if replica.isDraining.Load() {
		return errDraining
	}
	return cmp.Or(replica.checkRecovered(), replica.partitions.CheckMember(), replica.executor.CheckRoutable())
}

func (replica *replica) startMonitors() error {
	replica.startWorker(replica.monitorHealth)
	replica.startWorker(replica.monitorResponseBudget)
	replica.startWorker(replica.logReadinessChanges)
	replica.startWorker(replica.commitClientAddress)
	replica.startWorker(replica.saveClocksPeriodically)
	replica.startRepairs()
	replica.startWorker(replica.runners.Run)
	replica.startTopologyMonitors()
	return nil
}

// monitorHealth keeps leadership and new work away from a replica that cannot serve them.
func (replica *replica) monitorHealth(ctx context.Context) {
	wasDiskFull, lastUnknownModel := false, ""
	timing.RunNowAndPeriodically(ctx, healthInterval, func() {
		disk, isDiskExhausted := replica.measureDisk()
		isDiskFull := disk.IsFull
		if isDiskFull != wasDiskFull {
			replica.options.Logger.Warn("free disk space crossed limits.min_free_disk", "refusing_requests", isDiskFull)
		}
		wasDiskFull = isDiskFull
		replica.executor.SetDiskFull(isDiskFull, isDiskExhausted)
		replica.node.SetSaturated(replica.options.Gate.IsSaturated())
		unknownModel := replica.executor.FindUnknownModel()
		if unknownModel != "" && unknownModel != lastUnknownModel {
			replica.options.Logger.Warn("giving up leadership while requests of a model that is not configured here are live",
				"model", unknownModel)
		}
		if lastUnknownModel = unknownModel; !replica.isDraining.Load() {
			replica.node.SetImpaired(replica.cells.IsIsolated())
			replica.node.SetLeadershipEligible(unknownModel == "" &&
				!isDiskFull && !replica.cells.IsMostlyIsolated() && !replica.directory.isDamaged.Load())
		}
		replica.node.SetClientLoad(replica.executor.GetReaderCount() + replica.runners.GetLocalRunner().GetStatus().InheritedCount)
	})
}

func (replica *replica) logReadinessChanges(ctx context.Context) {
	wasReady := false
	timing.RunNowAndPeriodically(ctx, time.Second, func() {
		err := replica.CheckReady()
		switch {
		case err == nil && !wasReady:
			replica.options.Logger.Info("replica is ready")
		case err != nil && wasReady && !errors.Is(err, errDraining):
			replica.options.Logger.Warn("replica is not ready", "reason", err)
		}
		wasReady = err == nil
	})
}

// GetDiskStatus implements admin.Replica.
func (replica *replica) GetDiskStatus() admin.DiskStatus {
	status, _ := replica.measureDisk()
	status.IsSlow = replica.options.diskSpeed.Check() != nil
	return status
}

// measureDisk counts the data that awaits a checkpoint as written. A large limits.min_free_disk leaves
// more room for the accepted requests, so it does not raise the threshold of exhaustion.
func (replica *replica) measureDisk() (status admin.DiskStatus, isExhausted bool) {
	isDamaged := replica.directory.isDamaged.Load()
	usage, err := replica.directory.fs.GetDiskUsage(replica.directory.path)
	if err != nil {
		return admin.DiskStatus{IsDamaged: isDamaged}, false // The file system does not report its usage.
	}
	minFreeBytes := cmp.Or(uint64(replica.getConfig().Limits.MinFreeDisk), min(defaultMinFreeDisk, usage.TotalBytes/4))
	backlogBytes := replica.store.GetBacklogBytes()
	spareBytes := usage.AvailBytes - min(usage.AvailBytes, backlogBytes+min(backlogBytes, maxLogPrefillBytes))
	return admin.DiskStatus{
		FreeBytes: usage.AvailBytes, TotalBytes: usage.TotalBytes, IsFull: spareBytes < minFreeBytes,
		IsDamaged: isDamaged,
	}, spareBytes < min(minFreeBytes, defaultMinFreeDisk, usage.TotalBytes/4)/2
}
