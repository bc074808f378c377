# Starting on a server that is already connected

[home-servers.md](home-servers.md) replaced the list of idle connections.

## Problem
At ten times the peak nearly every start dialled. A leader starts 417 requests a second and keeps 1,250 idle connections, so one lives for 3 s, and the least-loaded of 8,000 servers
seldom has one. A lease hides the handshake's round trip, but not its packets or CPU time. Engines close an idle connection after 5 s, so a larger pool of connections would not help.

## Options
| Option | Verdict |
| --- | --- |
| A leader keeps the slot that it has just freed | Not built. It freezes each server's load, so a new server would get almost no work, and it covers only leased starts. |
| Each leader prefers a fixed subset of the servers | Not built. A busy leader would overflow its subset, and in a full pool ten servers of a cell often have no free slot. |
| The cell remembers where each replica's attempts completed | Chosen. Each such attempt left an idle connection, so no message is needed, and the set grows and shrinks with the leader's load. |

`go test -v -run MeasureScale ./internal/scheduling/cellservice -scale-cells 4`: virtual time, 20 replicas, a round trip of 20 ms, connections that expire after 3 s, one run each.
The full pool is `-scale-long-share 1.1`.

| The newest connection's server is taken if its load is | Dials per request | Attempts per server, mean 12.8 | Dials in a full pool |
| --- | --: | --- | --: |
| never | 0.76 | 10 to 14 | 0.91 |
| the lowest | 0.48 | 11 to 14 | 0.35 |
| within one slot of the lowest | 0.14 | 10 to 14 | 0.33 |
| **at most the mean** | 0.11 | 10 to 14 | 0.34 |
| any | 0.08 | 9 to 16 | 0.33 |

A preemption closes its connection, which no placement can avoid. Prefix affinity still comes first.

With real processes (3 replicas, 4,000 servers with vLLM's quirks, the steady trace with 5,000 streams, 32 tokens per chunk, one run each) dials fell from 0.51 to 0.15 per request, and 95% of the starts were leased.
The cells took about 6% of a replica's CPU time there, with seven on each. Their messages, five per request, share packets, so we left them alone. A run with 8,000 servers and 15,000 streams
overloaded the machine and measured nothing.

## Leases at that size
| Change, each on top of the last | Figure | Before | After |
| --- | --- | --: | --: |
| Ask for a replacement at once only when the session has fewer leases than cells | messages sent at once, per request | 0.74 | 0.30 |
| Wait three round trips for a cell, at least 50 ms | leased starts at a round trip of 100 ms | 20% | 93% |
| | p99 wait there | 278 ms | 116 ms |
| Divide a predecessor's attempts among the cells once (`-bench Inherit`) | time to a new leader's last snapshot | 44 ms | 22 ms |

The two rows at 100 ms compare with the build before all of these changes. **Wrong guess:** 50 ms is far above any round trip. The loaded p99 was 52 ms at ten times the peak and the
median 80 to 120 ms on 980 machines. Above the timeout every cell looked late, a late cell's leases were not used, and each request moved once.

## Forty cells
`-scale-cells 40` is ten times the peak. The killed replica hosts two cells and leads a shard, whose election is scripted to take 150 ms. No request was refused or met a full server.

| Per short request, before and after | Leased starts | Dials | Messages sent at once | Deferred messages | p99 wait for a slot |
| --- | --: | --- | --- | --- | --: |
| Steady | 99.2% | 0.78; 0.10 | 0.70; 0.02 | 4.7; 5.4 | 0 |
| The 3 s after the kill | 96.4% | 0.97; 0.32 | 0.95; 0.30 | 4.6; 5.3 | 22 ms |

The longest stall was 175 ms. The busiest server ran 15 attempts instead of 14. This measures the cell protocol alone, without Raft, CPU time or descriptors.
