# The tail of the short wait

## Problem

In [peer-comparison.md](peer-comparison.md), three replicas at 5,000 streams each had a short p99 wait of 0.5 to 1 s on 11.4 of
16 vCPUs, and one replica had 17 ms. With 5 replicas at scale 0.1, p99 is 2 to 5 times p50.

**The first cause is still not isolated, and no code was changed.** Other work kept the 32-vCPU machine at a load average of
90 to 430. The figures below show where time went on that machine, and are not the product's latency.

## Method

```sh
scripts/generate-steady-trace --streams 9400 --seconds 26 >trace.csv
scripts/benchmark-local --replicas 3 --config 'streams: {coalescing: always}' --workload replay --trace trace.csv \
  --warm-up 15 --servers 768 --prompts prompt_lengths.jsonl.gz --gateway-cpus 12-21 --server-cpus 22-27 --client-cpus 28-31
```

A one-off program joined the history with the servers' attempt logs by nonce. *Inbound* runs from the client's send to the
server's `arrival_ns`, *server* is the lateness of its `first_token_ns`, and *outbound* runs from there to the client's read.
Inbound and outbound include the time in which a server or client has not read its socket. Execution traces are 5 s of
`/debug/pprof/trace`.

## Three replicas

Cells are p50 / p99 in ms, one run a row. The runs at 4,500 streams alternated, with 9 vCPUs for the replicas.

| Streams | Server vCPUs, pinned (used) | Wait | Generator lag | Inbound | Server | Outbound |
| --: | --- | --- | --- | --- | --- | --- |
| 9,400 | 6 (5.9) | 581 / 1,998 | 147 / 1,321 | 99 / 842 | 26 / 403 | 173 / 797 |
| 4,500 | 3 (1.8) | 3,173 / 10,104 | 16 / 3,040 | 755 / 5,705 | 945 / 6,126 | 113 / 5,402 |
| 4,500 | 3 (1.8) | 2,785 / 9,999 | 0.2 / 38 | 551 / 3,402 | 1,755 / 6,690 | 43 / 5,645 |
| 4,500 | 3 (2.2) | 928 / 6,137 | 16 / 754 | 281 / 3,210 | 82 / 3,502 | 50 / 1,955 |
| 4,500 | 7 (3.1) | 219 / 1,170 | 1.2 / 187 | 84 / 875 | 15 / 323 | 67 / 429 |
| 4,500 | 7 (3.7) | 70 / 314 | 8.9 / 159 | 11 / 111 | 3.1 / 72 | 27 / 217 |
| 4,500 | 7 (3.7) | 39 / 163 | 4.7 / 74 | 9.2 / 83 | 1.4 / 29 | 15 / 106 |

Three more runs at 9,400 streams had a median wait of 2 to 18 s, while the replicas received under half of their vCPUs.

**The leading suspect is the simulated servers' CPU.** With 7 vCPUs they used 20 to 25 µs per token. `compare-peers` allows them
30 µs with one replica (5 vCPUs for 167,000 tokens a second), but 20 µs with three (10 for 500,000). The first row allows 19 µs, and
they used all of it. A late server counts as added wait, and neither the generator's lag nor the gateway's CPU shows it. This
would also explain why `always` and `never` had about the same p99. To confirm it, compute the server stage of `cpu-5000` on an
idle machine.

Two of the runs with 3 server vCPUs failed promise 5: 2 and 1 of 12,588 requests started after 10.7 to 11.6 s, with `max_wait` at
10 s. The whole pool ran at about half its speed, and servers changed state over 1,200 times. Each of these requests had reached a
server within 8 s, and that attempt was disconnected before it got a slot. Why the gateway ended those attempts was not examined.

The trace of the busiest replica in the first row weakens several other suspects. Its times include waiting for a vCPU.

| Suspect | Observation |
| --- | --- |
| A serial goroutine | The event loop ran 18% of the time, both peer readers together 15%, and an applier 11% on average. |
| Checkpoints, key lookups | 73 key lookups waited for a shard mutex, 54 ms at most. |
| Log syncs | 1.1 ms at the median, 49 ms at most. |
| Garbage collection | Two mark phases of about 0.3 s. The p99 run queue delay was 24 ms within them and 16 ms outside. |

Listen queue overflows were not measured per run.

## Five replicas at scale 0.1

One run with 1,000 streams, in which a third of the pinned vCPUs stayed idle, had a wait of 7.3 / 59 ms. That p99 comes from the
last 2 s, which were not traced. The 610 short replies of the first 8 s had:

| Wait | Generator lag | Inbound | Server | Outbound |
| --- | --- | --- | --- | --- |
| 6.9 / 21.7 | 0.1 / 2.9 | 3.3 / 9.6 | 0.7 / 8.0 | 2.1 / 8.5 |

No stage dominates, and the simulated server's tail is as long as either commit's. Three replicas were traced during 746 inbound
or outbound stages:

| Concurrent event | Stages | p50 / maximum, ms | Other stages |
| --- | --: | --- | --- |
| Log sync over 3 ms | 68 | 5.4 / 15.7 | 2.8 / 12.6 |
| Mark phase, 4 to 12 ms | 11 | 5.6 / 10.5 | 2.8 / 15.7 |
| Checkpoint | 22 | 2.5 / 7.8 | 2.8 / 15.7 |

A log sync took 0.55 ms at the median, 3.6 to 4.1 ms at p99 and 20 ms at most. Most syncs over 7 ms coincided on several replicas,
which share one disk, so a majority could not hide them. This agrees with the tmpfs run in [token-waves.md](token-waves.md).

## Wrong guesses

- **That the replicas' state flushes stall a majority.** They did coincide within 10 ms, because the replicas start together. But
  the traced flush took about 30 ms, and no sync over 7 ms overlapped it.
- **That first tokens wait long behind a batch's inline writes.** At scale 0.1 an applier runs for 0.11 ms at the median and
  0.67 ms at p99, which bounds the gain of writing first tokens first. Not built.
- **That the trace's end causes the p99.** All long replies do finish within 0.2 s, but after the last arrival, so by
  calculation they overlap under 1% of first tokens. They may distort p99.9.
- **That `nice -n -5` protects a run.** With the kernel's autogroup scheduling, it has no effect on processes in other groups.
