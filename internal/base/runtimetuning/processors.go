package runtimetuning

import "math"

const (
	// windowSampleCount is the number of samples whose mean sets the number of processors.
	windowSampleCount = 30
	// minProcessorCount leaves a processor for the network while another runs a long task.
	minProcessorCount = 2
	// minHoldingUsage is the number of cores in use from which holding a processor saves more than it costs.
	minHoldingUsage = 0.05
	// maxUtilization is the share of the processors in use above which goroutines begin to queue.
	maxUtilization = 0.8
	// syncProcessorCount is the time for which the log's syncs keep a processor without using its core.
	syncProcessorCount = 0.5
	// shrinkMargin keeps a load near a threshold from changing the count in each window, which stops the world.
	shrinkMargin = 1.1
)

// usageSample describes one sampleInterval.
type usageSample struct {
	coreCount    float64
	isShortOfCPU bool
	// isCollecting makes coreCount meaningless, because a collection uses every idle processor.
	isCollecting bool
}

// processorController adds processors at the first sign of need, and returns them after a window.
type processorController struct {
	limit, count int
	// isHolding asks for a processorHolder.
	isHolding, mayHold bool
	totalUsage         float64
	sampleCount        int
}

// computeCount leaves half of the processors idle, and adds one for the log's syncs.
func (controller *processorController) computeCount(usage float64) int {
	return min(max(int(math.Ceil(2*usage))+1, minProcessorCount), controller.limit)
}

// addSample reports whether count or isHolding has changed.
func (controller *processorController) addSample(sample usageSample) bool {
	previous := *controller
	switch {
	case sample.isShortOfCPU:
		controller.count, controller.isHolding = max(controller.limit, minProcessorCount), false
	case sample.isCollecting:
		return false
	case sample.coreCount > maxUtilization*(float64(controller.count)-syncProcessorCount):
		// Busy processors would not take over the held one's timers in time.
		controller.count, controller.isHolding = controller.computeCount(sample.coreCount), false
	default:
		controller.totalUsage += sample.coreCount
		if controller.sampleCount++; controller.sampleCount < windowSampleCount {
			return false
		}
		usage := controller.totalUsage / windowSampleCount
		controller.count = min(max(controller.count, controller.computeCount(usage)), controller.computeCount(shrinkMargin*usage))
		controller.isHolding = controller.mayHold && usage >= minHoldingUsage
	}
	controller.totalUsage, controller.sampleCount = 0, 0
	return controller.count != previous.count || controller.isHolding != previous.isHolding
}
