package store

import "time"

// clockDriftDivisor gives the fraction by which a leader's clock may be slower than the local one.
const clockDriftDivisor = 100

// advanceClock applies the clock of an entry. The caller holds mutex.
//
// An entry can be applied long after its proposal, as happens across an election. Within a term the clock is that of
// one process, so the earlier entries bound the time of the proposal.
func (shard *Shard) advanceClock(term uint64, clock int64) {
	// A new leader can begin at the same microsecond, and its term must still replace clockTerm.
	if current := shard.getShardClock(); clock == 0 || clock < current || clock == current && term == shard.clockTerm {
		return
	}
	clockTime, elapsed := time.Now(), time.Duration(clock-shard.getShardClock())*time.Microsecond
	latestTime := shard.clockTime.Add(elapsed + elapsed/clockDriftDivisor)
	if term == shard.clockTerm && latestTime.Before(clockTime) {
		clockTime = latestTime
	}
	shard.clock, shard.clockTime, shard.clockTerm = clock+shard.outageDuration, clockTime, term
}

// GetClockOrigin returns the local time at which the shard clock was 0. A new
// leader continues the clock from it, so that time without a leader counts.
func (shard *Shard) GetClockOrigin() time.Time {
	shard.mutex.Lock()
	defer shard.mutex.Unlock()
	origin := shard.clockTime.Add(-time.Duration(shard.getShardClock()) * time.Microsecond)
	if shard.isClockCurrent(shard.peerClock) && shard.peerClock.origin.Before(origin) {
		return shard.peerClock.origin
	}
	return origin
}

// HasUnexpiredResults returns false only if no further entry can make a result expire.
func (shard *Shard) HasUnexpiredResults() bool {
	shard.mutex.Lock()
	defer shard.mutex.Unlock()
	return shard.lastExpiryClock > shard.clock
}
