package gateway

import (
	"fmt"

	"lengthwise/internal/cluster/store"
	"lengthwise/internal/request"
	"lengthwise/internal/usage"
)

// usageRecorders holds nil for each record that is off.
type usageRecorders struct {
	log           *usage.Log
	callerMetrics *usage.CallerMetrics
}

// startUsageRecorders precedes startReplication, so that the log is open for as long as results are applied.
func (replica *replica) startUsageRecorders() (err error) {
	configured := replica.config.Usage
	if configured.CallerMetrics {
		replica.usage.callerMetrics = usage.NewCallerMetrics(replica.registry)
	}
	if configured.LogDirectory == "" {
		return nil
	}
	replica.usage.log, err = usage.OpenLog(usage.LogOptions{
		Directory: configured.LogDirectory, MaxBytes: int64(configured.MaxLogBytes),
		ReplicaName: replica.addresses.Name, Registerer: replica.registry, Logger: replica.options.Logger,
	})
	if err != nil {
		return fmt.Errorf("usage.log_directory: %w", err)
	}
	replica.addCloser("usage log", replica.usage.log.Close)
	return nil
}

// recordUsage is part of the store's Options.OnProgress.
func (replica *replica) recordUsage(progress store.Progress) {
	summary, recorders := progress.Summary, replica.usage
	if !summary.IsFinished() {
		return
	}
	if recorders.log != nil {
		recorders.log.Append(usage.NewLine(summary, progress.TokenCount, progress.FinishedCount))
	}
	if recorders.callerMetrics != nil && replica.isLeader(request.ID(summary.Id).Shard()) {
		recorders.callerMetrics.RecordResult(summary, progress.TokenCount)
	}
}

// recordForwardedCall is executor.Options.RecordForwardedCall. Only this replica knows of the call, so its line has
// no sequence number.
func (replica *replica) recordForwardedCall(summary *request.Summary) {
	replica.recorder.RecordResult(summary, 0)
	if log := replica.usage.log; log != nil {
		log.Append(usage.NewLine(summary, 0, 0))
	}
	if metrics := replica.usage.callerMetrics; metrics != nil {
		metrics.RecordResult(summary, 0)
	}
}
