package runtimetuning

import (
	"fmt"
	"runtime"
	"testing"
	"time"

	"lengthwise/internal/testing/testutil"
)

func TestProcessorCountRisesAtOnceAndFallsAfterAWindow(t *testing.T) {
	controller := processorController{limit: 8, count: 8}
	for _, step := range []struct {
		name                       string
		usage                      float64
		sampleCount, expectedCount int
	}{
		{"light load for part of a window", 0.3, windowSampleCount - 1, 8},
		{"light load for a whole window", 0.3, 1, minProcessorCount},
		{"one busy sample", 1.3, 1, 4},
		{"a second busy sample", 3.3, 1, 8},
		{"moderate load", 1.25, windowSampleCount, 4},
		{"a checkpoint", 2.25, 2, 4},
		{"the same load stays", 1.25, 3*windowSampleCount - 2, 4},
		{"load just above a threshold", 1.55, windowSampleCount, 5},
		{"load just below it", 1.45, windowSampleCount, 5},
		{"saturation", 8, 3 * windowSampleCount, 8},
	} {
		for range step.sampleCount {
			controller.addSample(usageSample{coreCount: step.usage})
		}
		testutil.ExpectEqual(t, step.name, step.expectedCount, controller.count)
	}
}

func TestCollectionAddsProcessorsOnlyInAShortage(t *testing.T) {
	controller := processorController{limit: 8, count: 4}
	for range 2 * windowSampleCount {
		testutil.ExpectEqual(t, "count has changed", false, controller.addSample(usageSample{coreCount: 4, isCollecting: true}))
	}
	controller.addSample(usageSample{coreCount: 4, isCollecting: true, isShortOfCPU: true})
	testutil.ExpectEqual(t, "count", 8, controller.count)
}

func TestSingleProcessorStaysSingle(t *testing.T) {
	controller := processorController{limit: 1, count: 1}
	for range 2 * windowSampleCount {
		testutil.ExpectEqual(t, "count has changed", false, controller.addSample(usageSample{}))
	}
}

func TestShortageOnSharedCoreEndsHoldingAndKeepsTwoProcessors(t *testing.T) {
	controller := processorController{limit: 1, count: 1, mayHold: true}
	for _, isShortOfCPU := range []bool{false, true, false} {
		for range windowSampleCount {
			controller.addSample(usageSample{coreCount: 0.3, isShortOfCPU: isShortOfCPU})
		}
		testutil.ExpectEqual(t, "isHolding", !isShortOfCPU, controller.isHolding)
		testutil.ExpectEqual(t, "second working processor", isShortOfCPU, controller.count == 2)
	}
}

func TestOnlySmallHeapsGrowFurther(t *testing.T) {
	computeGCPercent := new(collectorController).computeGCPercent
	shortage := collectorController{isShortOfCPU: true}
	testutil.ExpectEqual(t, "percent for 64 MiB in a shortage", 600, shortage.computeGCPercent(64<<20))
	testutil.ExpectEqual(t, "percent for 2 GiB in a shortage", 100, shortage.computeGCPercent(2<<30))
	for liveBytes, expected := range map[uint64]int{0: 800, 24 << 20: 400, 64 << 20: 100, 2 << 30: 100} {
		testutil.ExpectEqual(t, fmt.Sprint("percent for live bytes ", liveBytes), expected, computeGCPercent(liveBytes))
	}
}

func TestCollectionIsDueAfterTheGrowthSinceTheLastOne(t *testing.T) {
	var controller collectorController
	for _, step := range []struct {
		name                              string
		liveMiB, allocatedMiB, cycleCount uint64
		isDue                             bool
	}{
		{"before the first collection", 0, 3, 0, false},
		{"a small heap", 24, 100, 1, false},
		{"that heap has doubled", 24, 124, 1, false},
		{"it has grown by the minimum", 24, 196, 1, true},
		{"a large heap", 800, 5000, 2, false},
		{"that heap has nearly doubled", 800, 5799, 2, false},
		{"it has doubled", 800, 5800, 2, true},
	} {
		testutil.ExpectEqual(t, step.name, step.isDue, controller.addSample(step.liveMiB<<20, step.allocatedMiB<<20, step.cycleCount))
	}
}

func TestProcessorIsHeldOnlyUnderModerateLoad(t *testing.T) {
	controller := processorController{limit: 8, count: 8, mayHold: true}
	for _, step := range []struct {
		name        string
		usage       float64
		sampleCount int
		isHolding   bool
	}{
		{"idle", 0.01, windowSampleCount, false},
		{"a short task", 0.5, 1, false},
		{"idle for the rest of that window", 0.01, windowSampleCount - 1, false},
		{"moderate load", 0.3, windowSampleCount, true},
		{"one busy sample", 1.5, 1, false},
		{"moderate load again", 0.3, windowSampleCount, true},
		{"idle again", 0.01, windowSampleCount, false},
	} {
		for range step.sampleCount {
			controller.addSample(usageSample{coreCount: step.usage})
		}
		testutil.ExpectEqual(t, step.name, step.isHolding, controller.isHolding)
	}
}

// With the only processor held, the test proceeds only if the holder is preempted. It hangs if a holder outlives release.
func TestHeldProcessorBlocksNeitherTimersNorCollections(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	var holder processorHolder
	var before, after runtime.MemStats
	goroutineCount := runtime.NumGoroutine()
	runtime.ReadMemStats(&before)
	holder.hold()
	holder.hold()
	time.Sleep(time.Millisecond)
	runtime.GC()
	runtime.ReadMemStats(&after)
	testutil.ExpectEqual(t, "collections", before.NumForcedGC+1, after.NumForcedGC)
	for holder.release(); runtime.NumGoroutine() > goroutineCount; {
		time.Sleep(time.Millisecond)
	}
}
