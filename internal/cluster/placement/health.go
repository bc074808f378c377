package placement

import (
	"slices"
	"time"
)

const (
	// SampleInterval is the period at which the caller records samples.
	SampleInterval = 100 * time.Millisecond
	// EvidenceDuration is how long a disk, a network or a processor must be slow before leadership moves.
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

	// A round trip is slow above both minSlowLatency and slowLatencyRatio times the cluster's median.
	minSlowLatency   = 15 * time.Millisecond
	slowLatencyRatio = 2.5
)

// Sample describes a replica since its previous sample.
type Sample struct {
	// Lateness is the time by which this sample is overdue, because the process was stopped, throttled or swapped.
	Lateness time.Duration
	// SyncDuration is the duration of the longest log sync, including an unfinished one, or 0 if there was none.
	SyncDuration time.Duration
	// RoundTrips holds the mean round trip to each peer that answered. RecordSample reorders it.
	RoundTrips []time.Duration
	// CPUUtilization is the fraction of the available CPU time that the process uses, or 0 if that is unknown.
	CPUUtilization float64
	// IsSaturated reports that new requests wait for CPU time.
	IsSaturated bool
}

// health detects a replica that delays its shards but answers within every timeout.
type health struct {
	slowDisk, pauses, slowNetwork, busyProcessor hysteresis

	pausingUntil time.Duration
	latency      time.Duration
	// eligibleTime is when the replica was last eligible.
	eligibleTime time.Duration
}

func newHealth() health {
	return health{
		slowDisk:      hysteresis{threshold: EvidenceDuration, hold: ImpairmentPenalty},
		pauses:        hysteresis{threshold: pauseThreshold, hold: ImpairmentPenalty},
		slowNetwork:   hysteresis{threshold: EvidenceDuration, hold: EvidenceDuration / 2},
		busyProcessor: hysteresis{threshold: EvidenceDuration, hold: EvidenceDuration / 2},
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
	if sample.Lateness >= minStallDuration || sample.IsSaturated {
		h.pausingUntil = view.Now + pausingDuration
	}
	// If most replicas pause or are saturated, the cluster lacks CPU, and fewer leaders would add to that.
	pausingCount := 1 + view.countPeers(func(r Report) bool { return r.IsPausing })
	lacksCPU := view.Now < h.pausingUntil && 2*pausingCount > len(p.layout.Voters)
	h.recordLateness(view, sample.Lateness, lacksCPU)
	h.recordRoundTrips(view, sample.RoundTrips, lacksCPU)
	h.busyProcessor.recordInterval(view.Now, SampleInterval, sample.CPUUtilization >= busyUtilization)
	p.updateDemand(view, sample.CPUUtilization)
}

// IsDiskSlow reports whether slow syncs keep leadership off the replica.
func (p *Planner) IsDiskSlow(now time.Duration) bool { return p.health.slowDisk.isActive(now) }

func (h *health) recordLateness(view *View, lateness time.Duration, lacksCPU bool) {
	h.pauses.addEvidence(view.Now, -(SampleInterval+lateness)/pauseDrainDivisor)
	if lateness >= minStallDuration && !lacksCPU {
		h.pauses.addEvidence(view.Now, min(lateness, maxCountedPause))
	}
}

func (h *health) recordRoundTrips(view *View, roundTrips []time.Duration, lacksCPU bool) {
	if len(roundTrips) == 0 {
		return
	}
	sample := computeLowerMedian(roundTrips)
	h.latency = max(h.latency+(sample-h.latency)/4, 1)
	latencies := append(make([]time.Duration, 0, 32), h.latency)
	for _, report := range view.Peers {
		if report.Latency > 0 {
			latencies = append(latencies, report.Latency)
		}
	}
	isSlow := sample > minSlowLatency && float64(sample) > slowLatencyRatio*float64(computeLowerMedian(latencies))
	h.slowNetwork.recordInterval(view.Now, SampleInterval, isSlow && !lacksCPU)
}

// computeLowerMedian reorders values, which must not be empty.
func computeLowerMedian(values []time.Duration) time.Duration {
	slices.Sort(values)
	return values[(len(values)-1)/2]
}
