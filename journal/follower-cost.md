# What a follower pays per token

## Problem

Each of 20 replicas took about 0.8 cores at the reference load, whatever its share of the clients. The store's part is what it does for every token of every
request: 380 to 500 ns, or about 0.15 cores. The floor is one copy into memory and one into a file. A write of the 7 bytes takes about 12 ns here, and one cache miss 20 to 60 ns if
misses overlap.

```sh
go test ./internal/cluster/store -run '^$' -bench 'BenchmarkFollower' -benchtime 1x -scale 1 -seconds 60
go test ./internal/cluster/store -run '^$' -bench 'BenchmarkFollower' -benchtime 1x -scale 3 -seconds 60 -fragment-tokens 6
go test ./internal/cluster/store -run '^$' -bench PacedFollower -benchtime 1x -scale 10 -seconds 30 -fragment-tokens 6
```

All figures are from 8 reserved cores of a busy 32-core AMD EPYC VM, which shares its caches and memory. Identical runs differ by 10% and sometimes by 30%. The variants in one
comparison ran at the same time. The benchmark has no network and no log.

## Each change alone

Nanoseconds per token in `Apply` + elsewhere, one run each. Each row is measured against the row that it names.

| Change | Against | Scale 1, a token per fragment | Scale 3, 6 tokens per fragment | Kept |
| --- | --- | --- | --- | --- |
| A. Decode each fragment once, in groups of 64 | The start | 298 + 202 to 271 + 207 | 187 + 218 to 186 + 209 | Yes |
| B. Output buffers of 512 bytes instead of 112 | A | 271 + 207 to 276 + 209 | 186 + 209 to 147 + 203 | Yes |
| C. Fewer allocations in a checkpoint, and a write buffer of 256 KiB | B | 271 + 198 to 271 + 188 | 152 + 175 to 146 + 157 | Yes |
| D. A checkpoint every 15 s instead of 5 s | C | 271 + 188 to 282 + 123 | 146 + 157 to 152 + 135 | Yes |
| A checkpoint every 20 s | B | 276 + 209 to 284 + 184 | 147 + 203 to 157 + 219 | No |
| Zstandard without entropy coding | C | 271 + 188 to 238 + 181 | 146 + 157 to 130 + 161 | No |
| E. Entries without compression | C | 271 + 188 to 131 + 190 | 146 + 157 to 96 + 155 | Below 512 KiB a second and shard |

The final code against the start, at scale 1, in three pairs of runs:

| Tokens per fragment | Before | After | Cores per replica |
| --- | --- | --- | --- |
| 1 | 233 + 143, 260 + 171, 248 + 171 | 89 + 86, 108 + 107, 103 + 109 | 0.13 to 0.15 before, 0.06 to 0.07 after |
| 6 | 115 + 133, 122 + 146, 131 + 154 | 69 + 86, 72 + 103, 78 + 113 | 0.08 to 0.10 before, 0.05 to 0.06 after |

Wrong guess: that the cost was in building each request's state. The largest single item was decompression, and the leader's compression was larger still: 570 ns
per token. But an uncompressed entry has 21 bytes per token instead of 11, and [bytes were what limited ten times the load](scale.md). We estimate 5 ns per byte and follower for TLS, the
socket and the log, so about 50 ns of the 140 come back. That part was not measured. A shard therefore compresses by its rate, which is about 360 KB a second at the reference load with 20 shards.

With D most short requests are written once, and without their prompt: 11.3 instead of 15.2 bytes per token, and an index of half the size. At 20 s a long reply's segment passes the size at which it is
compressed. That saves bytes (8.8 per token) and spends the gain in time. The price of D is a replay of up to 15 s of log at a start, instead of 5 s.

## Ten times the load

The paced benchmark, three runs each on four cores. Its CPU time includes the generator, which still compresses at this rate.

| Variant | Cores | Live heap, MB | Peak resident, MB | Apply p99, ms |
| --- | --- | --- | --- | --- |
| The start | 1.90, 2.25, 2.33 | 446, 470, 516 | 1,133, 1,187, 1,293 | 6.7, 9.3, 22.0 |
| **A to E, and no reuse of output arrays** | 1.85, 1.85, 2.06 | 500, 504, 525 | 1,232, 1,261, 1,298 | 8.6, 10.6, 12.9 |
| Those, and buffers flushed in steps before a checkpoint | 1.94, 1.94, 2.08 | 503, 510, 536 | 1,239, 1,278, 1,288 | 8.7, 8.8, 10.2 |
| Those, and early checkpoints from 64 instead of 128 MiB | 2.11, 2.14, 2.19 | 373, 399, 399 | 1,133, 1,275, 1,445 | 8.0, 9.1, 10.8 |

The memory did not fall. With the arrays reused, as before, the larger buffers and the longer interval raised the live heap to 534 and 580 MB in two runs. Of the 513 MB in a profile of that variant, 179 were output
that awaited a checkpoint, 73 specs with their prompts, 74 the buffers, and about 160 the other state of the requests. Earlier checkpoints cut the heap by a fifth, but not the peak, and cost a tenth more CPU time.
The steps shortened the time under the shard's mutex without a gain beyond the noise. Neither was kept.

## Not built

A follower still builds about 1.5 KB of state for every live request, and writes each token twice, to the log and to a pack file. Keeping the log's batches as the only copy
would end both, but a batch mixes hundreds of requests. A deletion could not erase one of them, and a read would scan the shard's log over the request's lifetime
([state-store.md](state-store.md)). With 0.07 cores left per replica at the reference load, that was not worth either.
