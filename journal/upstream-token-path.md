# CPU per token on the server side

## Problem

Relaying a token should cost at most half of what it costs HAProxy. A socket read and a socket write dominate both, so the
roofline is the number of reads per token. In the reference workload 71% of tokens are past their reply's 256th. Reading
those every 200 ms leaves 0.29 + 0.71 / 6.7 = 0.40 reads per token, so about 0.4 of HAProxy's cost.

## Method

    go test ./internal/upstream -run '^$' -bench 'Relay|HAProxy|ParseChunk' -cpu 4 -benchtime 2s -streams 5000

Loopback, vLLM-format chunks every 30 ms, server and client in another process. The machine was a 32-core AMD EPYC VM with
a load average of 17 to 51 from other work. Figures are CPU µs per token in three alternating runs. The variants were
temporary edits. "Write" is one raw socket write per read; replication and rendering are not included.

## Each change alone

| Change | Streams | Without | With |
| --- | --: | --- | --- |
| Compare a chunk with the previous envelope instead of parsing it (one run, warm cache) | | 2.96, 5 allocations | 0.15, none |
| Epoll sweep instead of a goroutine wake-up per token, read only | 500 | 45.5, 41.5, 38.1 | 24.3, 24.3, 22.5 |
| | 5,000 | 21.5, 21.2, 20.6 | 16.6, 15.0, 14.6 |
| Read every 200 ms instead of a wake-up per token, read only | 500 | 45.5, 41.5, 38.1 | 15.7, 17.7, 14.0 |
| | 5,000 | 21.5, 21.2, 20.6 | 8.4, 8.7, 7.8 |
| `SO_RCVLOWAT` between those reads | 500 | 15.7, 17.7, 14.0 | 9.8, 9.9, 8.6 |
| | 5,000 | 8.4, 8.7, 7.8 | 4.8, 4.4, 4.2 |

A sleeping goroutine is not enough: the socket stays in the runtime's epoll set, and each token still wakes a thread.
`SO_RCVLOWAT` stops that, also under TLS. For the same reason the sweep takes a duplicate descriptor and closes the `net.Conn`.
In these runs the source had two threads and delivered 109,000 to 166,000 of the intended 167,000 tokens a second.

## Tried and dropped

| Sweep variant | 500 streams, read only | 5,000 streams, 71% coalesced, with write |
| --- | --- | --- |
| None | 45.5, 41.5, 38.1 | 20.1, 19.3, 19.8 |
| **Waits in the runtime's poller (kept)** | 22.1, 24.6, 24.5 | 17.9, 17.3, 16.0 |
| The same, sleeping 1 ms between sweeps | 34.5, 31.7, 32.8 | 16.7, 17.0, 17.3 |
| Blocks in `epoll_wait` | 22.9, 22.8, 22.4 | 19.1, 17.8, 18.6 |
| The same, sleeping 2 ms between sweeps | 25.9, 25.6, 26.1 | 14.7, 15.3, 15.1 |

Wrong guess: that a pause between sweeps always saves CPU. With the epoll instance nested in the runtime's it cost 40% more
at 500 streams, probably because each arrival during the pause wakes the runtime's poller. The last variant gains 12% at
5,000 streams, but loses at 500 and delays short replies' tokens.

## Against HAProxy 2.6.12

Read and write, with a four-thread source that keeps the full rate. Tokens per read are in parentheses.

| Relay | 2,000 streams | 5,000 streams |
| --- | --- | --- |
| HAProxy, `http-no-delay` | 33.4, 31.3, 31.7 (1.0) | 23.7, 23.9, 15.2 (1.3 to 2.0) |
| No coalescing | 30.5, 31.8, 27.7 (1.0 to 1.2) | 13.8, 12.0, 11.6 (2.3 to 2.9) |
| 71% coalesced | 18.2, 18.0, 15.4 (2.5) | 14.3, 12.3, 11.8 (2.6 to 3.2) |

The ratio of medians is 0.57 at 2,000 streams and 0.52 at 5,000: **the target of 0.5 is narrowly missed**. The 5,000-stream
column is distorted. A relay that lacks CPU reads several tokens at once and looks cheap, which is the whole gain of the
row without coalescing, where two sweepers also did every write. The benchmark reports tokens per read since a run in which
HAProxy appeared to cost 16 µs.

In a profile of coalesced reads, the read system call took about 35% of the steady-state time, the Go scheduler and timers about
25%, and parsing about 16%. Untried: reading coalesced sockets on the sweeper too, which could save the scheduler's share, and
a sweep for TLS connections, which now read on their own goroutines.

## Sparse streams

With 32 tokens per chunk, a replica at ten times the peak made about 81,000 polls a second for 5,200 chunks, which took 15% of its CPU time. A stream now returns to its own
goroutine after eight empty reads, and to the loop when its gaps shrink. In the next profile on separate machines, reading servers took about 6%. The loop keeps running meanwhile,
because its cycles pace the proposals. An epoll set of our own was not tried: `SO_RCVLOWAT`, which keeps the runtime's poller asleep, would silence it too.

Acknowledgements toward servers are at Linux's floor: 0.53 per token on both short and coalesced streams.

## The end of a young reply

The shortest replies set the p99 slowdown, and a poll's 20 ms are 3% of one with 20 tokens. Reading young replies without polling would cost about 2,000 wake-ups a second at the
reference load. Instead, during a reply's first 2 s, the receive threshold is 1.5 times its first polled read. A token stays below it, while the last events arrive together and exceed it.

| Scale 0.1, both clusters at once | Polled | With the threshold |
| --- | --- | --- |
| Median delay added after the first token, 20 to 59 tokens (one run, busy machine) | 11 ms | 0.5 ms |
| Short p99 slowdown | 1.023, 1.025, 1.023 | 1.018, 1.018, 1.019 |
| µs per token | 40.3, 41.0, 39.6 | 41.0, 41.6, 39.7 |

The p99 now belongs to replies just over 3 s, whose result is deferred.
