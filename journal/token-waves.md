# Moving tokens in batches

## Problem

The first whole gateway used 102 to 110 µs of CPU per token in `burst` at scale 0.1, with 5 replicas. On an 8-core VM that also ran
the servers and the clients, that saturated the machine, and the short p99 added wait was 97 to 145 ms. HAProxy used 34 µs there.
The profile was flat, with 130,000 context switches a second: the cost was waking a goroutine for each read and each write.

## Method

`scripts/benchmark-local` on 8-core AMD EPYC VMs, replaying a trace that reaches the steady mix (34,000 tokens a second) in 15 s, and
measuring 35 s. **These are single runs, mostly on different VMs, and the same build varied from 70 to 84 µs**, so only large steps
count. [baseline.md](baseline.md) has the alternating runs of the whole change.

| Change, cumulative | CPU µs per token | Short added wait p50 / p99, ms |
| --- | --- | --- |
| Epoll sweeper that wakes for each token | 113, 115 | 8.2 / 25, 9.0 / 41 |
| Read every socket each 20 ms, then propose | 94 | 7.4 / 22 |
| Write to clients on the goroutine that applies the entry | 94 | 6.6 / 18 |
| Coalesce streams past 256 tokens | 78, 73, 72 | 4.9 / 11, 4.9 / 13, 4.8 / 12 |
| One idle scan instead of a keep-alive timer per stream | 70, 84 | 4.5 / 11, 6.6 / 20 |

One VM later ran the first and the last build in turn, without coalescing: 115 and 109 µs. Coalescing is therefore the only large gain at
200 streams a replica. At 5,000 streams on one replica, the keep-alive timers were 20,000 of 34,000 wake-ups a second, and removing them took
14.9 to 13.7 µs per token.

The timed sweep needs no epoll instance. Two of three reads find a token, and an empty read costs about what an epoll event does. It
replaced the nested epoll, the duplicated descriptors and the per-stream coalescing timers of
[upstream-token-path.md](upstream-token-path.md), and it covers TLS. Its price is up to 20 ms at the end of a reply: the short p99
slowdown rose from 1.02 to 1.03. Below 16 streams nothing is swept.

The inline write must never block the log. Below TLS, a connection keeps what does not fit, and the stream's goroutine takes over.

## No gain

| Variant | CPU µs per token | p99, ms |
| --- | --- | --- |
| `GOGC=400`, against 77 µs and 16 ms on the same VM | 83 | 17 |
| Transparent huge pages | 75 | 14 |
| 5 shards instead of 20 | 83 | 22 |
| `GOMAXPROCS=2`, without coalescing | 94 | 40 |

We expected huge pages to matter, since cache misses dominate the state machine. With the logs on tmpfs the run took 68 µs and 8.6 ms, so
the shared disk is about a quarter of the tail.

## When to coalesce

The first rule used each leader's own token rate. On 20 machines it never fired: the leaders were evenly loaded, but the most popular
replica wrote 47,000 tokens a second to its clients, lost packets (237,000 retransmissions) and pushed the p99 to 2.2 to 3.3 s. With
coalescing forced on, the same VMs gave 134 to 145 ms. Pressure is now reads plus writes per core, or the kernel's CPU stall share, and one
replica's pressure turns coalescing on everywhere.

## Not built

Multiplexed upstream streams would remove the packet per token, but the engines that we target serve HTTP/1.1, and every promise must
hold without an extension of ours.
