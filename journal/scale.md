# From one machine to ten times the peak

All machines were virtual, with traffic through user-space tunnels that use their cores. The idle round trip was 2 to 4 ms, and CPU steal
reached 1.7 cores on an 8-core VM. A process could open 20,000 descriptors, and the limit could not be raised. Each row below is one
run of 80 s, replaying the steady mix. Current figures are in [docs/benchmarks.md](../docs/benchmarks.md).

## The network is the first limit

| Scale 1, 20 replicas | Loaded round trip p50 | Short added wait p50 / p99 |
| --- | --- | --- |
| A packet per token in both directions | not measured | 125 ms / 2.2 to 3.3 s |
| Long streams coalesced toward clients | not measured | 59 ms / 134 to 145 ms |
| Those, fewer immediate proposals, and servers that send 16 tokens per chunk | 3.8 ms | 32 ms / 59 ms |

The gateways used 1.4 to 2.3 of their 8 cores throughout. The wait follows the loaded round trip, of which a first token needs six.

With each of the 800 servers on its own VM, the same packet rate was far more costly. The tunnel process on a replica used 0.8 to 0.9 cores, and the
round trip between replicas reached 71 ms at p50 and 539 ms at p99. We had expected more machines to relieve the network.

## A silent collision

The first three-seed matrix and the 20-machine fault run used 80 to 100 µs per token on one machine, hardly better than the baseline.
We blamed the VMs for a quarter of an hour. Counting system calls showed one write per token: `coalescing: auto` never turned on, because
its peer message had the same kind number as the probe's, and the later handler replaced the earlier. A duplicate kind now panics, the
switch is logged, and a test covers it. The matrix was repeated, except for `overload` and the soak.

## Scale 10

8,000 servers on 20 machines, 20 replicas of 8 cores, clients spread evenly over the replicas. The tunnels could not carry a packet per
token, so servers sent 16 or 32 tokens per chunk. That keeps the log's volume and lowers the socket work.

| Design, cumulative | Tokens per chunk | Tokens a second | Refused | Errors | Short wait p50 | Promises |
| --- | --: | --: | --: | --: | --: | --- |
| As built | 16 | 2.3 M, falling to under 1 M | 1.5% | 7,907 | 5.6 s | 4, 5 and one more broken |
| Refuse when commits fall behind; less checkpoint garbage | 32 | about 2.5 M | 24% | 0 | 1.5 s | 20 late starts |
| Compress entries with Zstandard | 32 | 3.3 M | 4.4% | 0 | 221 ms | all kept |

The first run's third failed verdict was not recorded. It left 307,126 requests unanswered, so it was probably promise 1.

Wrong guess: that a 32 MiB bound on uncommitted bytes was overload protection. It is 12 s of one shard's log, so the gateways accepted
until requests missed `max_wait`, and the clients' retries then took the remaining CPU. The second row also changed the chunk size, so its
gain is not that of the refusals alone.

In the second row the replicas used only 4 of 8 cores, yet each saw about 90 leader changes. That pointed at bytes, not cycles. With
compression each logged 2.1 GB for the run, where three times the peak had taken 1.1 GB, and there were 6 leader changes.

The last profile of one replica, 4.7 cores in all: applying entries and writing to clients 25%, checkpoints, flushes and compactions 21%,
reading servers 12%, client calls 11%, peer connections 7%, garbage collection 6%, the Raft loop 3%. The tunnel and the kernel took 1.5 more
cores, and the loaded round trip was 15 ms at p50 and 52 ms at p99. Six of those already exceed the target of 100 ms.

## What limits 100 times the peak

Every replica receives, syncs, applies and stores everything, so adding replicas adds no capacity for that part. At 100 times the peak it is
about 270 MB/s of compressed log, 500 MB/s of state before compaction, 20 cores and over a million live requests per replica. Each would also
hold 100,000 sockets. Relaying divides among more replicas, but then every commit has more voters. The way out is to store a request on a
subset: several independent clusters behind a hash of the idempotency key.

## After the full-size redesign

The same set-up, with [the shorter first-token path](first-token-path.md), 32 tokens per chunk, 40 measured seconds and one run a row.

| Build | Refused | Short wait p50 / p99 of admitted requests | Replicas lost | Promises |
| --- | --: | --- | --: | --- |
| As built | 46% of short | 1.8 s / 38 s | 5 | 4 and 5 broken |
| Usual gaps need no evidence; bounded checks; storage waits for a descriptor | 0.9% of short | 82 / 433 ms | 0 | all kept |

The first run found a defect. Stall detection asked a server for evidence after 0.5 s of silence, and 32 tokens per chunk is 0.96 s. Every stream therefore
opened a connection per second, outside the descriptor budget, until a checkpoint could not open its file and the replica exited.

