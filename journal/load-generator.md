# A load generator that can measure 10 ms

The main figure is a p99 of at most 10 ms, measured from the scheduled send time, so every delay in the generator
counts against the gateway. The figures below come from a 32-core AMD EPYC VM with other work on it (load average
30 to 60). Medians and ratios are usable; tails are not.

## Sending on time

Each request builds its body and obtains a connection 200 ms early, then writes and reads on its own goroutine.
`http.Transport` cannot open a connection ahead of a request, so it was not tried.

`scripts/benchmark-local --target direct --workload steady --scale 0.05 --warm-up 0 -- --peak 8s --drain-timeout 1s --abandon-undrained`,
three alternating runs, in ms:

| Last 5 ms of the wait | Lag p50 | Lag p99 | Added wait p50, no gateway |
| --- | --- | --- | --- |
| Go timer | 0.46, 0.53, 0.43 | 2.00, 1.94, 1.66 | 1.77, 1.74, 1.78 |
| timerfd read through the netpoller (chosen) | 0.16, 0.16, 0.14 | 3.00, 1.82, 0.50 | 1.62, 1.45, 1.32 |

The timerfd gains 0.3 ms at the median. The p99 is the machine's noise in both rows. About 1.3 ms of wait
remains outside the generator's lag with no gateway at all. It is not subtracted from any figure.

## CPU per token

The first guess was that JSON parsing would dominate. A fast path for plain content chunks cut verification from
1,516 to 156 ns a token (`go test -bench VerifyToken ./internal/bench`), yet the process used 75 µs a token.
Nearly all of it was the cost of waking a thread for each packet.

1,000 streams of 6,000 tokens straight from `sim-server`:

| Change | µs per token | Run |
| --- | --- | --- |
| None | 75 | 8 s, once |
| `GOMAXPROCS=2` alone | 30 | 8 s, once |
| `GOGC=off` alone | 59 | 8 s, once |
| `GOGC=400` (`--exact-gaps`) | 65, 63, 70 | 26 s, alternating |
| `GOGC=400` and polling (chosen) | 25, 26, 26 | 26 s, alternating |

Polling raises `SO_RCVLOWAT` after token 256, so packets wake nobody, and reads every four tokens on a shared
timer grid. 31% of the tokens in that run preceded token 256, so a polled token costs about 8 µs. The price is
that gaps in the middle of a long reply are accurate only to four tokens. On loopback the sender also
saves the wakeup, for every target alike. A fixed `GOMAXPROCS` was rejected because it caps the generator's throughput.

## Other gateways

- The SGLang router (0.3.2) drops unknown body fields, so every stream failed verification at token 0. A `--plain`
  run now repeats `sim_reply` inside `metadata`.
- With `--max-concurrent-requests` at the slot count and a queue timeout of an hour, that router answered 408 to 113
  of 1,014 requests in a 20 s run. Without the limit all complete, so it runs without.
- LiteLLM (1.116.0) answers 429 at `max_parallel_requests` instead of queueing, according to its source. It runs without that limit.

## A second HTTP/1.1 client

The gateway's `httpstream` client was considered as a replacement for the generator's 170 lines of connection and socket code, by reading.
It cannot serve at equal precision: it repeats a request on a new connection after a reset, which would hide a keyless request sent twice;
a polled stream never returns to exact reads, which the last tokens need; it gives no connection ahead of a particular send; and it
exposes no response headers. A generator that shares the gateway's framing would also share its bugs. HTTP/2 uses `net/http`, because
its connections stay open and one read already serves many streams.

## Replies that are only a tool call

The gateway withholds a call until it is complete, so such a reply's first byte comes at its end. Counting that as wait would add up
to 6 s by design. Measuring it against an idle server's completion would put the last token's batching into a first-token figure.
Leaving these replies out of the workload would not test them. They stay in (about half of the short tool replies), have no added wait
unless they fail, and count toward the short slowdown guard.

## Conversations

