package replication

import (
	"cmp"
	"math"
	"time"

	"lengthwise/internal/cluster/placement"
)

// This file collects the replica's health sample and exchanges placement reports in envelopes.

// durationMean averages the samples of one heartbeat interval.
type durationMean struct {
	total, count time.Duration
}

func (m *durationMean) addSample(sample time.Duration) {
	m.total, m.count = m.total+max(sample, 1), m.count+1
}

// takeMean starts the next interval. It returns 0 if there was no sample.
func (m *durationMean) takeMean() time.Duration {
	mean := m.total / max(m.count, 1)
	*m = durationMean{}
	return mean
}

// timedRound is the round whose commit a leader is timing, unless index is 0.
type timedRound struct {
	index     uint64
	startTime time.Duration
}

func (s *shard) startTimingRound() {
	if round := &s.leadership.timedRound; round.index == 0 {
		*round = timedRound{s.log.getLastIndex(), s.node.now}
	}
}

func (s *shard) finishTimingRound(commit uint64) {
	if round := &s.leadership.timedRound; round.index != 0 && round.index <= commit {
		s.node.placement.commitLatencies.addSample(s.node.now - round.startTime)
		round.index = 0
	}
}

// recordRoundTrip needs no packet of its own, because every envelope states how long it has held its echo.
func (p *peer) recordRoundTrip(header envelope, now time.Duration) {
	if echoDelay := header.getDuration(echoDelayShift); echoDelay > 0 && echoDelay < maxEnvelopeDuration {
		p.roundTrips.addSample(now - time.Duration(header.echoTime) - echoDelay)
	}
}

// SetSaturated states whether new requests wait for CPU time. While most replicas' do, delays move no leadership.
func (n *Node) SetSaturated(isSaturated bool) { n.placement.isSaturated.Store(isSaturated) }

// recordHealthSample runs at each heartbeat, which is overdue by lateness.
func (n *Node) recordHealthSample(lateness time.Duration) {
	for _, p := range n.peers {
		p.roundTrip = cmp.Or(p.roundTrips.takeMean(), p.roundTrip)
	}
	latency := n.placement.commitLatencies.takeMean()
	if roundTrip := n.shards[0].computeQuorumRoundTrip(); latency == 0 && roundTrip > 0 {
		latency = roundTrip + 2*n.diskMonitor.getLastDuration() // A sync often waits for the previous one.
	}
	sample := placement.Sample{
		Lateness: lateness, SyncDuration: n.subtractSchedulingDelay(n.diskMonitor.takeLongestDuration(n.now)),
		CommitLatency: min(latency, maxEnvelopeDuration), IsSaturated: n.placement.isSaturated.Load(),
		IsMajorityShortOfCPU: n.isMajorityShortOfCPU(),
	}
	n.placement.planner.RecordSample(&n.placement.view, sample)
	n.placement.isDiskSlow.Store(n.placement.planner.IsDiskSlow(n.now))
}

func encodeFlag(flag uint64, isSet bool) uint64 {
	if isSet {
		return flag
	}
	return 0
}

// encodeReport omits the latency, whose changes need no packet of their own.
func encodeReport(report placement.Report) uint64 {
	leaderCount := uint64(report.LeaderCount)
	if leaderCount > math.MaxUint8 {
		leaderCount = placement.AllLeaders
	}
	return encodeFlag(flagEligible, report.IsEligible) | encodeFlag(flagPausing, report.IsPausing) |
		encodeFlag(flagSlow, report.IsEligible && report.IsSlow || report.IsFallback) | encodeFlag(flagHolding, report.IsHolding) |
		leaderCount<<leaderCountShift | uint64(report.LayoutDigest)<<layoutDigestShift
}

func (e envelope) getReport() placement.Report {
	latency := e.getDuration(latencyShift)
	isFallback := e.flags&(flagEligible|flagSlow) == flagSlow
	return placement.Report{
		IsEligible: e.flags&flagEligible != 0, IsFallback: isFallback, IsPausing: e.flags&flagPausing != 0,
		IsSlow: e.flags&flagSlow != 0 && !isFallback, IsHolding: e.flags&flagHolding != 0, Latency: latency,
		LeaderCount: int(uint8(e.flags >> leaderCountShift)), LayoutDigest: uint16(e.flags >> layoutDigestShift),
	}
}
