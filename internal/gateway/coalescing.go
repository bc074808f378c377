package gateway

import (
	"runtime"
	"time"

	"lengthwise/internal/config"
)

const (
	// coalescingInterval leaves room for the commit within 250 ms between a long stream's chunks.
	coalescingInterval = 200 * time.Millisecond
	// coalescingTokenRate is the number of tokens per second and core at which
	// relaying them singly takes about a quarter of the CPU.
	coalescingTokenRate = 8000
)

// updateCoalescing batches the reads of long streams while the replica is under
// CPU pressure. It measures pressure by the token rate, which, unlike CPU use,
// does not fall once coalescing is on.
func (pools *poolSet) updateCoalescing() {
	threshold := float64(coalescingTokenRate * runtime.GOMAXPROCS(0))
	if pools.isCoalescing {
		threshold /= 2
	}
	pools.isCoalescing = pools.coalescing == config.CoalescingAlways ||
		pools.coalescing != config.CoalescingNever && pools.estimateTokenRate() > threshold
	var interval time.Duration
	if pools.isCoalescing {
		interval = coalescingInterval
	}
	for _, pool := range pools.byModel {
		pool.upstream.SetCoalescing(interval)
	}
}

func (pools *poolSet) estimateTokenRate() (tokensPerSecond float64) {
	for _, pool := range pools.byModel {
		if status := pool.upstream.GetStatus(); status.TokenInterval > 0 {
			tokensPerSecond += float64(status.StreamCount) / status.TokenInterval.Seconds()
		}
	}
	return tokensPerSecond
}