Ranges of one shared transcript would have been free, but its 512 prompts repeat, so any compressor or content-addressed store would
look far better than on real traffic. Each conversation's documents are instead 128-byte pieces from random offsets of 4 MiB of shuffled
words, rebuilt from a seed for each request.

## Loading five replicas to 2.5 times the peak on one machine

The tools needed more cores than the gateway. With a token per write, a server cost 23.5 µs a token, a sidecar 19.4 and
the generator 4.7, against 18.7 for three replicas (one run of 2,000 streams on five shared cores). At 843,000 tokens a
second that is 40 cores. Two thirds of a server's time was the write, which on loopback includes the reception, and two
thirds of a sidecar's was polling. Both are dominated by cache misses, because each socket is touched only every 30 ms.

The runs below use the steady trace on a quiet 32-core VM, with five replicas of 0.4 and three alternating runs. The
first row of each group has the tools of 0.4.

| Scale | Tools | Servers and sidecars, cores | Servers' p99 lateness, ms | Short p99 wait, ms | p99 between early chunks, ms |
| --- | --- | --- | --- | --- | --- |
| 1 | 4 tokens per chunk | 5.6 + 6.6, 5.6 + 6.0, 5.7 + 6.1 | 5.8, 2.6, 2.4 | 34, 20, 17 | 160, 150, 150 |
| 1 | 3 tokens per write, later 6 | 3.9 + 6.9, 3.7 + 6.4, 3.8 + 6.6 | 2.1, 1.8, 1.9 | 20, 16, 59 | 140, 140, 140 |
| 2.5, 15 cores for them | 4 tokens per chunk | 7.2 + 7.4, 6.8 + 8.0, 6.9 + 7.8 | 164, 128, 139 | refusals, 549, 759 | 520, 380, 410 |
| 2.5, 15 cores | 3 per write, later 6 | 5.5 + 9.2, 5.5 + 9.3, 5.6 + 9.1 | 34, 31, 40 | 626, 411, 448 | 300, 270, 320 |
| 2.5, 13 cores | 4 tokens per chunk | 6.6 + 5.9, 7.2 + 5.5, 7.2 + 5.5 | 251, 272, 322 | 2,270, 2,270, 2,320 | 680, 810, 780 |
| 2.5, 13 cores | 3 per write, later 6, built-in sidecars | 11.5, 11.5, 11.6 | 11, 15, 11 | 172, 225, 203 | 210, 240, 230 |

At scale 2.5 the servers' cores were saturated in all but the last row, so those CPU figures are limits and not costs.
The replicas used 13.2 to 13.4 of their 15 cores in the last row, and refused 0.9 to 2.2%. Most of the wait that 0.4's
tools reported at that scale was their own.

- **Waking only to write** saves a third of a server's CPU. Before, it woke for each token even if four shared a chunk.
- **Writes of 3 and 6 tokens** were chosen because a busy sidecar batches for 80 and 180 ms. Writes of 4 broke the guard
  on the time between early chunks, at 170 ms, without any fault of the gateway.
- **Built-in sidecars** read their servers through memory. That took servers and sidecars from about 25 to 17 µs a token
  in single runs on shared cores. A quarter of what remains is the sidecars' packets to the replicas.
- **The runtime's settings gained nothing.** These are single runs on a noisier host, in µs a token and ms of p99
  lateness: 100 servers a process, 15.2 and 24; with one processor each, 12.6 and 27; with two and `GOGC=400`, 13.2 and
  29; 500 servers on three processors, 13.0 and 159; 2,000 in one process, 15.3 and 1,160. The guess had been that idle
  processors spin. Limiting each generator to two processors raised its p99 lag from 11 to over 80 ms.

What remains: at scale 2.5 the generator's p99 lag is 24 to 32 ms on four cores, and the servers' lateness 11 to 15 ms.
So one such machine shows a p99 of 200 ms, but cannot confirm one of 50 ms until the replicas leave it more cores. A real
sidecar reads each stream every 20 ms, although it sends only every 80 or 180 ms. Reading once per batch is the next
gain, and changes the product's token path.
