package placement

import (
	"testing"
	"time"

	"lengthwise/internal/testing/testutil"
)

// testPlanner is replica 1 of 20, whose peers agree with it and whose transfers complete at once.
type testPlanner struct {
	*Planner
	view   View
	voters []Voter
}

func newTestPlanner() *testPlanner {
	const shardCount = 20
	p := &testPlanner{
		Planner: NewPlanner(1, shardCount), voters: newLayout(20, 0, 0, shardCount).Voters,
		view: View{LeaderIDs: make([]uint64, shardCount)},
	}
	p.SetAvailability(Available)
	return p
}

func (p *testPlanner) recordSamples(duration time.Duration, sample Sample) Report {
	for range duration / SampleInterval {
		p.view.Now += SampleInterval + sample.Lateness
		layout, hasChanged := p.UpdateLayout(p.voters, AdaptiveLeaders, nil)
		for shard := 0; hasChanged && shard < layout.ShardCount; shard++ {
			p.view.LeaderIDs[shard] = layout.OrderVoters(shard)[0]
		}
		p.RecordSample(&p.view, sample)
	}
	return p.GetReport(p.view.Now)
}

func TestLeaderCountFollowsUtilization(t *testing.T) {
	p := newTestPlanner()
	for _, step := range []struct {
		name          string
		duration      time.Duration
		utilization   float64
		expectedCount int
	}{
		{"moderate load", time.Minute, 0.5, 4},
		{"brief peak", EvidenceDuration / 2, 0.9, 4},
		{"lasting peak", EvidenceDuration, 0.9, 8},
		{"load that half the leaders could not carry", 3 * demandLifetime, 0.4, 8},
		{"second peak", 2 * EvidenceDuration, 0.9, AllLeaders},
		{"idle for one lifetime", demandLifetime + time.Second, 0.1, 8},
		{"idle for two lifetimes", demandLifetime, 0.1, 4},
	} {
		report := p.recordSamples(step.duration, Sample{CPUUtilization: step.utilization})
		testutil.ExpectEqual(t, "leader count after "+step.name, step.expectedCount, report.LeaderCount)
	}
}

func TestOnlyRepeatedStallsEndEligibility(t *testing.T) {
	for _, testCase := range []struct {
		name             string
		duration         time.Duration
		sample           Sample
		expectedEligible bool
	}{
		{"one long pause", SampleInterval, Sample{Lateness: time.Minute}, true},
		{"three pauses", 3 * SampleInterval, Sample{Lateness: 400 * time.Millisecond}, false},
		{"briefly slow disk", EvidenceDuration / 2, Sample{SyncDuration: time.Second}, true},
		{"slow disk", EvidenceDuration, Sample{SyncDuration: minStallDuration}, false},
		{"fast disk", time.Minute, Sample{SyncDuration: minStallDuration / 2}, true},
	} {
		t.Run(testCase.name, func(t *testing.T) {
			p := newTestPlanner()
			p.recordSamples(testCase.duration, testCase.sample)
			report := p.recordSamples(ImpairmentPenalty-time.Second, Sample{})
			testutil.ExpectEqual(t, "eligible within the penalty", testCase.expectedEligible, report.IsEligible)
			testutil.ExpectEqual(t, "eligible after it", true, p.recordSamples(2*time.Second, Sample{}).IsEligible)
		})
	}
}

func TestSaturatedClusterKeepsItsLeaders(t *testing.T) {
	for _, arePeersSaturated := range []bool{false, true} {
		p := newTestPlanner()
		p.view.Peers = map[uint64]Report{}
		for _, voter := range p.voters[1:] {
			p.view.Peers[voter.ID] = Report{IsEligible: true, IsPausing: arePeersSaturated, Latency: time.Millisecond}
		}
		sample := Sample{IsSaturated: true, RoundTrips: []time.Duration{80 * time.Millisecond}}
		report := p.recordSamples(2*EvidenceDuration, sample)
		testutil.ExpectEqual(t, "announced lack of CPU", true, report.IsPausing)
		testutil.ExpectEqual(t, "slow", !arePeersSaturated, report.IsSlow)
		sample.Lateness = 2 * minStallDuration
		testutil.ExpectEqual(t, "eligible", arePeersSaturated, p.recordSamples(EvidenceDuration, sample).IsEligible)
	}
}
