package latency

import (
	"math"
	"time"
)

const (
	// historyWindow is the time constant of a History. One long prefill slows all streams of a healthy server for a
	// few seconds, which the estimates for scheduling must follow and an operator must not be alarmed by.
	historyWindow = 20 * time.Second
	// minPrefillWeight keeps a few cold starts from deciding a Summary.
	minPrefillWeight = 4
	// A prefill is late if it exceeds the pool's estimate by both lateFactor and minLateness.
	lateFactor, minLateness = 1.5, 250 * time.Millisecond
)

// History holds exponentially decaying sums of one server's samples.
type History struct {
	// startTime is the time of the first token sample.
	startTime, updateTime                time.Duration
	decodingTime, tokenCount             float64
	prefillTime, prefillCount, lateCount float64
}

// Summary describes a server's last minute or so of activity. A field is 0 without enough samples.
type Summary struct {
	TokenInterval time.Duration `json:"token_interval_ns,omitempty"`
	Prefill       time.Duration `json:"prefill_ns,omitempty"`
	// LatePrefillShare is the part of the prefills that took much longer than the pool's of the same size.
	// Unlike the mean, it is not raised much by a few cache misses.
	LatePrefillShare float64 `json:"late_prefill_share,omitempty"`
}

// decay rescales at most once a second, because samples are far more frequent.
func (history *History) decay(now time.Duration) {
	if elapsed := now - history.updateTime; elapsed >= time.Second {
		factor := math.Exp(-float64(elapsed) / float64(historyWindow))
		*history = History{
			history.startTime, now, factor * history.decodingTime, factor * history.tokenCount,
			factor * history.prefillTime, factor * history.prefillCount, factor * history.lateCount,
		}
	}
}

// AddTokens records that one of streamCount streams produced tokenCount more tokens in elapsed. Each moment has the
// same weight, so the few replies of a server that has become slow, and is now avoided, outweigh its busy past.
func (history *History) AddTokens(now, elapsed time.Duration, tokenCount, streamCount int) {
	history.decay(now)
	if history.tokenCount == 0 {
		history.startTime = now
	}
	history.decodingTime += float64(elapsed) / float64(streamCount)
	history.tokenCount += float64(tokenCount) / float64(streamCount)
}

// AddPrefill records a prefill that took actual, for which the pool's estimate was expected.
func (history *History) AddPrefill(now, actual, expected time.Duration) {
	history.decay(now)
	history.prefillTime += float64(actual)
	history.prefillCount++
	if actual > expected+minLateness && float64(actual) > lateFactor*float64(expected) {
		history.lateCount++
	}
}

// ComputeSummary returns the means as of the last sample.
func (history *History) ComputeSummary() (summary Summary) {
	if history.tokenCount >= 1 && history.updateTime-history.startTime >= historyWindow/2 {
		summary.TokenInterval = time.Duration(history.decodingTime / history.tokenCount)
	}
	if history.prefillCount >= minPrefillWeight {
		summary.Prefill = time.Duration(history.prefillTime / history.prefillCount)
		summary.LatePrefillShare = history.lateCount / history.prefillCount
	}
	return summary
}
