# The constants of the cells

## Problem
Packages `cell`, `cellservice` and `capacity` had 26 named numeric constants, derived ones included and message kinds excluded. Several were the same decision made twice.

## Removed

| Constant | Replacement | Cost |
| --- | --- | --- |
| `loadScale` (0.05) | One significant difference of load, `loadMargin`; [measurements](slot-ownership.md#full-cells) | 0.2 points of busy slots in `burst` |
| `recoveryTimeout` (500 ms), `sampleTimeout` (800 ms), `silentTickCount` (4) | One `silenceTimeout` for any answer | A new cell waits 300 ms longer for a shard without a leader |
| `sampleInterval` (400 ms), `readinessInterval` (750 ms) | Both loops run in the ticks of the idle heartbeat | One more deferred query a second |
| `failoverTickCount` | It was `failoverTimeout` in another unit | None |

Two removals were reverted. `CheckTimeout` only shared the value of the interval, which went from 4 s to 2 s for that. With the quantum in place of
`maxProofTokenCount`, a probe that does not end took 7.7 s instead of 1.9 s to return its server.

Not done: deriving `slowServerFactor` from `max_slowdown`, which would eject the slower half of a mixed pool, and `CheckInterval` from `max_wait`, which may be 24 h or 1 s.
Neither was run.

## The 20 that remain

| Constant | Value | What fixes it | Test of its rule |
| --- | --- | --- | --- |
| `TickInterval` | 200 ms | Seven tokens of error in a quantum of 256, at five reports a second for each link | All scenarios |
| `CheckInterval`, `CheckTimeout` | 2 s, 2 s | A second of silence and one check must fit `max_wait` three times | `health_check` |
| `slowServerFactor` | 6 | Above a full batch on a server of half the speed; chosen, not measured | `speed` |
| `slowReportCount` | 8 | Above a run of long prefills that block decoding; chosen, not measured | `speed` |
| `EvidenceLifetime` | 5 min | Outlasts an 8,000-token reply of a deposed leader | `limit` |
| `maxLeasedFraction` | 1.5% | Half of the 3% of the slots that may be idle | `lease` |
| `AffinitySampleWindow` | 128 | Keeps the starts that skip their lease out of the p99 | `LaterTurns` |
| `loadMargin` | 0.1 | Odds steeper than 0.05 herd under stale views | `SelectCell`, `StaleLoad` |
| `DefaultServersPerCell` | 200 | Two leases for each of 20 shards; four cells at the reference size | `FortyCells` |
| `silenceTimeout` | 800 ms | Two idle heartbeats | `LeaderlessShard`, `SilentCell` |
| `failoverTimeout` | 3 s | The longest stall allowed for a silent failure | `UnreachableSession` |
| `minAnswerTimeout` | 50 ms | Half of the 100 ms that a short request may wait during a failure | `StallsRepeatedly` |
| `sampleSize` | 16 | Most of a sample fails with probability 0.007 when a quarter of the servers is down | `IsolationNeeds` |
| `queueSize` | 4,096 | A memory bound: three seconds of a cell's messages | `BlockedLog` |
| `ProbeInterval` | 1 s | The first backoff and the silence of a server; a third of the stall allowed for a silent failure | `breaker`, `limit` |
| `backoffFactor`, `maxBackoff` | 3, 27 s | Each probe can delay a request: [5 instead of 26](server-health.md) | `breaker` |
| `maxProofTokenCount` | 64 | A server returns 2 s after its probe starts | `breaker` |
| `failureThreshold` | 2 | With one, a low error rate ejects much of the pool | `breaker` |

Each of these but `TickInterval`, `CheckTimeout`, `maxProofTokenCount` and `maxBackoff` was set to an absurd value in turn, and its test failed. `sampleSize` needed a new test for that.

Small factors without a name remain too: multiples of the tick and of these timeouts, the ±25% jitter of checks, and TCP's 1/8 and 3 for the round trip.
