package runtimetuning

import (
	"context"
	"os"
	"runtime/debug"
	"runtime/metrics"

	"lengthwise/internal/base/timing"
)

// LimitMemory makes the collector keep the process within boundBytes until ctx ends, unless GOMEMLIMIT is set.
// The bound lets the heap double between collections, so half of it is a reserve for work that exceeds a budget.
func LimitMemory(ctx context.Context, boundBytes int64) {
	if os.Getenv("GOMEMLIMIT") != "" {
		return
	}
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/memory/classes/heap/stacks:bytes"}}
	var limit int64
	timing.RunPeriodically(ctx, sampleInterval, func() {
		metrics.Read(samples)
		usedBytes := int64(samples[0].Value.Uint64() + samples[1].Value.Uint64())
		if next := computeMemoryLimit(boundBytes, usedBytes); next != limit { // Each change stops the world.
			limit = next
			debug.SetMemoryLimit(limit)
		}
	})
}

// computeMemoryLimit leaves an eighth of the bound to what the runtime does not count. The limit stays a quarter above
// usedBytes, because closer to it the collector would run continuously and take half of the CPU.
func computeMemoryLimit(boundBytes, usedBytes int64) int64 {
	const stepBytes = 64 << 20
	return max(boundBytes-boundBytes/8, (usedBytes+usedBytes/4)/stepBytes*stepBytes+stepBytes)
}
