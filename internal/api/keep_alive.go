package api

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"lengthwise/internal/base/timing"
	"lengthwise/internal/base/wakeup"
)

// idlePartitionCount divides the streams, so that the keep-alives of paused ones are not sent in one burst.
const idlePartitionCount = 5

// activity tracks whether one stream needs a keep-alive.
type activity struct {
	// hasWritten records a write since the last scan.
	hasWritten atomic.Bool
	// idleSignals receives a value after a scan interval without a write.
	idleSignals chan struct{}
	partition   int
}

func (activity *activity) signalIdle() {
	wakeup.Send(activity.idleSignals)
}

// idleScanner finds idle streams with a periodic scan. A timer per stream would wake each active one too.
type idleScanner struct {
	mutex      sync.Mutex
	partitions [idlePartitionCount]map[*activity]struct{}
	addedCount int
}

func (scanner *idleScanner) add(added *activity) {
	scanner.mutex.Lock()
	defer scanner.mutex.Unlock()
	scanner.addedCount++
	added.idleSignals, added.partition = make(chan struct{}, 1), scanner.addedCount%idlePartitionCount
	if scanner.partitions[added.partition] == nil {
		scanner.partitions[added.partition] = map[*activity]struct{}{}
	}
	scanner.partitions[added.partition][added] = struct{}{}
}

func (scanner *idleScanner) remove(removed *activity) {
	scanner.mutex.Lock()
	defer scanner.mutex.Unlock()
	delete(scanner.partitions[removed.partition], removed)
}

// run scans every stream once per interval.
func (scanner *idleScanner) run(ctx context.Context, interval time.Duration) {
	partition := 0
	timing.RunPeriodically(ctx, max(interval/idlePartitionCount, time.Millisecond), func() {
		scanner.signalIdle(partition)
		partition = (partition + 1) % idlePartitionCount
	})
}

func (scanner *idleScanner) signalIdle(partition int) {
	scanner.mutex.Lock()
	defer scanner.mutex.Unlock()
	for scanned := range scanner.partitions[partition] {
		if !scanned.hasWritten.Swap(false) {
			scanned.signalIdle()
		}
	}
}
