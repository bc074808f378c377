package engine

import "time"

// NegativeResult is the last profile of a server that fails to continue a channel which its pool continues. It is part
// of the peer format.
type NegativeResult struct {
	Profile
	// RemainingTime is negative once the result has expired.
	RemainingTime time.Duration `json:"remaining_time"`
}

// ListNegativeResults returns, by server, what a starting replica needs so that it preempts no reply in vain.
func (pool *Pool) ListNegativeResults() map[string]NegativeResult {
	poolProfile, results := pool.prober.getProfile(), map[string]NegativeResult{}
	pool.records.mutex.RLock()
	defer pool.records.mutex.RUnlock()
	for server, entry := range pool.records.profiles {
		if poolProfile.mayContinueText() && !entry.value.mayContinueText() ||
			poolProfile.continuesReasoning() && !entry.value.mayContinueAll() {
			results[server] = NegativeResult{Profile: entry.value, RemainingTime: time.Until(entry.expiryTime)}
		}
	}
	return results
}

// AdoptNegativeResults takes a peer's ListNegativeResults for the servers without a profile. It does nothing once the
// pool has a probe result, so that a profile which was discarded after an outage does not return.
func (pool *Pool) AdoptNegativeResults(results map[string]NegativeResult) {
	if !pool.IsProbing() {
		return
	}
	pool.records.mutex.Lock()
	defer pool.records.mutex.Unlock()
	for server, result := range results {
		if _, exists := pool.records.profiles[server]; !exists {
			pool.records.profiles[server] = expiring[Profile]{result.Profile, time.Now().Add(result.RemainingTime)}
		}
	}
}
