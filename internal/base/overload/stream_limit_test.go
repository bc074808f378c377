package overload

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"lengthwise/internal/testing/testutil"
)

// streamModel is a replica whose delay rises with its streams as journal/stream-admission.md measured: slowly up to
// twice its capacity, and then without bound.
type streamModel struct {
	coreCount                      float64
	prefillDuration, replyDuration time.Duration
	// disturb may change each sample.
	disturb func(now time.Duration, changed *sample)

	limit  streamLimit
	random *rand.Rand
	now    time.Duration
	// startTimes holds the start of each unfinished reply, oldest first.
	startTimes                   []time.Duration
	maxDelay                     time.Duration
	completedCount, refusalCount int
}

const modelStreamsPerCore, modelDelayAtCapacity = 3000, 12 * time.Millisecond

func newStreamModel(coreCount float64) *streamModel {
	return &streamModel{
		coreCount: coreCount, prefillDuration: 100 * time.Millisecond, replyDuration: 30 * time.Second,
		limit:   streamLimit{processorCount: int(math.Ceil(coreCount))},
		disturb: func(time.Duration, *sample) {}, random: rand.New(rand.NewPCG(1, 2)),
	}
}

// getCapacity is in requests a second.
func (m *streamModel) getCapacity() float64 {
	return modelStreamsPerCore * m.coreCount / m.replyDuration.Seconds()
}

func (m *streamModel) takeSample() sample {
	load := StreamLoad{Count: len(m.startTimes)}
	for index := load.Count - 1; index >= 0 && m.now-m.startTimes[index] < m.prefillDuration; index-- {
		load.PrefillCount++
	}
	m.limit.load = load
	utilization := float64(load.Count-load.PrefillCount) / (modelStreamsPerCore * m.coreCount)
	meanDelay := time.Duration(float64(modelDelayAtCapacity) * 1.5 * utilization / max(2.5-utilization, 0.01))
	m.maxDelay = max(m.maxDelay, meanDelay)
	taken := sample{delay: time.Duration((0.5 + m.random.Float64()) * float64(meanDelay))}
	taken.elapsed = sampleInterval + taken.delay
	taken.cpuTime = time.Duration(min(0.1+1.5*utilization, 1) * m.coreCount * float64(taken.elapsed))
	m.disturb(m.now, &taken)
	return taken
}

// offerLoad lets each arrival wait for burstDuration, as a Gate does at first.
func (m *streamModel) offerLoad(loadFactor float64, duration time.Duration) {
	m.completedCount, m.refusalCount = 0, 0
	rate, waitingCount := loadFactor*m.getCapacity(), 0.0
	for endTime := m.now + duration; m.now < endTime; {
		taken := m.takeSample()
		m.limit.addSample(taken)
		m.now += taken.elapsed
		waitingCount += rate * taken.elapsed.Seconds()
		for ; waitingCount >= 1 && m.limit.countRoom() > 0; waitingCount-- {
			m.startTimes = append(m.startTimes, m.now)
			m.limit.load.Count++
		}
		for ; waitingCount > 1+rate*burstDuration.Seconds(); waitingCount-- {
			m.refusalCount++
		}
		for len(m.startTimes) > 0 && m.now-m.startTimes[0] > m.prefillDuration+m.replyDuration {
			m.startTimes, m.completedCount = m.startTimes[1:], m.completedCount+1
		}
	}
}

func TestExcessOfLongRepliesKeepsThroughputAndBoundsDelay(t *testing.T) {
	for name, testCase := range map[string]struct {
		coreCount, loadFactor float64
		prefillDuration       time.Duration
	}{
		"shared core":                   {0.33, 3, 100 * time.Millisecond},
		"shared core, flood":            {0.33, 10, 100 * time.Millisecond},
		"shared core, long prefills":    {0.33, 3, 10 * time.Second},
		"8 cores":                       {8, 3, 100 * time.Millisecond},
		"8 cores, flood, long prefills": {8, 10, 10 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			m := newStreamModel(testCase.coreCount)
			m.prefillDuration = testCase.prefillDuration
			m.offerLoad(0.5, time.Minute)
			m.offerLoad(testCase.loadFactor, time.Minute)
			m.offerLoad(testCase.loadFactor, 2*time.Minute)
			testutil.ExpectInRange(t, "completed share", 0.9, 2, float64(m.completedCount)/120/m.getCapacity())
			testutil.ExpectInRange(t, "longest delay", 0, 200*time.Millisecond, m.maxDelay)
			m.offerLoad(0.8, m.prefillDuration+m.replyDuration)
			m.offerLoad(0.8, time.Minute)
			testutil.ExpectEqual(t, "refusals after the overload", 0, m.refusalCount)
		})
	}
}

