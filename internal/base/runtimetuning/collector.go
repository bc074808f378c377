package runtimetuning

import (
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"sync/atomic"
)

const (
	// minHeapGrowth is the least allocation between two collections.
	minHeapGrowth = 96 << 20
	// shortageHeapGrowth replaces it while the process is short of CPU time. A collection then delays every call, and
	// the clients open further connections meanwhile, which make the next collection longer.
	shortageHeapGrowth = 384 << 20
	// goalFactor is the distance of the runtime's heap goal, as a multiple of the growth at which a collection starts.
	goalFactor = 2
)

// collectorController starts each collection long before the runtime's heap goal. The runtime starts one as late as it
// can, and then makes every goroutine that allocates help with marking, even while it holds a lock. See journal/scale.md.
type collectorController struct {
	samples      []metrics.Sample
	percent      int
	isShortOfCPU bool
	// cycleCount is the number of collections that had ended at the last sample.
	cycleCount uint64
	// baseAllocatedBytes is the total allocation at the first sample after that collection.
	baseAllocatedBytes uint64
	isCollecting       atomic.Bool
}

func newCollectorController() *collectorController {
	return &collectorController{
		samples: []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/gc/heap/allocs:bytes"}, {Name: "/gc/cycles/total:gc-cycles"}},
	}
}

func (controller *collectorController) update(isShortOfCPU bool) {
	controller.isShortOfCPU = isShortOfCPU
	metrics.Read(controller.samples)
	liveBytes := controller.samples[0].Value.Uint64()
	if percent := goalFactor * controller.computeGCPercent(liveBytes); percent != controller.percent {
		controller.percent = percent
		debug.SetGCPercent(percent)
	}
	isDue := controller.addSample(liveBytes, controller.samples[1].Value.Uint64(), controller.samples[2].Value.Uint64())
	if isDue && !controller.isCollecting.Swap(true) {
		go func() {
			runtime.GC()
			controller.isCollecting.Store(false)
		}()
	}
}

// addSample reports whether a collection is due.
func (controller *collectorController) addSample(liveBytes, allocatedBytes, cycleCount uint64) bool {
	if cycleCount != controller.cycleCount {
		controller.cycleCount, controller.baseAllocatedBytes = cycleCount, allocatedBytes
	}
	growthBytes := liveBytes * uint64(controller.computeGCPercent(liveBytes)) / 100
	return liveBytes > 0 && allocatedBytes-controller.baseAllocatedBytes >= growthBytes
}

// computeGCPercent returns the heap growth between two collections. It is a multiple of 100, because each change stops the world.
func (controller *collectorController) computeGCPercent(liveBytes uint64) int {
	const maxMultiple = 8
	growthBytes := uint64(minHeapGrowth)
	if controller.isShortOfCPU {
		growthBytes = shortageHeapGrowth
	}
	return 100 * int(max(1, min(maxMultiple, growthBytes/max(liveBytes, 1))))
}
