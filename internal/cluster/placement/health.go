package placement

import (
	"cmp"
	"slices"
	"time"
)

const (
	// SampleInterval is the period at which the caller records samples.
	SampleInterval = 100 * time.Millisecond
	// EvidenceDuration is how long a disk or the commits must be slow before leadership moves.
	EvidenceDuration = 2 * time.Second
	// ImpairmentPenalty keeps leadership away from a replica after its disk was slow or its process paused.
	ImpairmentPenalty = 30 * time.Second

	// minStallDuration is the duration of a sync, or the lateness of a sample, that counts as evidence.
	minStallDuration = 100 * time.Millisecond

	// Each pause adds up to maxCountedPause to a level that drains at a tenth of real time, so that one pause,
	// however long, does not reach pauseThreshold.
	maxCountedPause   = 500 * time.Millisecond
	pauseDrainDivisor = 10
	pauseThreshold    = 750 * time.Millisecond
	// pausingDuration is how long peers are told of a pause.
	pausingDuration = time.Second

	// Commits are slow above both slowLatencyRatio times the leaders' median and minLatencyExcess more than it.
	slowLatencyRatio = 1.5
	minLatencyExcess = 3 * time.Millisecond
	// A saturated replica needs saturatedEvidenceFactor times the evidence. As the load rises, the one with the most
	// clients saturates only seconds before the peers that would take its shards.
	saturatedEvidenceFactor = 6
)

// Sample describes a replica since its previous sample.
type Sample struct {
	// Lateness is the time by which this sample is overdue, because the process was stopped, throttled or swapped.
	Lateness time.Duration
	// SyncDuration is the duration of the longest log sync, including an unfinished one, or 0 if there was none.
	SyncDuration time.Duration
	// CommitLatency is the mean time that this replica's shards took to commit an entry. If they committed none,
	// it is an estimate, or 0.
	CommitLatency time.Duration
	// IsSaturated reports that new requests wait for CPU time.
	IsSaturated bool
	// IsMajorityShortOfCPU reports that this replica and most others have recently had no spare CPU time. It starts
	// before their saturation and outlasts it.
	IsMajorityShortOfCPU bool
}

// health detects a replica that delays its shards but answers within every timeout.
type health struct {
	slowDisk, pauses, slowCommits hysteresis

	pausingUntil time.Duration
	// latency is this replica's moving average, and medianLatency that of the leaders.
	latency, medianLatency time.Duration
	// eligibleTime is when the replica was last eligible.
	eligibleTime time.Duration
}

func newHealth() health {
	return health{
		slowDisk:    hysteresis{threshold: EvidenceDuration, hold: ImpairmentPenalty},
		pauses:      hysteresis{threshold: pauseThreshold, hold: ImpairmentPenalty},
		slowCommits: hysteresis{threshold: EvidenceDuration, hold: EvidenceDuration / 2},
	}
}

// RecordSample updates the replica's health. Call it every SampleInterval.
func (p *Planner) RecordSample(view *View, sample Sample) {
	h := &p.health
	if p.GetReport(view.Now).IsEligible {
		h.eligibleTime = view.Now
	}
	if sample.SyncDuration > 0 {
		h.slowDisk.recordInterval(view.Now, SampleInterval, sample.SyncDuration >= minStallDuration)
	}
	if max(sample.Lateness, sample.SyncDuration) >= minStallDuration || sample.IsSaturated {
		h.pausingUntil = view.Now + pausingDuration
	}
	// If most reachable replicas pause or are saturated, the cluster lacks CPU, and fewer leaders would add to that.
	pausingCount := 1 + view.countPeers(func(r Report) bool { return r.IsPausing })
	lacksCPU := sample.IsMajorityShortOfCPU ||
		view.Now < h.pausingUntil && 2*pausingCount > max(1+len(view.Peers), len(p.layout.Voters)/2+1)
	h.recordLateness(view, sample.Lateness, lacksCPU)
	h.recordCommitLatency(view, sample.CommitLatency, sample.IsSaturated, lacksCPU)
	p.transfers.endOutdatedHold(view.Now, h.medianLatency)
}

// IsDiskSlow reports whether slow syncs keep leadership off the replica.
func (p *Planner) IsDiskSlow(now time.Duration) bool { return p.health.slowDisk.isActive(now) }

// isImpairmentRecent is false if only the penalty has remained for a while. If all replicas were impaired at once, the
// first whose penalty ends would otherwise get every shard.
func (h *health) isImpairmentRecent(now time.Duration) bool {
	return now < max(h.slowDisk.endTime, h.pauses.endTime)-ImpairmentPenalty+impairmentDelay+EvidenceDuration
}

func (h *health) recordLateness(view *View, lateness time.Duration, lacksCPU bool) {
	h.pauses.addEvidence(view.Now, -(SampleInterval+lateness)/pauseDrainDivisor)
	if lateness >= minStallDuration && !lacksCPU {
		h.pauses.addEvidence(view.Now, min(lateness, maxCountedPause))
	}
}

// recordCommitLatency counts the samples that are slow against those that are not, so outliers decide nothing.
func (h *health) recordCommitLatency(view *View, sample time.Duration, isSaturated, lacksCPU bool) {
	if sample == 0 {
		return
	}
	h.latency = (3*cmp.Or(h.latency, sample) + sample) / 4
	h.medianLatency = h.computeMedianLatency(view)
	isSlow := isLatencySlow(sample, h.medianLatency) && !lacksCPU
	interval := SampleInterval
	if isSlow && isSaturated {
		interval /= saturatedEvidenceFactor
	}
	h.slowCommits.recordInterval(view.Now, interval, isSlow)
}

func isLatencySlow(latency, reference time.Duration) bool {
	return latency > reference+minLatencyExcess && float64(latency) > slowLatencyRatio*float64(reference)
}

// computeMedianLatency returns the lower median of this replica and the other leaders. An idle replica's estimate
// omits the effects of load, so it counts only if there is no other leader.
func (h *health) computeMedianLatency(view *View) time.Duration {
	latencies := append(make([]time.Duration, 0, 32), h.latency)
	for _, includesIdle := range []bool{false, true} {
		for id, report := range view.Peers {
			if report.Latency > 0 && (includesIdle || slices.Contains(view.LeaderIDs, id)) {
				latencies = append(latencies, report.Latency)
			}
		}
		if len(latencies) > 1 {
			break
		}
	}
	slices.Sort(latencies)
	return latencies[(len(latencies)-1)/2]
}
