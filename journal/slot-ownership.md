# Slot ownership

## Problem
Twenty shard leaders start requests on the same servers. A slot must have one owner through lost messages, failovers and
configuration changes, and a grant may cost only one round trip.

## Protocol
| Option | Verdict |
| --- | --- |
| A lease per grant | Not built. A paused leader outlives its lease while its connection still fills the slot. |
| Acknowledge and retransmit each message | Not built. A failover needs a full report anyway, so there would be two recovery paths. |
| Numbered messages, and a snapshot after any gap | Chosen. Loss, reconnection, failover and a change of the cell count share one path. |

Messages are handled on the connection's reader goroutine and sent at once; the transport coalesces writes, and only
progress reports wait for a timer. A request costs 32 to 33 µs for both ends (`go test -bench Request ./internal/cell`),
so 8,000 a second fit easily in one cell and no batching delay was added.

`go test ./internal/cell -run RandomFaults -seeds 1000` drops, delays and duplicates up to 30% of the messages between
crashes, transfers and conflicting configurations. It requires that no attempt meets a full server and that all slots end up free.

**Wrong guess:** a cell could ignore the cell count of any session that had been silent for 700 ms. Sessions do not talk to a
cell beyond their count, so when the count grew again, one session's report gave that cell servers that the others still used
through the old owner. Two of eight seeds overfilled a server. The first fix kept the last count of every shard, and two of 690 seeds
still failed: an ended session's count could match by chance. Now a shard without a current report delays any gain of servers by 500 ms.

## Selecting a cell
The first version took the less loaded of two cells. `go test -v -run StaleLoad ./internal/cell` runs 4 cells of about 20 servers
at 84% load. The table gives the longest start delay of 2,500 requests over four runs, with `loadScale` edited; a round trip is 4 ms.

| `loadScale` | Fresh reports | Reports 200 ms late |
| --- | --- | --- |
| 0.0001 (always the lower load) | 4 ms | 4, 46, 81, 346 ms |
| 0.02 | 4 ms | 4, 4, 92, 170 ms |
| **0.05** | 4 ms | 4 ms |
| 0.1 | 4 ms | 4 ms |
| 1000 (load ignored) | 37, 207, 246, 247 ms | not run |

Two choices among only four cells still herd. We chose the steepest odds that did not.

## Slots of a deposed leader
With the slots freed at once, 9 attempts met the full 8-slot server within 500 ms; with them blocked, none
(`-run Deposed/session/other`). Blocking alone would lose the slots of a machine without power for good, hence the trials. A first
token does not prove a slot free, because a server that queues also delivers one, later. The proof is the number of requests that
produce tokens at the same time.

A replica that never observed the previous leader cannot name it to a new cell. Those slots count as free.

## The cell as a state machine
The sections above describe the first version, which the commit "Make the cell a pure state machine with one breaker per server" replaced
with `internal/scheduling/cell` and `cellservice`. It ran scheduler
steps and log writes on the peer reader, under a mutex, and the simulator could not run it. `Step` now takes plain inputs keyed by job. Passing the
link messages instead would have made the simulator implement the link protocol. The extra goroutine costs nothing measurable:
22 to 30 µs a request. `load_view_delay` stays, because the `herd` workload has no other way to make a real replica's views stale.

Each change alone, in virtual time (`go test -v -run 'BurstSurvives|Stalls|AdmissionAndGrant' ./internal/scheduling/cellservice`):

| Change | Figure | With | Without |
| --- | --- | --: | --: |
| Defer what no request waits for | messages sent at once, 500 requests | 1,000 | 7,308 |
| Avoid a cell for 1 s after a late answer | of 1,000 requests, delayed by a host that stops 400 ms of every 500 | 3 to 5 | 57 |
| Keep a crashed leader's slots for its successor | longest stall, with an election of 100 ms | 104 ms | 289 ms |
| Do not count releases on dead servers as supply | longest stall when 5% of the servers die | 160 to 169 ms | 226 to 236 ms |
| Sample all servers after one late answer | stall when a leader is cut off from the servers (real processes) | 1.9 s | 3.1 s |

**Wrong guess:** a crashed leader's slots should be freed as early as possible. Freeing them on the transport's event instead of
at the next tick raised the stall from 183 to 289 ms: paused jobs took the slots, and the inherited requests had to preempt them.

An idle replica used 1.7% of a core on a heavily loaded machine, and 1.35% with the sessions' heartbeats, readiness queries and server
samples removed. The cost is in about 40 wake-ups a second, not in the work. Sampling less often when idle was not done, because it delays
the detection of a replica that is cut off.
