# The first token through sidecars, on separate machines

## Problem

Sidecars were expected to bring the short wait at scale 1 to 15 ms at p50 and 30 ms at p99, because a leader no longer
receives a packet per token. The first build with them measured 41 and 112 ms, which was worse than f307751.

All runs below use the steady trace, a token per chunk and 20 replicas on the VMs of
[the benchmarks](release-benchmarks.md#release-03-on-separate-machines). Each figure is one run of 12 to 20 measured seconds, and
rows compare only within one set of VMs. The five promises held in every run.

## Changes, one at a time

| VMs | Change | Short wait p50 / p99, ms | Cores of all replicas | Decision |
| --- | --- | --- | --: | --- |
| First | f307751, plain servers | 24.5 / 54 | 18.3 | |
| | Dispatch after the commit, plain servers | 41.7 / 93 | 19.0 | Required by [promise 3](dispatch-order.md) |
| | Sidecars, 4 leaders | 41 / 112 | 16.2 | [Not the default](leader-count.md) |
| | Sidecars, every replica leads | 22.6 / 52 | 21.2 | Kept |
| Second, slower | Base | 28.4 / 99 | 21.1 | |
| | No limit on concurrent replication rounds | 27.9 / 69 | | No gain at the median |
| | One spare follower in a round | 26.4 / 62 | 20.1 | Kept |
| | 80 ms between flushes to the other followers | 26.2 / 65 | | Not kept |
| | 500 ms between a sidecar's batches | 22.9 / 56 | 18.2 | Rejected: it breaks the guard on the time between chunks |
| | 10 leaders | 31 / 81 | 18.4 | Not the default |
| Third | [Home servers](home-servers.md), shedding by commit latency, one spare follower | 20.3 / 40 | 18.9 | Kept |
| | That, with every log entry compressed | 19.6 / 42 | | Within the noise |
| | That, through proxies that choose the shard's leader | 19.6 / 40 | 17.4 | Kept |
| | The same over HTTP/2 | 22.5 / 100 | | Rejected |
| | Plain servers | 26.1 / 51 | 17.4 | |

The median now divides into 11 ms from the client to the server and 10 ms back. Each direction has one commit, and the
idle round trip is 2 to 3 ms and grows with a machine's packets. Promises 1 to 3 require both commits, so the remaining
gains are in packets per replica and not in CPU time.

## Ten times the peak

These runs use HTTP/2 clients that are spread evenly, and replicas of 8 cores.

| Build | Short wait p50, ms | Refused | Largest replica, GiB |
| --- | --: | --: | --: |
| Every token is an event of its own | 470 | 5,369 | 2.9 |
| The text tokens of a sidecar's batch are joined | 325 | 4,145 of 486,530 | 2.4 |
| A write rate for HTTP/2, and 8 connections per client and replica | 206 | 36,723 of 510,006 | 2.3 |

We first guessed that the bytes per token caused the tail. Joining reduced them, and the tail stayed. Timestamps then
showed most of the wait between the leader's commit and the client, in the HTTP/2 write path of the client's replica.
With more connections that part is 67 ms at p50, but the busiest replica uses 6.9 of its 8 cores and admission refuses
more. The last row ran on other VMs and changed two things at once, so it does not show which of them raised the
refusals. The way to the server, at 90 ms, is now the larger part, and has not been traced.

The write queue counts a stream's longest gap, 120 ms, from its last write. Counting from the arrival of new output
added the queue's delay to that of the sidecar's batch, and left no margin in the guard of 150 ms.
