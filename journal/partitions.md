# Partitions and the division of servers

## Problem

Every replica stored every token, so more replicas added cost and no capacity. Independent logs solve that, but they
must still share one fleet. Three requirements made that hard:

- No slot may have two owners, although partitions read their sources and the configuration at different times.
- No partition may be needed by the others.
- Partitions have no log in common, and a consensus among them would be a second protocol to get right.

[Key routing](key-routing.md) covers the requests. This page covers the servers and the partitions themselves.

## Who owns a server

| Option | Result |
| --- | --- |
| Hash the URL over the configured partitions | Not built. During a reload two partitions compute different owners. |
| Partition 0 assigns each server | Not built. No server can enter service while that partition is down. |
| A Raft group across partitions | Not built. With two partitions either one stops it, and it needs its own membership and recovery. |
| **Buckets that only their owner passes on** | A pool has 256 buckets of URLs, each with an owner and an epoch. |

The owner drains a bucket's servers, and then commits in one delta that it has lost the bucket and deleted the entries.
Every partition publishes its committed copy of all buckets, and merges the others' by the highest epoch. A stale copy is
thus safe: it can only lack a bucket that its partition has gained. A new server needs no communication at all, because
its bucket already has an owner.

The same rule gives the other global facts one writer each:

| Fact | Writer |
| --- | --- |
| A new pool | The owner of the model's bucket in a registry, which is spread like a pool. |
| The partitions that share a pool, and its served model name | The owner of its bucket 0. The others only propose a name. |
| A drain, removal or addition of a server | The bucket's owner. It is stored in the bucket, so it survives the loss of that partition. |
| A new partition's number | The lowest partition, once all have published the same members. |

Live settings have no owner. The latest write of each key wins, so they can change while any partition is down, and a
new partition inherits them. Sending each change to all partitions would have done neither.

Numbers were the one place where a hash was tempting. Four names collide in 2.3% of the cases, and an existing cluster
must be number 0 whatever its name. So the identity of a log records whether it was founded with a name.

## When a server is drained

The log alone cannot tell, because a slot that a cell has granted or leased is not yet in it. A bucket therefore moves
only if the log has no open attempt on its servers, and their cells report them unused at a version of the catalog that
all shard leaders have applied. The cells also count a paused replica's orphans, so the rule holds under faults. The
simulation checks in every seed that no server has attempts of two partitions at once.

The servers are marked as leaving, so their replies move at once. Waiting for the replies instead would take up to four
minutes for each tenth of the servers, with their slots mostly idle. Handing over single slots would waste least, but a
bucket would then have two users until its last reply ends, and could not move again meanwhile. Neither was built.

Three rules for the pace were wrong:

| Rule | Failure | Replacement |
| --- | --- | --- |
| Release only while no request waits | Low-priority work always waits. And an empty queue let a draining partition keep one bucket for all its running replies. | Release only slots that the requests of normal priority do not need. |
| An idle, draining partition releases everything | In seed 1002044 a pool of four servers had one for 1.5 s, and refused requests. | At most a tenth of a holder's share, or one bucket, is between two owners. |
| Balance while two holders differ by over 10% | Growing to four partitions ended with 2,147, 1,952, 1,958 and 1,943 servers. | Balancing starts at 10% and continues to 2%: 2,012, 1,987, 1,999 and 2,002. |

## The smallest share

`lengthwise simulate --workload W --scale S --seed 1,2,3,4,5,6`, with 16 slots a server. Each figure is the worst seed's.

| Servers | `burst`: short wait p99 / p99.9 | `burst`: mean report slowdown | `trace`: refusals |
| --: | --: | --: | --- |
| 4 | 78 / 85 ms | 1.67 | None |
| 8 | 9 / 59 ms | 1.74 | None |
| 16 | 0 / 15 ms | 1.53 | None |
| 32 | 0 / 0 | 1.53 | 0.77% of the reports |
| 64 | 0 / 0 | 1.48 | None |
| 128 | 0 / 0 | 1.47 | None |
| 256 | 0 / 0 | 1.47 | None |
| 800 | 0 / 0 | 1.48 | None |

From 64 servers on, every seed stays below the slowdown of 1.5, and a larger pool is no better. A pool gets one holder
for each 96 servers, and loses one when the share falls below 64. The limit counts servers, and was not measured with
other numbers of slots or with prefix caches.

## Fencing

A partition cannot tell "the others are down" from "I am cut off, and they have fenced me". A lease would settle that,
but then a partition would stop when the others fail, and with two partitions any failure would stop both. So the command
asks for evidence: a majority of the lost replicas must refuse connections, or answer, in which case they exit. For silent
ones the operator must vouch. A replica that starts asks the other partitions for up to a second before it uses a server,
which also covers a backup from before a hand-over.

The lost partition may have passed on a bucket in its last moment, of which only the receiver knows. Its buckets are
therefore taken only after every other partition has stored the fence, from which on it ignores the lost one.

What remains possible: a partition that is alive, cut off from all others and wrongly vouched for keeps using its
servers. Sidecars could refuse a fenced partition, but plain servers cannot, and that was not built.

## At 8,000 servers

Twelve replicas in four partitions and 8,000 idle simulated servers shared three cores of a busy machine. These are two
runs, of which the first had the earlier rule for balancing.

| Step | Result |
| --- | --- |
| One partition grows to four | 37 and 47 s, with at least 97.5% of the servers healthy throughout |
| One of four is fenced, until all its servers are healthy elsewhere | 3.4 and 3.8 s |
| A status of the whole cluster | 57 and 81 ms, 428 KB |
| CPU while 1% of the servers is replaced each minute | 0.10 to 0.13 cores on a catalog's leader, 0.03 to 0.07 on the others |

The leader spends 0.03 cores on parsing the changed file, and as much on counting the buckets five times a second.
