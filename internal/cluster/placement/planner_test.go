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
		view: View{LeaderIDs: make([]uint64, shardCount), Orders: make([][]uint64, shardCount)},
	}
	p.SetAvailability(Available)
	return p
}

func (p *testPlanner) recordSamples(duration time.Duration, sample Sample) Report {
	for range duration / SampleInterval {
		p.view.Now += SampleInterval + sample.Lateness
		layout, hasChanged := p.UpdateLayout(p.voters, AllLeaders, nil)
		for shard := 0; hasChanged && shard < layout.ShardCount; shard++ {
			p.view.Orders[shard] = layout.OrderVoters(shard)
			p.view.LeaderIDs[shard] = p.view.Orders[shard][0]
		}
		p.RecordSample(&p.view, sample)
	}
	return p.GetReport(p.view.Now)
}

// addPeers gives replica 20 the lowest latency, and the others the median.
func (p *testPlanner) addPeers(median time.Duration) {
	p.view.Peers = map[uint64]Report{}
	for _, voter := range p.voters[1:] {
		p.view.Peers[voter.ID] = Report{IsEligible: true, Latency: median}
	}
	p.view.Peers[20] = Report{IsEligible: true, Latency: median - 1}
}

func TestOnlyLastingExcessOfCommitLatencyIsSlow(t *testing.T) {
	for _, testCase := range []struct {
		name           string
		median         time.Duration
		samples        []time.Duration
		expectedIsSlow bool
	}{
		{"twice the median, with fast samples between", 24, []time.Duration{46, 50, 30, 44}, true},
		{"a third above the median", 24, []time.Duration{32}, false},
		{"three times a small median", 1, []time.Duration{3}, false},
		{"outliers", 24, []time.Duration{24, 400, 24}, false},
	} {
		p, isSlow := newTestPlanner(), false
		p.addPeers(testCase.median * time.Millisecond)
		for index := range 100 {
			latency := testCase.samples[index%len(testCase.samples)] * time.Millisecond
			isSlow = p.recordSamples(SampleInterval, Sample{CommitLatency: latency}).IsSlow || isSlow
		}
		testutil.ExpectEqual(t, testCase.name, testCase.expectedIsSlow, isSlow)
	}
}

func TestHoldAfterSheddingBacksOffExponentially(t *testing.T) {
	p := newTestPlanner()
	p.addPeers(24 * time.Millisecond)
	for _, expectedHold := range []time.Duration{MinShedHold, 2 * MinShedHold, 4 * MinShedHold} {
		p.recordSamples(2*EvidenceDuration, Sample{CommitLatency: 50 * time.Millisecond})
		transfer, _ := p.PlanTransfer(&p.view, 0, func(uint64) bool { return true })
		testutil.ExpectEqual(t, "transfer", Transfer{SuccessorID: 20, Reason: Latency}, transfer)
		p.RecordTransfer(p.view.Now, transfer)
		testutil.ExpectEqual(t, "holding", true, p.recordSamples(expectedHold-time.Second, Sample{}).IsHolding)
		testutil.ExpectEqual(t, "holding afterwards", false, p.recordSamples(time.Second, Sample{}).IsHolding)
	}
}

