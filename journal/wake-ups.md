# Rounds, wake-ups and processors

## Problem

Five replicas took 7 to 8 cores at the reference load, against a floor of 1.0. [An earlier profile](token-budget.md) gave
2.5 of them to replication rounds and Go's scheduler, and we expected fewer rounds to remove most of both. Between
loaded machines, a commit also took 13 to 15 ms where a round trip took 6 to 8.

## Method

The steady trace at scale 1, with five replicas on 15 cores of an idle 32-core AMD EPYC VM, built-in sidecars and writes of
3 and 6 tokens. `perf` sampled the replicas for 10 s and counted their system calls for 2 s. **Each figure is one run.**
The host's speed varied by about a tenth, so the counts say more than the cores. [The benchmarks](../docs/benchmarks.md#the-token-path)
have alternating runs of the result.

## Fewer rounds: none kept in this form

| Variant | Syncs/s | Futex calls/s | Cores | Short wait p50 / p99, ms | Short p99 slowdown |
| --- | --: | --: | --: | --- | --: |
| Unchanged, two runs | 5,300; 4,800 | 49,000; 46,000 | 7.6; 8.0 | 6.3 / 14; 6.8 / 14 | 1.029 |
| No spare follower | 4,200 | 44,000 | 7.6 | 7.8 / 17 | 1.030 |
| That, and every result waits for a flush, two runs | 3,200; 3,600 | 40,000; 43,000 | 7.7; 7.5 | 8.5 / 19; 7.4 / 15 | 1.049; 1.046 |
| Both, and 4 ms between a leader's rounds | 2,900 | 40,000 | 7.3 | 11 / 21 | 1.049 |
| Both, and one leader | 2,000 | 38,000 | 6.8 | 9.2 / 20 | 1.046 |
| Both, and `GOMAXPROCS=2` | 3,400 | 14,000 | 6.8 | 11 / 36 | 1.055 |

**The wrong guess was that rounds cause the wake-ups.** With 60% fewer syncs, four fifths of the futex calls remained.
The runtime wakes a thread whenever a goroutine becomes ready while a processor is idle and no thread spins. So the
wake-ups follow the busy time and the idle processors, and not any one kind of hand-off.

The spare follower stays. Without it a commit waits for the slower of two followers, each of which is syncing for other
leaders half of the time. With three replicas, one pair of runs at 300 requests a second used 5% less CPU time without it,
and one at 100 used 15% more.

## Fewer processors

A log of the processor count showed 8 to 15 in replicas that used 1.5 cores. The count followed the busiest 100 ms, and a
collection uses every idle processor, so each collection raised it.

| Variant, on another VM | Futex calls/s | Scheduler, cores | All, cores | Short wait p50 / p99, ms |
| --- | --: | --: | --: | --- |
| The count follows the peak | 49,000 | 1.62 | 7.5 | 6.1 / 12.7 |
| Three working processors, and a [held one](runtime-tuning.md#the-monitor-thread) | 22,000 | 0.86 | 5.9 | 5.7 / 14.3 |
| Four, with a timer slack of 400 µs | 31,000 | 1.02 | 6.2 | 5.6 / 11.7 |
| That slack alone, while the host withheld CPU time | 35,000 | 1.59 | 7.5 | 9.1 / 21.6 |
| Five shards instead of 20 | 46,000 | 1.56 | 6.7 | 5.6 / 16.3 |
| `GOGC=400`, at twice the memory | 48,000 | 1.33 | 7.5 | 6.7 / 15.9 |

**Chosen:** twice the mean usage, and one more for the log's sync, which keeps its processor. Samples with a collection
do not count. That gives four processors here, because three cost more in the tail than they saved. A sudden load now
takes two or three samples of 100 ms to reach all processors, instead of one.

The slack was meant to lengthen a spinning thread's sleep, during which no other is woken. It saved no CPU time. Five
shards saved 0.15 cores in Raft, and the rest of that row is the host. They would put a lost leader's whole load on one survivor.

## Smaller changes

None was timed alone, because each is below the noise. The gains are counts, calculations or shares of a profile.

| Change | Gain | Price |
| --- | --- | --- |
| Rounds overlap: one per millisecond and follower, instead of one per commit latency | At a commit latency of 10 ms, a record of five voters waits 1.5 instead of 5 ms for its round. | Three times the rounds there. On one machine at scale 2.5, a seventh more syncs. |
| A result waits for another round, for up to 0.4% of the reply's age | About an eighth of the syncs | 0.002 on the short p99 slowdown in virtual time |
| The goroutine that proposes starts the round | One hand-off in each commit | |
| Batches are encoded into one buffer | 12% of the allocated bytes | |
| First tokens and results are written before the other updates of their entry | Up to 64 socket writes less before a first token | |
| No visit of every job for the memory budget, unless that is exceeded | 0.5% of the CPU time | |

A round of 20 voters has 11 followers, so its interval is as before, up to the limit of 10 ms. In virtual time
(`TestMeasurePeerTraffic`, one run each), 20 replicas made 2,782 peer writes a second each instead of 2,874 at 833 requests a second,
and 4,204 instead of 4,222 at 4,000. Their waits changed by less than 1 ms. Their CPU time was not measured.

## What stands between 6.8 cores and 1

This is the last of the alternating runs, with separate sidecars that pass on each chunk of four tokens. The samples
add up to 6.4 cores.

| Part | Cores | Before | Why it stays |
| --- | --: | --: | --- |
| Go's scheduler | 1.47 | 1.96 | About 40,000 packets a second arrive one by one, two thirds of them from sidecars. |
| Rounds: syncs, peers' sockets and Raft | 1.42 | 1.55 | Two commits for each request. A sync is a write and a flush of the disk's cache, at 130 µs of CPU time together. |
| Writes to clients | 0.88 | 0.91 | One packet for each update, nine tenths of it in the kernel. |
| Reading sidecars | 0.41 | 0.37 | |
| Proposing, decoding, applying and rendering | 0.87 | 0.86 | Cache misses |
| Requests: HTTP, parsing, lifecycle, cell and links | 0.89 | 0.97 | No part exceeds 0.21. |
| Collections, stacks and checkpoints | 0.45 | 0.46 | |

Free rounds and a free scheduler would still leave 3.5 cores, so that target needs a cheaper update as well.

## Not built

**Reading the sidecars' batches without waking for each.** A link that awaits no first token and no preemption could be
in an epoll set of its own, which is read every 5 ms. We estimate 0.2 cores with built-in sidecars, and 0.6 in the run above.
It needs a connection type outside Go's poller, which the simulated network would not test, and it delays each batch.

**A faster first token on an idle cluster.** Three replicas with sidecars still add 2.8 ms. With a timer slack of 1 µs, which
shortens the hand-offs that wait for a spinning thread, they added 2.6 ms in one run.
