# Where the stall after a silent zone loss goes

## Problem

On 80 machines, killing a third of the replicas and servers stalled a short reply for 0.9 s. Cutting the same machines off silently stalled one for 9.1 s, and the p99 wait was 3.9 s.

## Reproduction

`TestZoneLoss` with `-zone-replicas 20 -zone-servers 600 -zone-slots 2` runs three cells in virtual time, 80% full, at a round trip of 5 ms. The figures cover the short replies
that end after the fault, of arrivals until 5 to 8 s after it, so their p99 is far above that of a whole minute. Each row is one run.

| Silent loss of a zone | Added wait p99 | Longest wait | Longest stall |
| --- | --: | --: | --: |
| Before; clients also call the lost replicas, and give up after 3 s (`-zone-naive-clients`) | 4.1 s | 8.1 s | 5.5 s |
| Before; clients call only the survivors | 3.3 s | 5.4 s | 5.3 s |
| With generations that outlive their leader, plain servers | 3.6 s | 5.4 s | 15.5 s |
| **With pings**, plain servers, two runs | 1.2 s | 1.3 and 5.2 s | 1.4 and 1.6 s |
| **With pings**, sidecars | 0.9 s | 1.3 s | 1.8 s |

With sidecars, killing the zone gave a longest wait of 0.31 s and a stall of 0.40 s, and killing one leader 0.14 s and 0.19 s.

The time goes to two chains, which add up.

1. **The client.** It needs 3 s to notice that its replica is silent, and a third of its retries go to another silent one. No replica can shorten that.
2. **Placement on lost servers.** We first suspected the elections and the cells' recovery, but all of those were over after 0.85 s. A lost server was found only by a stall timeout of 2 s
   or by a health check that began after 1 s and took 2 s. Until then its slots looked free, so a request that had just left one lost server was often placed on the next.

## Options

| Option | Assessment |
| --- | --- |
| Shorter stall and health timeouts | They cannot tell a lost host from a long prefill, and would abort healthy requests. Not built. |
| Declare a zone's servers down with its replicas | It needs zones, and is wrong if only the replicas failed. Not built. |
| Heartbeats from every server to its cell | Plain servers have none, and it costs packets all the time. Not built. |
| A TCP handshake on suspicion, to all servers at once | The kernel answers it, so 300 ms suffices. It costs nothing while tokens flow. **Chosen.** |

A verdict needs another server that answers meanwhile, so that a cell whose own link has failed evicts nothing. It moves only replies that can be continued, so a wrong one costs a prefill and
fails no request.

A leader waited 800 ms for each new attempt on a silent sidecar, even after the cell's verdict. It now gives up once the cell suspects the server and the link has missed a heartbeat. Counting that
silence for the link instead of for each attempt lowered the p99 from 1.15, 1.03, 0.97 and 1.17 s to 0.88, 1.07, 0.85 and 1.04 s (9 replicas, 24 servers of 16 slots, four seeds).

## On separate machines

On 80 VMs at scale 1, with sidecars and proxies, a zone that was cut off for 16 s gave a p99 wait of 0.89 s and a short stall of 1.73 s. A killed zone gave a p99 of 0.65 and 0.51 s in the next two
windows of 2 s, and a stall of 0.85 s. Two faults showed, and neither fix has run on separate machines yet.

- **The return disturbed**, with a p99 above 0.9 s for 4 s. The cells' health checks passed at once on new connections, but the leaders' links to those sidecars were still in dials that had begun during
  the cut and waited to retransmit. The first attempts timed out after 0.8 s, and over a hundred healthy servers were ejected. A new attempt now adds a dial. The simulated network hid this, because it completes
  a pending dial when a partition ends.
- **A new cell queued all interrupted replies on one server.** A failed reply avoids servers without recent tokens, and a new cell has had no report from any. The first server to report thus looked like the only
  good one, and its queue advanced by one preemption per prefill. We first took the ten jobs on its four slots for double grants; they were reservations. An adopted reply now counts as a report for 400 ms.
  `TestZoneLoss/killed/sidecars` exceeded 0.7 s in 8 of 80 runs before and in none of 80 after. With 24 servers of 16 slots, the longest stall of three seeds fell from 0.63, 0.38 and 0.85 s to 0.54, 0.29 and 0.43 s.

## What remains

- 0.7 to 0.8 s pass before a replica counts as silent, and a cell that moves needs 0.3 s more for its pings. A shorter timeout would replace leaders whose machine only pauses.
- A silent leader's connections keep their slots on plain servers, which the cell must test later. At first it did so with whichever request was next, and 6 of 842 short replies waited over 2.5 s in an
  engine's queue; that is the 5.2 s above. Paused long replies now test them.
