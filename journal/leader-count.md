# How many replicas lead

## Problem

Every leader exchanges packets with every replica, and every follower syncs for every leader. Twenty leaders keep 380 directions busy, and four keep 76.
All replicas had to lead while each read its own servers' connections. Sidecars end that. The replication layer's cost per leader is measured in the
journal of its data path; this entry is about the rule.

## Options

These were compared by reasoning and in virtual time.

| Option | Assessment |
| --- | --- |
| A leader set in the replicated log | It needs a leader to change it, exactly when one is lost. Not built. |
| One standby takes all shards of a lost leader | The link count stays, but one replica attaches to a quarter of all generations at once. Not built. |
| A lost leader's shards go to different idle replicas | No replica gets more than a leader had, and no second transfer follows. There are more leaders until it returns. **Chosen.** |
| A fixed count | It caps the cluster at the CPU of four machines. It remains as `leaders: N`. |
| A count that doubles above 60% CPU and halves after 5 minutes below 30% | With 4 leaders becoming 8, half of the shards stay where they are. **Chosen** for `auto`. |

Each replica announces the count that it requests, and the greatest applies. That needs no consensus, and a replica that still has a plain server, or
runs an older build, gets all replicas as leaders by the same rule. The utilization includes the work for clients, which leadership does not change. A
replica that is busy with clients therefore drives the count up to all, which is the earlier behavior and safe.

Replicas with different zones in their files would pass a shard back and forth, each preferring the other. Each therefore announces a digest of its
layout, and a shard moves for balance only between equal digests.

The first order sent shards to idle replicas whenever there was one. With 21 replicas and 20 shards, one replica would then get all seven shards of a
lost zone. Idle replicas now come first only if they are at least as many as the leaders, and the adaptive count goes from half of the replicas to all.
`TestLostReplicaOrZoneRaisesNoLoadAboveThatOfALeader` checks the bound for 4 to 30 replicas.

## One health input

The disk, pause and latency monitors each had an accumulator and a path into the leadership rules. They are now one sample per heartbeat and four uses of
one hysteresis type, in a package without I/O. Their thresholds and tests are unchanged. A slow disk now counts by the heartbeats that saw a slow
sync, and no longer by the sum of the syncs' durations.
