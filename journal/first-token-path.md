# The first token's path at full size

## Problem

At scale 1 on 80 VMs, f6c8822 added 99 ms at p50 and 1.27 s at p99 to a short reply. A first token took six round trips and two commits, and
the busiest replica's round trip was 47 ms. Each VM's traffic passes through one user-space thread, which was at 91% of a core there.

## Roofline

| Quantity, per replica | Floor | Why |
| --- | --- | --- |
| Round trips | 3.5 | Client 1, to the key's leader 0.5, server 1, leader to followers to reader 1 |
| Packets from servers | 17,000 a second | A token per chunk |
| Their acknowledgements | 8,500 | Linux acknowledges within 40 ms, so at best every second token |
| Packets to clients | 2,700, and as many back | At 200 ms between chunks |
| Peer packets | 950 each way, plus 13 appends and 13 acknowledgements per urgent entry | One per peer and 20 ms |
| Cycles | Not the limit | A replica used 1.2 to 2 of 8 cores |

The round trip is 3 ms at 10,000 packets a second and 6 to 10 ms at 40,000, so the floor with plain servers is about 25 ms at the median. A bare
HAProxy with two round trips had a p99 of 47 ms on its *least* loaded machines.

## Steps

20 replicas of 8 cores, 40 server and 20 client machines, the steady mix, Zipf clients, a token per chunk. Each row is one run of 35 s.
The VMs differ in speed and change over minutes, so compare only within a group, and trust p50 more than p99.

| Group | Change, cumulative unless indented | p50 / p99, ms |
| --- | --- | --- |
| A | f6c8822 | 99 / 1,272 |
| A | Dispatch while the acceptance commits | 68 / 1,319 |
| A | Urgent and deferred entries; client writes limited to 4,000 a second | 45 / 109 |
| A | &nbsp;&nbsp;with CUBIC instead of BBR | 46 / 101 |
| A | &nbsp;&nbsp;with CUBIC and the data on tmpfs | 45 / 95 |
| A | Client writes limited to 1,000 a second | 36 / 84 |
| B | The same, with long streams bypassing the limit and acknowledgements to the reader | 45 / 123 |
| B | Leased slots for every turn | 37 / 91 |
| B | One acknowledgement per two tokens of a fast stream | 31 / 129 |
| B | &nbsp;&nbsp;without acknowledgements to the reader | 33 / 101 |
| C | Leadership leaves a slow replica | 24 / 60 |

Group C ran on other VMs with larger server and client machines, so its row is no measurement of that change alone. The evidence for it came from a
burst in group B: 15 of the 16 worst seconds by shard belonged to one leader, whose VM had a round trip of 40 ms against 4 to 11 ms elsewhere.

The urgent entries and the write limit were not measured apart here. [replication-batching.md](replication-batching.md) has the former alone.

## Dispatch under a lease

The lease needs no Raft extension. A leader that sees its entry committed knows that any successor was elected after the proposal, so it may
dispatch for 200 ms from then, and a successor waits 250 ms. Making followers refuse votes instead would have delayed every failover.

Output that arrives before the commit is held, because a fragment names its request by a serial that the log assigns. Predicting the serial would
save that case, but one wrong prediction would put tokens into another caller's reply.

The price is an abandoned attempt when a leader fails between dispatch and commit. We first missed that planned transfers do the same: resuming
four paused replicas produced 17. A transfer now suspends early dispatch and waits for the pending ones.

## Wrong guesses

- **BBR's pacing and the disk.** The log's pages amounted to 40 MB/s on a virtual disk, and we expected it to stall the network. Neither mattered.
- **Leases only for first turns**, to keep prefix affinity. They then served 0.6% of the starts, since nearly all chat is later turns. The cell now
  compares affinity's measured gain with the round trip.
- **Moving leadership off the replica with most clients.** With the write limit it receives 4,000 more packets a second than a light one, and a second
  shard costs its receiver 28,000. The rule now uses the symptom, a slow round trip.
- **One coalescing switch for the cluster.** The replica that suffers is the writer, and it can join tokens by itself.

## Rejected without a measurement

Closing the TCP receive window would make a server's kernel join tokens, and remove half of a replica's packets. Linux holds back a segment that
exceeds the window until its probe timer fires, so the window would have to track each stream's byte rate exactly. Engines can batch by themselves.

## What a leadership move costs

A move closes the shard's attempts. In the whole `burst`, six moves stopped 377 short replies for some tens of milliseconds plus a new prefill, which
fails two guards. The old leader now finishes those replies: [handover.md](handover.md).

## A second whole burst

On 59d6562, with other VMs (server machines of 3 cores, clients of 2), the whole `burst` had 42 ms at p50 and 118 ms at p99, against 31 and 76 before. The handover did its
job: no short reply was restarted, against 377. But the round trip was 11 ms, the hosts withheld up to 2 cores from a replica, and the two replicas that took over
the slow ones' shards received 105,000 and 113,000 segments a second, tunnel included, where the others had about 75,000. By shard the p99 ran from 74 to 239 ms.

The older build was not run on those VMs. To tell a regression from noise, we alternated both builds on 20 smaller VMs at scale 0.25:
5 replicas of 6 cores, 5 shards, a token per chunk, Zipf clients, 21 measured seconds of the steady trace. Each replica reads as many tokens as at scale 1.

| Build | Short wait p50, ms | p99, ms | Short p99 slowdown |
| --- | --- | --- | --- |
| a9b3ac1 | 13.5, 13.0, 12.7 | 53, 35, 34 | 1.043, 1.040, 1.038 |
| 8e814ee | 12.5, 12.3, 13.2 | 34, 28, 25 | 1.024, 1.022, 1.022 |

The newer build is no slower there, at a round trip of 2 to 3.5 ms. That does not exclude a cost that appears only with 20 replicas. At 11 ms, 3.5 round trips are
already 39 ms, so the median is at the floor of this network, and the target needs fewer packets per token: a shard's streams spread over several replicas, or engines that batch.

On one machine, `burst` and `mixed` had a p99 of 7.3 and 7.7 ms on 59d6562 with seed 11, and a p99.9 of 148 and 114 ms from one stall that hit both at once.
On f96b0bd with seed 13 they had 8.4 and 8.6 ms, and 12 ms. These are single runs.
