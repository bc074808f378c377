package replication

import (
	"math"
	"time"

	"lengthwise/internal/cluster/placement"
)

// This file collects the replica's health sample and exchanges placement reports in envelopes.

// roundTrips sums the samples of one peer since the last heartbeat.
type roundTrips struct {
	total, count time.Duration
}

// recordRoundTrip needs no packet of its own, because every envelope states how long it has held its echo.
func (p *peer) recordRoundTrip(header envelope, now time.Duration) {
	if echoDelay := header.getDuration(echoDelayShift); echoDelay > 0 && echoDelay < maxEnvelopeDuration {
		p.roundTrips.total += max(now-time.Duration(header.echoTime)-echoDelay, 0)
		p.roundTrips.count++
	}
}

// SetCPUUtilization states the fraction of its CPU time that the process uses. Busy leaders request more leaders.
func (n *Node) SetCPUUtilization(fraction float64) {
	n.placement.cpuUtilization.Store(math.Float64bits(fraction))
}

// SetSaturated states whether new requests wait for CPU time. While most replicas' do, delays move no leadership.
func (n *Node) SetSaturated(isSaturated bool) { n.placement.isSaturated.Store(isSaturated) }

// recordHealthSample runs at each heartbeat, which is overdue by lateness.
func (n *Node) recordHealthSample(lateness time.Duration) {
	sample := placement.Sample{
		Lateness: lateness, SyncDuration: n.diskMonitor.takeLongestDuration(n.now),
		RoundTrips:     make([]time.Duration, 0, len(n.peers)),
		CPUUtilization: math.Float64frombits(n.placement.cpuUtilization.Load()),
		IsSaturated:    n.placement.isSaturated.Load(),
	}
	for _, p := range n.peers {
		if p.roundTrips.count > 0 {
			p.roundTrip, p.roundTrips = p.roundTrips.total/p.roundTrips.count, roundTrips{}
			sample.RoundTrips = append(sample.RoundTrips, min(p.roundTrip, maxEnvelopeDuration))
		}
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
		encodeFlag(flagSlow, report.IsSlow) | encodeFlag(flagHolding, report.IsHolding) |
		leaderCount<<leaderCountShift | uint64(report.LayoutDigest)<<layoutDigestShift
}

func (e envelope) getReport() placement.Report {
	return placement.Report{
		IsEligible: e.flags&flagEligible != 0, IsPausing: e.flags&flagPausing != 0,
		IsSlow: e.flags&flagSlow != 0, IsHolding: e.flags&flagHolding != 0, Latency: e.getDuration(latencyShift),
		LeaderCount: int(uint8(e.flags >> leaderCountShift)), LayoutDigest: uint16(e.flags >> layoutDigestShift),
	}
}
