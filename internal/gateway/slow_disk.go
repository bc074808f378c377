package gateway

import (
	"context"
	"fmt"
	"sync"

	"lengthwise/internal/cluster/diskspeed"
)

// monitorDiskSpeed must precede every use of options.FS.
func monitorDiskSpeed(options *Options) (stop func()) {
	monitor, logger := new(diskspeed.Monitor), options.Logger
	options.diskSpeed, options.FS = monitor, monitor.WrapFS(options.FS)
	ctx, cancel := context.WithCancel(context.Background())
	var worker sync.WaitGroup
	worker.Go(func() { monitor.LogChanges(ctx, logger) })
	return func() {
		cancel()
		worker.Wait()
	}
}

// addSlowDisk adds a likely cause to the reason for which the replica is not ready. A slow disk alone is no such reason.
func (replica *replica) addSlowDisk(reason error) error {
	if diskError := replica.options.diskSpeed.Check(); reason != nil && diskError != nil {
		return fmt.Errorf("%w; %w", reason, diskError)
	}
	return reason
}
