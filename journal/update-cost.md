# The cost of an update

These are the measurements of commit 425d2c7, which was reverted. [token-budget.md](token-budget.md) describes the design
that has replaced its batching rules.

## Problem

At ten times the peak a replica leads and serves 5,000 streams. After [the HTTP/2 work](http2.md) its profile was flat,
and it cost about the same with 3 or 6 tokens per chunk as with one. The unit of cost is not a token but an *update*:
one stream's batch of tokens on its way from a sidecar through the log to a client.

An update touches about twenty objects, in the link, the job, the proposer, the store, the subscription, the call and
the renderer. With thousands of streams each is out of the cache, and a miss took 0.5 to 1 µs on these VMs, going by
the profile's samples on first accesses. Rendering the event was under 3% of the profile.

The limits on the time between chunks set the floor. A quarter of the streams are in their first 256 tokens and need an
update at least every 150 ms, and the others every 250 ms, which is 4.7 updates per stream and second. With the margins
that the commit needs, 80 and 180 ms, it is 7.3. We found 12.5 on a busy replica, and 33 on one with 200 streams.

## Method

`scripts/benchmark-local --sidecars` with the steady trace, on a 32-core AMD EPYC VM that ran other work, with the data
directories on tmpfs. Two clusters ran at once, one with and one without the change, so the figures in the same position
of a row's cells are one pair, and rows do not compare. Unless a row says otherwise, a cluster is one replica with 1,500
streams, a token per chunk, and HTTP/2 clients. System calls are from `/proc/PID/io`.
The five promises held in all runs.

## Changes, each alone

| Change | Replicas' µs per token before | After | Other effect |
| --- | --- | --- | --- |
| A long reply skips every other packet, and is read every 80 ms | 14.5, 14.3, 12.3 | 10.9, 12.6, 11.5 | The sidecars fall from 1.2 to 0.9 cores. The first two pairs used separate cores. |
| The batch interval follows the streams, not the sidecars (5 replicas, 1,000 streams, HTTP/1.1) | 42.4, 42.8, 43.7 | 33.6, 33.3, 34.9 | The sidecars fall from 1.05 to 0.69 cores. |
| Six fewer objects in an update (3,500 streams, 6 tokens per chunk) | 10.9, 10.1, 9.3 | 10.5, 9.9, 8.6 | At 1,500 streams it gained 9, 3 and 0%. |
| Chunks slower than the interval share packets (2,500 streams, 6 tokens per chunk, one pair) | 11.4 | 10.9 | The replica's reads fall from 15,600 to 10,100 a second, and the p99 gap rises from 210 to 230 ms. |
| `bench` batches its window updates (one pair) | 13.9 | 13.2 | The replica's reads fall from 5,300 to 3,600 a second. |
| **Not kept:** a long reply waits 200 ms for its turn to be written, instead of 120 (HTTP/1.1) | 11.4, 15.6, 15.4 | 11.9, 16.8, 16.4 | The writes fall from 11,200 to 9,300 a second. |

The first change exists because a packet carried everything that was pending, so the few short replies on a server set
the pace of its long ones. The second because the old rule counted packets: with home servers a replica at scale 0.1
has 16 sidecars, which gave 32 ms, or no batching at all. Its write queue then held the same tokens for 130 ms anyway.

The fourth and fifth are kept for their packets, which latency follows [on separate machines](sidecar-latency.md). Their
gain in CPU time is within the noise. The fourth changes nothing at 30 ms per token.

The last is the commit "Let a long reply wait 200 ms for its turn to be written". We expected a sixth fewer writes to
save CPU time. An update that waits is handled twice, however, and the second time on another core, which costs more
than the write that it saves.

The predictor's features were 11 KB of the stack of the goroutine that then holds the stream. They now come from a pool.
With 5,000 streams the stacks had 116 MB before this and the HTTP/2 layer, and 64 MB after, in different runs.

## The tail

A one-off program split each wait at the server's arrival time and first token. With three replicas on 10 cores in all,
15,000 streams, 1,250 requests a second and 6 tokens per chunk, one run had a short wait of 8.9 ms at p50 and 62 ms at
p99:

| Stage | p50 | p90 | p99, ms |
| --- | --: | --: | --: |
| From the client to the server | 3.6 | 10.4 | 24 |
| The simulated server's own lateness | 0.6 | 3.9 | 13 |
| From the server to the client | 2.7 | 8.4 | 36 |

An execution trace of one replica showed no queue. Goroutines waited at most 3.3 ms for a processor at p99, also during
the two collections, which marked for 0.1 s each. All mutexes together blocked for 1.4 s in 8 s, half of it the
proposer's. The slow quarter-seconds were slow in all three stages at once, which points to the machine.

One replica alone carried 833 requests a second and 10,000 streams, at 2 tokens per chunk, on 3.0 of its 7 cores and in
959 MiB. Its short wait was 6.3 ms at p50 and 17 ms at p99, and every guard passed. Of its profile, applying entries and
rendering were 23%, reading sidecars 18%, Go's scheduler 14%, client calls 8%, the cell 7%, collections 6% and the
HTTP/2 connection 6%. A leader's own subscription was signalled for each fragment, although nothing waits for it, which
was 2% and is removed.

## Wrong guesses

- That collections made the tail of the first runs, whose p99 was 120 to 190 ms. They did not show in the trace. The
  simulated servers and their sidecars had saturated their cores, and only the former report their lateness.
- That the trace's end [cannot matter](latency-tail.md). In one run the p99.9 was 101 ms, and no stage took over 31 ms
  before the last half second, in which all long replies finish together.

## Not built

- Reading a reply's first 256 tokens every 40 ms would save a sidecar about a quarter of its system calls. If the burst
  that ends a reply failed to wake it, the shortest replies would be 5% slower, which is the guard.
- The learner is 4% of a replica at scale 0.1. A lower sample rate would also thin out each user's history, and we had
  no measurement of that loss.
