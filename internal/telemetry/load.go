package telemetry

import (
	"sync"
	"time"

	"lengthwise/internal/request"
)

const (
	// LoadPeriodSeconds is the length of a LoadSample's period.
	LoadPeriodSeconds = 10
	loadPeriodCount   = 60
	// overrunFactor is the mean ratio of a reply's length to its last progress report, which comes at each power of two.
	overrunFactor = 1.5
)

// LoadSample describes the requests that arrived in one period, without those of low priority.
type LoadSample struct {
	RequestCount uint64 `json:"n"`
	// TokenCount sums their output lengths: the actual ones where they are known, and otherwise the predicted means.
	TokenCount int64 `json:"t"`
}

// LoadHistory is keyed by the period's number on the wall clock, so that all replicas have the same periods.
type LoadHistory map[int64]LoadSample

func findLoadPeriod(instant time.Time) int64 { return instant.Unix() / LoadPeriodSeconds }

func (history *LoadHistory) mergeSamples(other LoadHistory, combine func(left, right LoadSample) LoadSample) {
	if *history == nil && len(other) > 0 {
		*history = make(LoadHistory, len(other))
	}
	for period, sample := range other {
		(*history)[period] = combine((*history)[period], sample)
	}
}

func addSamples(left, right LoadSample) LoadSample {
	return LoadSample{left.RequestCount + right.RequestCount, left.TokenCount + right.TokenCount}
}

// selectFullerSample prefers the replica that has applied more of the period's requests.
func selectFullerSample(left, right LoadSample) LoadSample {
	if right.RequestCount > left.RequestCount {
		return right
	}
	return left
}

// ListSamples returns the complete periods of the 10 minutes before now, newest first. The list ends before the period
// in which the requests began, which they may not fill.
func (history LoadHistory) ListSamples(now time.Time) []LoadSample {
	samples, oldestIndex := make([]LoadSample, loadPeriodCount), 0
	for index := range samples {
		if samples[index] = history[findLoadPeriod(now)-1-int64(index)]; samples[index].RequestCount > 0 {
			oldestIndex = index
		}
	}
	return samples[:oldestIndex]
}

// loadRing holds the LoadSample of each recent period.
type loadRing struct {
	mutex sync.Mutex
	slots [loadPeriodCount + 1]struct {
		period int64
		sample LoadSample
	}
}

// addSample ignores a period that is too old, and a correction of requests that the ring has not counted.
func (ring *loadRing) addSample(arrivalTime time.Time, sample LoadSample) {
	period := max(0, findLoadPeriod(arrivalTime))
	ring.mutex.Lock()
	defer ring.mutex.Unlock()
	slot := &ring.slots[period%int64(len(ring.slots))]
	if slot.period == period {
		slot.sample = addSamples(slot.sample, sample)
	} else if sample.RequestCount > 0 && (slot.period < period || slot.period > findLoadPeriod(time.Now())) {
		slot.period, slot.sample = period, sample
	}
}

func (ring *loadRing) getHistory() LoadHistory {
	history, oldestPeriod := LoadHistory{}, findLoadPeriod(time.Now())-loadPeriodCount
	ring.mutex.Lock()
	defer ring.mutex.Unlock()
	for _, slot := range &ring.slots {
		if slot.period >= oldestPeriod && slot.sample.RequestCount > 0 {
			history[slot.period] = slot.sample
		}
	}
	return history
}

// RecordLoad follows an accepted request from fromTokenCount to tokenCount tokens. Both are 0 at its acceptance.
// Every replica records every request of its partition, so that the loss of one loses no history.
func (recorder *Recorder) RecordLoad(summary *request.Summary, fromTokenCount, tokenCount int) {
	spec := summary.Spec
	ring := recorder.findRing(spec.Model)
	if ring == nil || spec.LowPriority {
		return
	}
	// A reply that looked short and has outlasted the short ones is expected to be long.
	estimateLength := func(count int) int64 {
		return int64(max(computeMeanLengthBeyond(spec, count), overrunFactor*float64(count)))
	}
	var sample LoadSample
	switch {
	case !summary.IsFinished() && tokenCount == 0:
		sample = LoadSample{1, int64(computeMeanLength(spec))}
	case !summary.IsFinished():
		sample.TokenCount = estimateLength(tokenCount) - estimateLength(fromTokenCount)
	case tokenCount > 0 && classifyOutcome(summary) != outcomeFailed: // A pool that fails its requests needs no fewer servers.
		sample.TokenCount = int64(tokenCount) - estimateLength(fromTokenCount)
	}
	ring.acceptedLoad.addSample(time.UnixMicro(summary.AcceptTime), sample)
}
