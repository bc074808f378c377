# One budget for the time between chunks

## Problem

Five replicas needed about 8 cores at the reference load, against a floor of 1.0. The unit of cost is an
[update](update-cost.md), and four stages delayed tokens, each by its own rule: the poll loop, the sidecar's session,
the log's flush, and a queue before the clients' sockets. A stream on a sidecar caused 12.5 updates a second. A short
reply on a plain server caused 33, which the queue then joined again. In a profile of five replicas with 3,600 streams,
the queue's passes were 16%, reading sidecars 12%, and applying tokens 7%. A sidecar read each stream 50 times a second.

## Limit

The guards allow 150 ms between chunks in a reply's first 256 tokens, and 250 ms later. With 28% of 10,240 streams
early, that is 49,000 updates a second if nothing else varies. The commit does vary: an update waits 0 to 40 ms for a
flush, up to 10 ms for a packet, and some more to be applied. A gap is the interval plus the difference of two such
waits, so intervals of 100 and 200 ms remain, or 66,000 updates a second.

## Design

Only the poll loop holds tokens back, in a replica or a sidecar alike. Parsing without a flush is the same as one
larger read, so the engine's rules needed no change. The session's timers and the write queue are deleted.

- Cycles follow the clock. All streams of a sidecar end their batches in one cycle, and the cycle's end sends the packet.
- A batch without a token ends at the next token, and a stream that is slower than its batches is not polled at all.
- A reply is read at intervals of 2% of its age, only to find its end.
- A preemption reads the stream at once. Cancelling it, as before, dropped whitespace that was still unread, which makes
  whitespace rarer than the model has it. Longer batches would have made that three times as frequent on sidecars.

## Each change alone

The steady trace with five replicas and built-in sidecars, on three cores of a busy Xeon VM. Each row is one pair of
runs, or a share of a profile where the noise exceeds the gain.

| Change | Gain |
| --- | --- |
| [Our own HTTP/2 layer](http2.md), for HTTP/2 clients | 28.9 to 24.1 µs per token |
| One stage, at first with intervals of 120 and 220 ms | 27.9 to 19.2 µs. The first run was near saturation, and its servers wrote 2 or 3 tokens at once. |
| The same for separate sidecars' own CPU time | 23.6 to 13.2 µs |
| The same on plain servers | 36.7 to 33.7 µs, and a p99 gap of 140 instead of 130 ms |
| Sidecars of release 0.4 with the new replicas | 34.5 to 31.2 µs, against 29.8 with new sidecars |
| Acknowledging every 4 KiB | About 0.4% |
| Buffering the output that only a leader follows | About 1% |
| Fewer objects in an update | About 1% |
| **Not kept:** refreshing a link's evidence once a second | 0.6%. It delays back-pressure by that second. |

[The benchmarks](../docs/benchmarks.md#the-token-path) have the sum on a quiet machine, which is much smaller than the
second row: 11% at the reference load.

## Intervals

`TestBatchesKeepTheLimitsOnGapsAndSlowdown` gives these gaps in virtual time, with 3 and 5 replicas at 20 to 200
requests a second. The first row was the same with 20 replicas.

| Intervals, ms | Deferred entries are applied every | p99 gap early / later, ms |
| --- | --- | --- |
| 120 and 220 | 10 ms | 160 to 170 / 250 to 260 |
| 100 and 200 | 10 ms | 140 / 240 to 260 |
| **100 and 200** | **5 ms** | 130 to 140 / 230 to 250 |

## Wrong guesses

- **That the write queue only cost time.** It also hid the commit's variation, so that early chunks could be 125 ms
  apart. They are now 100 ms apart, which is a fifth more writes for a short reply. On short replies alone, that takes
  the whole gain of the replicas. A server whose chunks are 120 ms apart also has only 30 ms left for that variation.
- **That a young reply can be read every 40 ms**, because the socket's threshold notices its end. The end has the bytes
  of 1.7 tokens, and such a read finds up to 2. The short p99 slowdown was 1.045, and is 1.029 with 20 ms at first.
- **That any data may end a batch.** A part of an event did, so that the next token waited for another interval. With
  writes 90 ms apart, the p99 gap was 190 instead of 140 ms.
- **That the fault tests covered batches.** Their loads were too low for any. One cluster and 16 seeds now force them.

## What stands between 7 cores and 1

This is a profile of five replicas on 15 cores at the reference load, with a token per chunk and HTTP/1.1 clients.

| Part | Cores | Why it stays |
| --- | --: | --- |
| Rounds: Raft, the log's syncs and reading peers | 1.65 | A request has 2.45 urgent records, and nearly each gets its own round. |
| Go's scheduler | 0.9 | Packets and syncs arrive one by one, and each wakes a thread. |
| The kernel's part of the writes to clients | 1.0 | One packet for each update, at 15 µs, which on loopback includes its reception. |
| The rest of an update: link, entry and rendering | 1.45 | Cache misses in about 15 objects, none above 2%. |
| Requests: HTTP, prediction, lifecycle and cell | 1.1 | |
| Collections, stacks, checkpoints and periodic scans | 1.0 | |

So updates are a third, and even free ones would leave 4.7 cores. Single runs on the same VM, whose host withheld up to
a fifth of its time, show no large lever in the rest. They had 4 tokens per chunk:

| Variant | Cores | Short wait p50, ms |
| --- | --: | --: |
| As built (7.0 on a quiet host) | 7.7 | 14 |
| At least 4 ms between a leader's rounds | 6.7 | 10 |
| One leader, and at least 2 ms between its rounds | 6.6 | 12 |
| `GOMAXPROCS=2` | 6.6 | 12 |
| The cycles of all sidecars on one grid of the wall clock | 7.2 | 49, with the most withheld time |

None was kept, because each gain is within the noise of these runs.

## Not built

A flush on a fixed grid, which alone takes the tokens, would make their wait constant. That allows 120 and 220 ms, and
saves a seventh of the updates, or about 4% of the CPU time. It needs a flush every 20 ms, which costs 20 voters more.
