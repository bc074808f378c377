# The state store

## Problem

Every replica applies every token and holds every live request. At ten times the reference load that is 3.4 million tokens a second and
100,000 to 200,000 live requests, in under 4 GiB. Results stay for an hour and keys for a day, so those cannot be in memory.

Timings are from a shared 32-core AMD EPYC VM at a load average of 25 to 300.

## Checkpoints instead of writes at apply

The log already makes an entry durable, so apply changes only memory. Every 5 s a checkpoint writes one segment per changed request
without a write-ahead log, at first to Pebble and, since the commit "Append checkpoints to pack files, and bound the store's memory",
to pack files (below). The segments stay in place as the stored result.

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

## Pack files

Two problems remained. At ten times the load, checkpoints and compactions took 21% of a replica. And a deleted reply stayed in
Pebble's tables until a compaction happened to reach it.

A 25 s profile of one of five replicas at scale 0.1 corrected our first guess, that the store was a large part of the 75 µs per token.
Applying entries took 6.7% (client writes apart), a third of it the Pebble read for each key; flushes took 0.5%. The store matters at
large scale, where the fixed costs per packet do not grow. So the options were measured on a follower alone:

```sh
go test ./internal/cluster/store -run '^$' -bench Follower -benchtime 1x -scale 1 -seconds 300
```

Nanoseconds of CPU per token in `Apply` + elsewhere (checkpoints, compactions, garbage collection), at a load average of 10 to 60:

| Variant | Scale 1, 60 s, two runs | Scale 10, 10 s, two runs | Scale 1, 300 s | Scale 10, 130 s, 16 tokens per fragment |
| --- | --- | --- | --- | --- |
| Content in Pebble | 304 + 241, 305 + 248 | 267 + 331, 264 + 302 | 316 + 533 | 150 + 533 |
| **Pack files, and no key read at apply** | 238 + 175, 238 + 167 | 227 + 187, 249 + 171 | 245 + 226 | 118 + 243 |
| Those, applied once a second | 170 + 161, 162 + 145 | 184 + 158, 148 + 137 | | |

The key read accounts for the change in the first number, and the pack files for the second. The short runs end before Pebble's first
compaction. In the long ones, written bytes per token fell from 26 to 15 or 16, and stored bytes rose from 7 to 13 or 14. That is the
price: Pebble compressed its blocks and dropped prompts at compaction, and pack files hold plain text and a few minutes of prompts.
Only outputs of 4 KiB or more per checkpoint are compressed, which in practice are JSON chunks.

The third row is the upper bound for keeping token batches opaque until a reader needs them. It was measured by delaying the
benchmark's calls, and not built. It saves 80 to 100 ns, or 0.03 cores per replica at scale 1, and only in a shard where the replica has
no reader; at that load nearly every replica has readers in every shard. Storing the batches as they are was rejected on paper: a read
would scan the shard's log over the request's lifetime, 300 MB for a long reply at scale 10, and nothing could be erased.

Erasure decided the rest. A forced compaction of each deleted range rewrites whole tables, so ten deletions a second would rewrite the
database every few minutes. Pebble's value separation has the same problem in its blob files. A pack record is overwritten in place, after
the checkpoint that drops its location is durable. Copies that no location names needed their own rules: a restart zeroes what follows
the last durable checkpoint, and each snapshot generation has its own directory. The test found that removing such a directory was not synced.

## Keys at apply

Apply checked each key against the database, under the shard's mutex. We nearly reduced the check to the keys of live requests, since
the leader's claim already excludes a duplicate. That would have left one defence instead of two. Instead the record carries the index
at which the leader found the key absent, and a replica keeps the keys of its last checkpoint in memory. That covers every later use, so the
result is the same as before, and the disk is read only for a few entries after a restart.

## Catching up

A replica that replays minutes of log in seconds held all of it until the next checkpoint. A one-off test applied 516,000 results of
400 tokens from 20 goroutines: the peak resident memory was 5.6 GiB in 7.2 s. With early checkpoints above 128 MiB and a wait above
256 MiB, it was 1.0 GiB in 8.9 s (one run each).

Readers of a stored result share its output through a weak pointer. A cache would have needed a size, and would have kept deleted text.

## Time

Retention by wall clock would let one leader with a wrong clock expire every key, and a retry would then generate again. Entries
instead carry a shard clock that advances by the leader's monotonic time. Expiry is compared with that clock at apply, so duplicate
detection gives the same answer on every replica, whenever each removes the record.
