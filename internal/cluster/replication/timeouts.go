package replication

import (
	"math"
	"time"

	"lengthwise/internal/cluster/recovery"
)

// Points in time are durations since Open on the monotonic clock.
const (
	never = time.Duration(math.MaxInt64)

	heartbeatInterval = 100 * time.Millisecond
	// tickInterval applies while a shard is waiting for a leader or an answer.
	tickInterval = 20 * time.Millisecond

	// electionTimeout applies when the transport reports no failure.
	electionTimeout = time.Second
	// campaignStagger separates the campaigns of successive candidates.
	campaignStagger = 80 * time.Millisecond
	// voteTimeout is the time allowed for the first election after a failure.
	// It grows with the round trip, the sync latency and with each further term,
	// up to acknowledgementLifetime.
	voteTimeout = 300 * time.Millisecond

	// acknowledgementLifetime bounds how long a vote or an acknowledgement
	// counts after its sender was last known to be running.
	acknowledgementLifetime = 1500 * time.Millisecond
	// partialPollDelay must exceed acknowledgementLifetime.
	partialPollDelay = recovery.PartialPollDelay
	// firstReportTimeout covers the handshakes and the first poll of a running peer on the slowest supported link.
	firstReportTimeout = 7 * time.Second

	// contactTimeout without a leader, or lagTimeout behind it, ends IsCurrent.
	contactTimeout = 1500 * time.Millisecond
	lagTimeout     = 3 * time.Second
	// maxCatchUpDuration is the lag below which IsCurrent begins again.
	maxCatchUpDuration = lagTimeout / 2

	readRetryInterval = 250 * time.Millisecond
)
