# Replication messages

## Problem

With 20 voters every entry costs 19 appends and 19 acknowledgements. etcd's Raft doubles that by announcing each commit with an empty
append, which is acknowledged too. System calls were 45% of the CPU time in a profile of `BenchmarkLoad`.

## Changes, each disabled alone

Five replicas, 2,000 entries/s of 2.65 KB, logs on tmpfs to exclude the shared disk, on four cores of a busy AMD EPYC virtual machine. Three
alternating runs, per replica (`-bench 'Load/replicas=5/bytes=2650$' -benchtime 8000x`):

| Variant | Raft messages/s | Transport messages/s | CPU ms/s |
| --- | --- | --- | --- |
| As built | 3,554–3,589 | 3,068–3,273 | 287, 336, 334 |
| With Raft's empty appends | 6,729–6,748 | 5,857–6,226 | 396, 389, 428 |
| One transport message per Raft message | 3,542–3,565 | 3,542–3,565 | 327, 312, 279 |

**Commit notices** replace the empty appends and save 21% of the CPU time. A notice has no response. It goes at once to replicas that have a
waiting reader, and to the others only if no append has carried the commit index within 20–40 ms. Without the immediate notice, `BenchmarkCommit`
took 38 ms at the median instead of 1.7 ms. One empty append still follows each heartbeat response of a follower that is behind, because Raft
detects lost messages with it.

**One transport message per peer and iteration** was expected to matter and made no measurable difference. The benchmark spreads its proposals evenly, so
little coincides, and the transport already merges writes. It stayed because all shards tick together, so their heartbeats share one envelope, and
proposals that are made together travel together.

**A varint encoding that aliases the receive buffer** encodes and decodes one 2.65 KB append in 1.0 µs with 3 allocations and 376 bytes. Raft's protobuf
types take 5.6 µs, 13 allocations and 3,072 bytes (one run of a one-off benchmark). At 3,600 messages/s that is under 0.02 core.

## What remains

A commit at five replicas takes 1.6–1.8 ms until a follower applies it. Three of five concurrent syncs on the one disk account for 0.72–0.86 ms. On
tmpfs the commit takes 0.50–0.71 ms, which is three loopback hops and their goroutine wake-ups.

At 5.3 MB/s a replica syncs 1,100–1,400 times a second, and `fdatasync` was 24% of the CPU time in a profile. A minimum interval between syncs
would trade first-token latency for that CPU, so there is none. Twenty replicas in one process saturate four cores at 5.3 MB/s (commit p50 18–32 ms),
so that run says nothing about latency on separate machines.
