package latency

import (
	"math/rand/v2"
	"testing"
	"time"
)

const millisecond = time.Millisecond

func expectBetween(t *testing.T, name string, actual, lowest, highest time.Duration) {
	t.Helper()
	if actual < lowest || actual > highest {
		t.Errorf("%s: expected %s to %s, actual %s", name, lowest, highest, actual)
	}
}

func TestEstimatePrefill(t *testing.T) {
	type samples struct {
		count, size int
		elapsed     time.Duration
	}
	type bounds [2]time.Duration
	testCases := []struct {
		name        string
		samples     []samples
		size        int
		mean, upper bounds
	}{
		{"no sample", nil, 100, bounds{1, time.Second}, bounds{1, time.Second}},
		{"one sample leaves a wide bound", []samples{{1, 100, time.Second}}, 100,
			bounds{time.Second, time.Second}, bounds{2 * time.Second, 4 * time.Second}},
		{"mean is linear in size", []samples{{100, 1000, 150 * millisecond}, {100, 9000, 550 * millisecond}}, 5000,
			bounds{345 * millisecond, 355 * millisecond}, bounds{350 * millisecond, time.Second}},
		{"bound extrapolates in proportion", []samples{{200, 20, 200 * millisecond}}, 1000,
			bounds{1, 10 * time.Second}, bounds{10 * time.Second, 11 * time.Second}},
		{"cache miss sets the bound", []samples{{1, 12000, 9 * time.Second}, {199, 12000, 100 * millisecond}}, 12000,
			bounds{100 * millisecond, 200 * millisecond}, bounds{9 * time.Second, 10 * time.Second}},
		{"cache miss bounds larger prompts", []samples{{1, 3000, 3 * time.Second}, {199, 12000, 100 * millisecond}}, 12000,
			bounds{1, 200 * millisecond}, bounds{3 * time.Second, 13 * time.Second}},
		{"cache miss does not bound smaller prompts", []samples{{1, 12000, 9 * time.Second}, {199, 100, 100 * millisecond}}, 100,
			bounds{1, 110 * millisecond}, bounds{100 * millisecond, 110 * millisecond}},
		{"outlier expires", []samples{{1, 100, time.Minute}, {512, 100, 100 * millisecond}}, 100,
			bounds{100 * millisecond, 110 * millisecond}, bounds{100 * millisecond, 110 * millisecond}},
		{"smaller prompt than any sample", []samples{{200, 1000, time.Second}}, 0,
			bounds{1, time.Second}, bounds{time.Second, 1100 * millisecond}},
	}
	for _, testCase := range testCases {
		t.Run(testCase.name, func(t *testing.T) {
			var model Model
			for _, samples := range testCase.samples {
				for range samples.count {
					model.AddPrefillSample(nil, samples.size, samples.elapsed, 1)
				}
			}
			actual := model.EstimatePrefill(testCase.size)
			expectBetween(t, "mean", actual.Mean, testCase.mean[0], testCase.mean[1])
			expectBetween(t, "upper bound", actual.Upper, testCase.upper[0], testCase.upper[1])
		})
	}
}

func TestPrefillBoundCoversBimodalSamples(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	var model Model
	const sampleCount = 20000
	exceededCount := 0
	for range sampleCount {
		size := 1 + int(random.ExpFloat64()*3000)
		elapsed := 100*millisecond + time.Duration(random.ExpFloat64()*float64(10*millisecond))
		if random.IntN(10) == 0 {
			elapsed += time.Duration(size) * millisecond
		}
		if elapsed > model.EstimatePrefill(size).Upper {
			exceededCount++
		}
		model.AddPrefillSample(nil, size, elapsed, 1)
	}
	if exceededCount > sampleCount/50 {
		t.Errorf("samples over the upper bound: expected at most 2%% of %d, actual %d", sampleCount, exceededCount)
	}
}

func TestFirstProgressIsSplitIntoPrefillAndDecoding(t *testing.T) {
	var model Model
	model.AddTokenSample(nil, 200*millisecond, 10)
	model.AddPrefillSample(nil, 100, 200*millisecond, 6)
	expectBetween(t, "prefill", model.EstimateTypicalPrefill().Mean, 100*millisecond, 100*millisecond)

	var fastModel Model
	fastModel.AddPrefillSample(nil, 100, 100*millisecond, 100)
	expectBetween(t, "interval of a reply within one sample", fastModel.EstimateTokenInterval(nil).Mean, millisecond, millisecond)
}

func TestServerIntervalFollowsItsOwnSamples(t *testing.T) {
	var model Model
	var slow, fast, idle Server
	for index := range 2000 {
		model.AddTokenSample(&fast, 300*millisecond, 10)
		if index%20 == 0 {
			model.AddTokenSample(&slow, 300*millisecond, 1)
		}
	}
	expectBetween(t, "slow server", model.EstimateTokenInterval(&slow).Mean, 299*millisecond, 301*millisecond)
	expectBetween(t, "fast server's bound", model.EstimateTokenInterval(&fast).Upper, 30*millisecond, 33*millisecond)
	expectBetween(t, "server without samples", model.EstimateTokenInterval(&idle).Mean, 30*millisecond, 33*millisecond)
}

func TestLateReleaseRaisesOneServersBound(t *testing.T) {
	var model Model
	var late, other Server
	for range 100 {
		model.AddTokenSample(nil, 300*millisecond, 10)
	}
	if !late.AddLateRelease(400*millisecond) || other.AddLateRelease(MaxReleaseTime) {
		t.Errorf("AddLateRelease: expected true for 400ms and false for %s", MaxReleaseTime)
	}
	expectBetween(t, "late server", model.EstimateRelease(&late).Upper, 800*millisecond, 800*millisecond)
	expectBetween(t, "other server", model.EstimateRelease(&other).Upper, 55*millisecond, 70*millisecond)
	for range 1000 {
		late.AddTimelyRelease()
	}
	expectBetween(t, "late server after timely releases", model.EstimateRelease(&late).Upper, 55*millisecond, 70*millisecond)
}
