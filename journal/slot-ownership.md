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

### Full cells
At scale 1, `overload-all` refused 3 to 7% of the short requests with four cells and under 2% with one. The first guess had been idle slots in one cell
beside paused replies in another. Printing each cell's load every 15 s showed a feedback loop instead. A cell with a few more paused replies, 1.69 jobs per slot
against 1.65, lost arrivals. Its admission test then saw less short demand and admitted more long replies. Within two minutes it ran 500 short replies and refused
nothing, while the other three ran 2,400 each and refused even requests that looked short. At a quarter of the size seed 41 did not show it.

`lengthwise simulate --scale 1 --seed 41 --workload overload-all --peak 6m`. The rows from the sixth on follow a change of the admission test, and have a `loadScale` of 0.1 instead of 0.05.

| A cell's weight above one job per slot | Short refused | Short-looking refused | Busy slots | `burst`: report p99, busy slots | The same at 1.25 times the peak |
| --- | --: | --: | --: | --- | --- |
| Falls exponentially, as below one | 4.88% | 3.50% | 96.5% | | |
| Size alone, at any load | 1.77% | 0.11% | 98.8% | | |
| Constant | 1.77% | 0.11% | 98.8% | | |
| Divided by the load | 1.78% | 0.12% | 98.8% | | |
| Divided by its fourth power | 1.83% | 0.17% | 98.8% | | |
| Falls exponentially (`loadScale` 0.05) | 6.52% | 5.15% | 96.7% | 1.992, 99.4% | |
| Constant | | | | 1.994, 99.3% | 2.44, 98.7% |
| Exponential in proportion to P(long) | 1.69% | 0.04% | 98.8% | 1.990, 99.4% | 2.41, 99.5% |
| **Divided by the load** | 1.68% | 0.04% | 98.8% | 1.995, 99.2% | 2.41, 99.3% |

Routing by the prediction gains 0.2 points of busy slots, which does not pay for a second routing rule. Size alone is the row "load ignored" of the first table.
Moving paused replies between cells was not needed. `loadScale` is now `loadMargin` itself, which the first table already showed to be as good.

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

## Interrupted reports that waited 42 s
With a replica and 5% of the servers killed in a burst, `check` reported stalls of up to 42 s. That is exactly the scheduler's longest intended pause, 0.7 of
`max_pause`, so we suspected that a takeover lost the priority of interrupted requests. We repeated the faults on one machine: 5 replicas, 105 servers, the steady trace with 2,500 streams.

**Wrong guess:** all 328 attempts that ended with the replica continued within 0.37 s. Of the 78 on the killed servers, 75 continued within 0.5 s and three after 16 to 28 s.
Making room for the first failures takes dozens of preemptions, and 5% of the victims were on the dead servers themselves, because a leader reads a long stream only every 200 ms.
They ended as preempted and were paused. A preemption on a server that is down or has an unrefuted failure now counts as an interruption. In the next run the longest stall was 0.60 s,
prefill included. The stop reasons of the three were inferred from the servers' logs, not read from the gateway.

Reading the takeover found a second path, which the run did not hit: a new leader gave priority only to attempts that were still open, not to those whose failure was already committed.

One case remains that is not a defect. `check` takes a reply that was preempted within 25 ms of its leader's death for one that died with it, and so can report a pause as a stall.
