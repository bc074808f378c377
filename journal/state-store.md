# The state store

## Problem

Every replica applies every token and holds every live request. At ten times the reference load that is 3.4 million tokens a second and
100,000 to 200,000 live requests, in under 4 GiB. Results stay for an hour and keys for a day, so those cannot be in memory.

Timings are from a shared 32-core AMD EPYC VM at a load average of 25 to 300.

## Checkpoints instead of writes at apply

The log already makes an entry durable, so apply changes only memory. Every 5 s a checkpoint writes one segment per changed request
to Pebble, without a write-ahead log. The segments stay in place as the stored result.

Two designs were rejected on paper. Writing the whole live state at each checkpoint is about 130 MB at the reference load. Keeping
every live output in memory is about 2.2 GB at ten times that load, before garbage collection doubles it. So a replica evicts the prompt
and the stored output of each request that it neither leads nor has a reader for.

## Applying a token

We expected 100 ns. `go test ./internal/store -bench ApplyToken -benchtime 6000x` (100,000 streams) gave 960. Nearly all of it was
dependent cache misses of about 200 ns each: the map, the request, its summary and the end of its output.

| Variant | ns per token, three alternating runs |
| --- | --- |
| Update the request | 927, 993, 961 |
| The same, after passes that load 64 requests ahead (one run) | 332 |
| A table of 128-byte buffers for requests without a reader | 435, 369, 416 |
| **The table, with its rows loaded ahead** | 216, 201, 174 |

Wrong guess: that the processor would overlap the table's misses by itself. The probe loop branches on each loaded row, and `find` held
57% of the profile until a separate branch-free pass loaded the rows.

## Compactions

A profile of one of 20 replicas at the reference load had 13% of its CPU in Pebble's flushes and compactions, with 15,000 goroutine
wake-ups a second for 4 KiB blocks. A one-off program applied and checkpointed 750 s of that load (one run each; its CPU time includes
generating the load):

| Options | CPU | Flushed | Rewritten | On disk |
| --- | --- | --- | --- | --- |
| Pebble's defaults | 174 s | 6.4 GB | 13.1 GB | 1.9 GB |
| 32 KiB blocks | 160 s | 5.2 GB | 10.0 GB | 1.4 GB |
| **Those, and `L0CompactionThreshold` 24** | 115 s | 5.2 GB | 5.6 GB | 1.5 GB |
| Those, and a 1 GiB base level | 126 s | 5.2 GB | 6.1 GB | 1.5 GB |
| Those, and a single level | 158 s | 5.3 GB | 9.3 GB | 1.4 GB |

Our attempt to split tables at shard boundaries with `SpanPolicyFunc` made every flush fail with "output table has no keys", and was dropped.
Value separation was not tried, because dropped prompts would stay in blob files.

## Time

Retention by wall clock would let one leader with a wrong clock expire every key, and a retry would then generate again. Entries
instead carry a shard clock that advances by the leader's monotonic time. Expiry is compared with that clock at apply, so duplicate
detection gives the same answer on every replica, whenever each removes the record.
