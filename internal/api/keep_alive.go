package api

import (
	"context"
	"sync"
	"sync/atomic"
	"time"
)

// activity tracks whether one stream needs a keep-alive.
type activity struct {
	// hasWritten records a write since the last scan.
	hasWritten atomic.Bool
	// idleSignals receives a value after a scan interval without a write.
	idleSignals chan struct{}
}

// idleScanner finds idle streams with one periodic scan. A timer per stream would wake each active one too.
type idleScanner struct {
	mutex      sync.Mutex
	activities map[*activity]struct{}
}

func (scanner *idleScanner) add(added *activity) {
	added.idleSignals = make(chan struct{}, 1)
	scanner.mutex.Lock()
	defer scanner.mutex.Unlock()
	scanner.activities[added] = struct{}{}
}

func (scanner *idleScanner) remove(removed *activity) {
	scanner.mutex.Lock()
	defer scanner.mutex.Unlock()
	delete(scanner.activities, removed)
}

func (scanner *idleScanner) run(ctx context.Context, interval time.Duration) {
	for ticks := time.Tick(interval); ; {
		select {
		case <-ticks:
			scanner.signalIdle()
		case <-ctx.Done():
			return
		}
	}
}

func (scanner *idleScanner) signalIdle() {
	scanner.mutex.Lock()
	defer scanner.mutex.Unlock()
	for scanned := range scanner.activities {
		if scanned.hasWritten.Swap(false) {
			continue
		}
		select {
		case scanned.idleSignals <- struct{}{}:
		default:
		}
	}
}