In the second run a replica used 3.2 to 3.9 cores and 1.9 GiB, at a round trip of 17 to 23 ms. Its profile: applying entries and writing to clients 20%,
reading servers 15%, client calls 11%, checkpoints 9%, peer connections 9%, garbage collection 14%. Nearly every start needed a new connection, since a replica
keeps 1,250 idle ones for 8,000 servers under a limit of 20,000 descriptors. Placing a leader's leases on few servers is the next thing to try.

## Stalls and growth on one replica

Twenty replicas at this load do not fit one machine, so two stand-ins ran on an otherwise idle 32-core VM. The first applies and checkpoints the whole log in real
time, on six cores, and includes its generator in the CPU time:

```sh
go test ./internal/cluster/store -run '^$' -bench PacedFollower -benchtime 1x -scale 10 -fragment-tokens 32 -seconds 35
```

| Variant, three runs | Entry latency p99, ms | Collector, cores | Allocation, MB/s |
| --- | --- | --- | --: |
| As built | 6.5, 5.9, 5.9 | 0.24, 0.23, 0.25 | 392 |
| Fragments decoded in place, output arrays reused, only filled buffers flushed | 2.8, 3.2, 2.9 | 0.10, 0.10, 0.09 | 164 |
| Those, and collections started early | 2.5, 2.6, 2.4 | 0.08, 0.08, 0.08 | 163 |

Over half of the saved allocation was the generator's, which shares the encoder with a leader. A run of 300 s on a busy machine had a p99 of 4.1 ms, a peak of 1.3 GB
and 13.8 GB on disk. A shorter retention frees nothing that soon, because a report holds its first pack file until its result expires.

Pebble's table statistics are not needed to free expired entries. At scale 1 with a retention of 10 s, the index had 30 MB after 500 s and 33 MB after 2,000 s.
With them it had 43 and 24 MB, for 60 to 80% more written bytes. The stored total was 1.2 GB each time.

The second stand-in gives three replicas 5,000 streams each (`scripts/benchmark-local --replicas 3 --scale 1.5`, the steady trace, 32 tokens per chunk). With old and new
clusters running at once, the changes of this section, [the monitor thread's](runtime-tuning.md#the-monitor-thread) and [sparse streams](upstream-token-path.md#sparse-streams)
together took the short p99 wait from 245, 273 and 216 ms to 107, 141 and 45. A new cluster alone had 11, 31 and 10 ms.

**Keep-alives.** On separate machines, goroutines that allocate did 44% of the collector's marking. We guessed that the runtime started too late, and now start a collection
at half of its heap goal. The share stayed at 44%, and the second stand-in showed no difference (120, 74, 31 against 70, 166, 37 ms); only the small gain above kept it.
The stacks had the cause. The runtime charges a goroutine's first allocation in a collection with 64 KiB of marking, about 0.5 ms, and half of that work was for the buffer of a keep-alive.
Those were sent after half to all of their interval, so with 0.96 s between chunks one followed 92% of the chunks, by calculation. A timing wheel now sends them in the last twentieth,
without an allocation.

**Huge pages** through `madvise` cut a random access in 1 GiB from 530 to 330 ns, but a fault then took 10 ms on average and up to 46 ms on these VMs. The process does not ask for them.
Dropping pack files from the page cache was rejected on paper: a new leader would read about 90,000 segments from the disk.

## Five minutes with a kill

Changes since the last row: [paced replication](paced-replication.md), starts on servers with an idle connection, fewer empty reads and less garbage, 40 shards,
and transparent huge pages. Twenty shards would give one survivor 15,400 sockets after a kill, over the budget of 15,200 under a limit of 20,000 descriptors. The rows
are single runs on different VMs, so they do not measure the changes alone.

| Build | Tokens per chunk | Measured | Refused | Short wait p50 / p99, ms | Round trip, ms | Peak memory |
| --- | --: | --: | --: | --- | --: | --- |
| bb836e2 | 32 | 45 s | 0 | 71 / 545 (400 before the kill) | 13 | 2.4 GiB |
| c43f38e: exact keep-alive deadlines, short replies resume first | 30 | 33 s | 0 | 67 / 600 | 18 | 2.5 GiB |
| 59d6562 | 30 | 300 s | 0 | 61 / 232 | 9 | 3.1 GiB; 3.7 and 4.1 on the two successors |

All promises held. In the second row, hosts withheld up to 2.6 cores from four replicas, which shed shards; shards of the replicas that then led three had a p99 of 0.6 to 1.2 s.
In the last, clients of 2 cores lagged by 86 ms at p99, which the wait includes, and no shard had a p99 under 196 ms. One short request waited 30 s, the client's silence timeout; its cause was not found.

Memory grew throughout, because this trace's 74,000 long replies all run to the end, about 10,700 tokens. Their output was half of a live heap of 1.0 GB, and the collector
lets the heap grow to three times that. Dials fell to 10 a second per replica.