func TestStreamsWithinCapacityAreNotRefused(t *testing.T) {
	// disturbFor applies change from the 40th second on.
	disturbFor := func(duration time.Duration, change func(*sample)) func(time.Duration, *sample) {
		return func(now time.Duration, changed *sample) {
			if now >= 40*time.Second && now < 40*time.Second+duration {
				change(changed)
			}
		}
	}
	for name, testCase := range map[string]struct {
		loadFactor float64
		disturb    func(time.Duration, *sample)
	}{
		"full load": {1, func(time.Duration, *sample) {}},
		"process pause": {0.8, disturbFor(time.Second, func(changed *sample) {
			changed.delay, changed.elapsed = 5*time.Second, 5*time.Second
		})},
		"spike of own work": {0.5, disturbFor(2*time.Second, func(changed *sample) {
			*changed = sample{delay: 500 * time.Millisecond, elapsed: 500 * time.Millisecond, cpuTime: time.Second}
		})},
		"stalls of the host between idle periods": {0.5, func(now time.Duration, changed *sample) {
			if now%(500*time.Millisecond) < 200*time.Millisecond {
				*changed = sample{elapsed: sampleInterval, cpuTime: sampleInterval, idleSampleCount: longIdleSampleCount}
			} else {
				*changed = sample{delay: 100 * time.Millisecond, elapsed: 100 * time.Millisecond, cpuTime: 50 * time.Millisecond}
			}
		}},
		"idle streams on a busy machine": {0.8, disturbFor(time.Minute, func(changed *sample) {
			*changed = sample{delay: time.Second / 10, elapsed: time.Second / 10, cpuTime: 4 * time.Millisecond}
		})},
		"few streams beside other own work": {0.08, disturbFor(time.Minute, func(changed *sample) {
			*changed = sample{delay: time.Second, elapsed: time.Second, cpuTime: 2 * time.Second}
		})},
	} {
		m := newStreamModel(2)
		m.disturb = testCase.disturb
		m.offerLoad(testCase.loadFactor, 2*time.Minute)
		testutil.ExpectEqual(t, "refusals with "+name, 0, m.refusalCount)
	}
}

func TestBurstOfStreamsWithinCapacityIsNotRefused(t *testing.T) {
	for _, coreCount := range []float64{0.33, 8} {
		m := newStreamModel(coreCount)
		m.offerLoad(0.9*m.replyDuration.Seconds()/2, 2*time.Second)
		testutil.ExpectEqual(t, fmt.Sprintf("refusals on %g cores", coreCount), 0, m.refusalCount)
	}
}

func TestGateRefusesWhileStreamsFillTheProcessor(t *testing.T) {
	runModel(t, func(m *model) {
		var streams sync.WaitGroup
		defer streams.Wait()
		ctx, cancel := context.WithCancel(m.t.Context())
		defer cancel()
		m.gate.SetStreamLoad(StreamLoad{Count: 2000}, false)
		m.streamCount.Store(2000)
		streams.Go(func() {
			for ctx.Err() == nil {
				m.useProcessor(100 * time.Millisecond)
			}
		})
		time.Sleep(10 * time.Second)
		testutil.ExpectEqual(t, "overload", true, m.gate.SetStreamLoad(StreamLoad{Count: 2000}, false))
		testutil.ExpectEqual(t, "saturation without any submission", true, m.gate.IsSaturated())
		testutil.ExpectEqual(t, "client", ErrSaturated, m.gate.Enter(ctx, Client))
		testutil.ExpectEqual(t, "peer", ErrSaturated, m.gate.Enter(ctx, Peer))
		m.streamCount.Store(500)
		testutil.ExpectEqual(t, "client after most streams have ended", nil, m.gate.Enter(ctx, Client))
	})
}
