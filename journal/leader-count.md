# How many replicas lead

## Problem

Every leader exchanges packets with every replica, and every follower syncs for every leader. Twenty leaders keep 380 directions busy, and four keep 76.
All replicas had to lead while each read its own servers' connections. Sidecars end that, so we expected few leaders to be the better default.

## Measurements

At scale 1 with sidecars on separate VMs, one run per row except the third:

| Replicas | Leaders | Short wait p50 / p99, ms | Cores in all |
| --: | --: | --- | --: |
| 20 | 4 | 41 / 112 | 16.2 |
| 20 | 10 | 31 / 81 | 18.4 |
| 20 | 20 | 22.6 / 52, and 28 / 69 on slower VMs | 21.2 |
| 5 | 2 | 71 / 200 | 6.6 |

On one machine, with 10 replicas at scale 0.1 in three alternating runs, 2 leaders took 1.82, 1.52 and 1.28 cores against 2.31, 2.40 and 2.13 for all, at the same wait (p50 4.0 to 6.0 ms
against 4.8 to 5.7). That was misleading: loopback has almost no cost per packet. Between VMs a leader's round trips grow with its packets long before its CPU is busy, so few leaders cost
far more latency than they save cores. **All replicas lead by default**, and `leaders: N` offers the trade.

## Options

These were compared by reasoning and in virtual time.

| Option | Assessment |
| --- | --- |
| A leader set in the replicated log | It needs a leader to change it, exactly when one is lost. Not built. |
| One standby takes all shards of a lost leader | The link count stays, but one replica attaches to a quarter of all generations at once. Not built. |
| A lost leader's shards go to different idle replicas | No replica gets more than a leader had, and no second transfer follows. There are more leaders until it returns. **Chosen.** |
| A fixed count | It caps the cluster at the CPU of that many machines. **Chosen** for `leaders: N`. |
| A count that doubles above 60% CPU and halves after 5 minutes below 30% | Built as the default for sidecars (commit "Add the keys leaders and zone, and an explicit step that finalizes an upgrade"), and removed: CPU is the wrong signal, as measured above. |

Each replica announces the count that it requests, and the greatest applies. That needs no consensus, and a replica that runs an older build gets all
replicas as leaders by the same rule.

Replicas with different zones in their files would pass a shard back and forth, each preferring the other. Each therefore announces a digest of its
layout, and a shard moves for balance only between equal digests.

The first order sent shards to idle replicas whenever there was one. With 21 replicas and 20 shards, one replica would then get all seven shards of a
lost zone. Idle replicas now come first only if they are at least as many as the leaders.
`TestLostReplicaOrZoneRaisesNoLoadAboveThatOfALeader` checks the bound for 4 to 30 replicas.

## One health input

The disk, pause and latency monitors each had an accumulator and a path into the leadership rules. They are now one sample per heartbeat and three uses of
one hysteresis type, in a package without I/O. A slow disk now counts by the heartbeats that saw a slow
sync, and no longer by the sum of the syncs' durations.

## Shedding by commit latency

With all 20 replicas leading, the p99 belonged to two or three leaders: the replica with the most clients, and VMs whose host took their CPU. Their shards had a steady median wait of 46 to
72 ms against 24, and none was shed, because the rule asked for round trips of 15 ms and 2.5 times the median. That caution dated from when a transfer interrupted replies. It no longer does, and a
second shard costs a good leader about 3 ms.

A leader now times its own commits, which is what its requests wait for, and sheds above 1.5 times the leaders' median and 3 ms more. The evidence is the number of 100 ms samples above that
limit less the number below, not a mean, so a pause or a few outliers move nothing. Transfers are 1 s apart instead of 3, and a third of the replicas may be on hold instead of a fifth. In virtual
time, three of ten leaders at 44 ms against 24 have shed to three different replicas within 5 s, and nothing moves afterwards. Our first moving average limited outliers too, and so followed a general slowdown late enough for every leader to look slow. A replica
that commits nothing announces an estimate from its round trips and syncs; without that, a sole leader had nobody to compare itself with. This rule has not yet run on separate machines.
