package stall

import "slices"

// NewHistory returns the History for which GetStalls returned the arguments, possibly in another process.
func NewHistory(prefillCount int, prefillServers []string, decodeCount int) *History {
	return &History{
		prefillStallCount: prefillCount, prefillStallServers: slices.Clone(prefillServers), decodeStallCount: decodeCount,
	}
}

// GetStalls returns the stalls before the first token, their servers, and the stalls after it.
func (history *History) GetStalls() (prefillCount int, prefillServers []string, decodeCount int) {
	return history.prefillStallCount, history.prefillStallServers, history.decodeStallCount
}

// RecordFailureReset records that the running attempt's failure would start a new count, and so not end the request.
// It is safe for concurrent use.
func (history *History) RecordFailureReset() { history.hasResetFailures.Store(true) }