func TestHoldEndsOnceTheRemainingLeadersAreSlow(t *testing.T) {
	p := newTestPlanner()
	shedShard := func(median time.Duration) {
		p.addPeers(median)
		p.recordSamples(2*EvidenceDuration, Sample{CommitLatency: 2 * median})
		p.RecordTransfer(p.view.Now, Transfer{SuccessorID: 20, Reason: Latency})
	}
	isHoldingAfter := func(duration, median time.Duration) bool {
		p.addPeers(median)
		return p.recordSamples(duration, Sample{CommitLatency: 5 * time.Millisecond}).IsHolding
	}
	shedShard(10 * time.Millisecond)
	testutil.ExpectEqual(t, "holding beside slightly slower leaders", true, isHoldingAfter(time.Minute, 14*time.Millisecond))
	testutil.ExpectEqual(t, "holding after a brief delay", true, isHoldingAfter(reliefEvidenceDuration/2, time.Second))
	testutil.ExpectEqual(t, "holding after their recovery", true, isHoldingAfter(time.Minute, 10*time.Millisecond))
	testutil.ExpectEqual(t, "holding beside slow leaders", false, isHoldingAfter(reliefEvidenceDuration, 20*time.Millisecond))
	shedShard(20 * time.Millisecond)
	testutil.ExpectEqual(t, "holding after a relapse", true, isHoldingAfter(2*MinShedHold-time.Second, 20*time.Millisecond))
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
		{"pauses without spare CPU", time.Minute, Sample{Lateness: 400 * time.Millisecond, IsMajorityShortOfCPU: true}, true},
		{"slow disk without spare CPU", EvidenceDuration, Sample{SyncDuration: time.Second, IsMajorityShortOfCPU: true}, false},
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
		sample := Sample{IsSaturated: true, CommitLatency: 80 * time.Millisecond}
		testutil.ExpectEqual(t, "slow at first", false, p.recordSamples(2*EvidenceDuration, sample).IsSlow)
		report := p.recordSamples((saturatedEvidenceFactor-1)*EvidenceDuration, sample)
		testutil.ExpectEqual(t, "announced lack of CPU", true, report.IsPausing)
		testutil.ExpectEqual(t, "slow", !arePeersSaturated, report.IsSlow)
		sample.Lateness = 2 * minStallDuration
		testutil.ExpectEqual(t, "eligible", arePeersSaturated, p.recordSamples(EvidenceDuration, sample).IsEligible)
	}
}

func TestDelaysMoveShardsOnlyWhereThatCanHelp(t *testing.T) {
	const slowSync = 2 * minStallDuration
	samples := map[Reason]Sample{Evacuation: {SyncDuration: slowSync}, Latency: {CommitLatency: 50 * time.Millisecond}}
	for _, testCase := range []struct {
		name                    string
		peerCount, pausingCount int
		expectedIsDue           bool
	}{
		{"a majority without this replica", 11, 0, true},
		{"no majority without this replica", 10, 0, false},
		{"every peer is late too", 19, 19, false},
	} {
		for reason, sample := range samples {
			p := newTestPlanner()
			p.view.Peers = map[uint64]Report{}
			for _, voter := range p.voters[1 : 1+testCase.peerCount] {
				p.view.Peers[voter.ID] = Report{IsEligible: true, Latency: time.Millisecond}
			}
			p.recordSamples(2*EvidenceDuration, sample)
			for _, voter := range p.voters[1 : 1+testCase.pausingCount] {
				p.view.Peers[voter.ID] = Report{IsEligible: true, IsPausing: true, Latency: time.Millisecond}
			}
			_, isDue := p.PlanTransfer(&p.view, 0, func(uint64) bool { return true })
			testutil.ExpectEqual(t, testCase.name+": transfer for "+reason.String(), testCase.expectedIsDue, isDue)
		}
	}
	testutil.ExpectEqual(t, "a slow sync is announced", true,
		newTestPlanner().recordSamples(SampleInterval, samples[Evacuation]).IsPausing)
}

func TestLackOfCPUIsJudgedAmongReachableReplicas(t *testing.T) {
	p := newTestPlanner()
	p.view.Peers = map[uint64]Report{}
	for index, voter := range p.voters[1:11] {
		p.view.Peers[voter.ID] = Report{IsEligible: true, IsPausing: index < 5}
	}
	report := p.recordSamples(EvidenceDuration, Sample{Lateness: 2 * minStallDuration})
	testutil.ExpectEqual(t, "eligible while 6 of 11 reachable replicas pause", true, report.IsEligible)
}

func TestPastImpairmentMovesNoShard(t *testing.T) {
	p := newTestPlanner()
	p.recordSamples(2*EvidenceDuration, Sample{SyncDuration: minStallDuration})
	p.addPeers(time.Millisecond)
	for _, expectedIsDue := range []bool{true, false} {
		_, isDue := p.PlanTransfer(&p.view, 0, func(uint64) bool { return true })
		testutil.ExpectEqual(t, "transfer at "+p.view.Now.String(), expectedIsDue, isDue)
		p.recordSamples(5*time.Second, Sample{SyncDuration: time.Millisecond})
	}
}
