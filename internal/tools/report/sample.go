// Package report turns per-request samples, from the load generator or the
// simulator, into latency figures by reply length, guard verdicts and time
// series, and renders them. Percentiles are exact (nearest rank). Every duration
// is reported as measured, not multiplied by the run's time scale.
package report

import (
	"time"

	"lengthwise/internal/tools/workload"
)

// Class groups requests by their true reply length.
type Class uint8

// The length classes.
const (
	ClassShort  Class = iota // at most 200 tokens
	ClassMedium              // 201 to 1,000
	ClassLong                // 1,001 to 3,999
	ClassReport              // 4,000 or more
	classCount
)

// ClassifyLength returns the class of a reply of tokenCount tokens.
func ClassifyLength(tokenCount int) Class {
	switch {
	case tokenCount <= MaxShortTokenCount:
		return ClassShort
	case tokenCount <= 1000:
		return ClassMedium
	case tokenCount < 4000:
		return ClassLong
	}
	return ClassReport
}

func (class Class) String() string {
	return [classCount]string{"short", "medium", "long", "report"}[class]
}

// LargePromptTokenCount is the size, 32 KB, above which the wait of a short reply is also reported separately.
const LargePromptTokenCount = 8000

// Outcome says how a request ended.
type Outcome uint8

// The outcomes. Abandoned means that the run was ended first; such a request has no latencies and fails a guard.
const (
	Completed Outcome = iota
	Refused
	Failed
	Abandoned
)

// Sample is the measurement of one request. The latencies are read only if Outcome is Completed.
type Sample struct {
	// Offset is the scheduled send time from the start of the run.
	Offset time.Duration
	// OutputTokenCount is the true reply length, also for a request that did not complete.
	OutputTokenCount int
	// PromptTokenCount is the size of the prompt with its history, or 0 if it is unknown.
	PromptTokenCount int
	LooksLong        bool
	Kind             workload.Kind
	// IsCallOnly marks a reply that is one tool call and nothing else. A gateway may withhold a call
	// until it is complete, so such a reply has no added wait unless it fails. Its slowdown counts.
	IsCallOnly bool
	Outcome    Outcome
	// FirstToken and Completion are measured from Offset.
	FirstToken, Completion time.Duration
	// IdleFirstToken and IdleCompletion are the same latencies on an idle server.
	IdleFirstToken, IdleCompletion time.Duration
	// LongestPause is the longest time between two tokens at the client, except within a withheld tool call.
	LongestPause    time.Duration
	PreemptionCount int
	// Stall is the longest time without a token that no preemption can explain. It ended at StallEndOffset.
	Stall, StallEndOffset time.Duration
	// SendLag is the load generator's own delay after Offset. The latencies include it.
	SendLag time.Duration
	// ServerLateness is the simulated server's own delay of the first token, or 0 if it is unknown.
	ServerLateness time.Duration
	// HeadGaps and LaterGaps are empty for a request that is known to have had several attempts or connections.
	HeadGaps, LaterGaps GapHistogram
	// InputTokenCount and CachedTokenCount are sums over the request's attempts, or 0 if they are unknown.
	InputTokenCount, CachedTokenCount int
	// RepeatedPrefill is the servers' time for the input tokens that an earlier request or attempt had contained.
	RepeatedPrefill time.Duration
}

// PoolUsage holds the figures that only the servers or the simulator know.
type PoolUsage struct {
	ServerCount int `json:"server_count"`
	// SlotOverflowCount counts requests sent to a server with no free slot.
	SlotOverflowCount int `json:"slot_overflow_count"`
	// WaitingSeconds is the time during which at least one request was queued or paused.
	WaitingSeconds float64 `json:"waiting_seconds"`
	// BusyShareWhileWaiting is the mean share of busy slots during WaitingSeconds.
	BusyShareWhileWaiting float64 `json:"busy_share_while_waiting"`
	// RepeatedPrefillShare is the share of busy slot time spent on the prefill of attempts after a request's first.
	RepeatedPrefillShare float64     `json:"repeated_prefill_share"`
	Series               []PoolPoint `json:"series,omitempty"`
}

// PoolPoint is the state of the pool at, or averaged around, one time.
type PoolPoint struct {
	OffsetSeconds float64 `json:"offset_seconds"`
	BusyShare     float64 `json:"busy_share"`
	// WaitingCount is the number of queued and paused requests.
	WaitingCount float64 `json:"waiting_count"`
}

// MaxShortTokenCount is the length of the longest short reply.
const MaxShortTokenCount = 200
