# The constants of the cells

## Problem
Packages `cell`, `cellservice` and `capacity` had 26 named numeric constants, derived ones included and message kinds excluded. Several were the same decision made twice.

## Removed

| Constant | Replacement | Cost |
| --- | --- | --- |
| `loadScale` (0.05) | One significant difference of load, `loadMargin`; [measurements](slot-ownership.md#full-cells) | 0.2 points of busy slots in `burst` |
| `CheckTimeout` (2 s), beside an interval of 4 s | A check may run for one interval, now 2 s | An idle server gets twice the checks |
| `maxProofTokenCount` (64) | The configured quantum refutes a late failure | A probe that does not end takes 7.7 s instead of 1.9 s to return its server |
| `recoveryTimeout` (500 ms), `sampleTimeout` (800 ms), `silentTickCount` (4) | One `silenceTimeout` for any answer | A new cell waits 300 ms longer for a shard without a leader |
| `sampleInterval` (400 ms), `readinessInterval` (750 ms) | Both loops run in the ticks of the idle heartbeat | One more deferred query a second |
| `failoverTickCount` | It was `failoverTimeout` in another unit | None |

Not done: deriving `slowServerFactor` from `max_slowdown`, which would eject the slower half of a mixed pool, and `CheckInterval` from `max_wait`, which may be 24 h or 1 s.
Neither was run.

## The 18 that remain

| Constant | Value | What fixes it | Test of its rule |
| --- | --- | --- | --- |
| `TickInterval` | 200 ms | Seven tokens of error in a quantum of 256, at five reports a second for each link | All scenarios |
| `CheckInterval` | 2 s | A second of silence and one check must fit `max_wait` three times | `health_check` |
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
| `failureThreshold` | 2 | With one, a low error rate ejects much of the pool | `breaker` |

Each of these but `TickInterval` and `maxBackoff` was set to an absurd value in turn, and its test failed. `sampleSize` needed a new test for that.

Small factors without a name remain too: multiples of the tick and of these timeouts, the ±25% jitter of checks, and TCP's 1/8 and 3 for the round trip.
