# Benchmarks of releases and of builds between them

[The benchmarks](../docs/benchmarks.md) have the figures of release 0.5. This entry has what its last measurements
settled, and the earlier figures that they replaced.

## Two suspected regressions

**Scale 2.5.** One build had a p99 of 270, 55 and 206 ms where an earlier one had 70, 53 and 88. We suspected that the tools'
unbuffered logs share the replicas' disk. They are not the cause: four alternating runs had 116 and 40 ms with those files in
memory, and 33 and 44 ms with them on the disk. The p99 follows the lateness of the load generator, which uses 3.2 of its 4 cores:
16, 6.5, 4.7 and 6.2 ms at p99 in those runs. The replicas took 10.7 to 11.2 cores in all of them. We found no regression.

**A small request seemed to cost 5% more than in 0.4.** Three replicas of each release ran at the same time on one core, with
their data in memory. At 40 one-token requests a second, 0.4 used 172, 162 and 163 ms of CPU time a second, and 0.5 used 178, 160 and
164. Idle, they used 28 and 24, against 34 and 31. So the idle cluster costs 2 ms a second more on each replica, and the request
itself no more. The two profiles, of 9.2 and 9.6 s, showed no single function to remove.

## The changing fleet is slower on another machine

With the same flags, a fixed fleet of 2,000 servers had a short p99 wait of 58 ms in the burst [earlier](leaving-servers.md#the-benchmark),
and 0.4 to 4.2 s in the last measurement. Both used about 25 of 32 cores. The two builds were not run on one VM, so a regression
is not excluded. Placement by speed and the later admission rules lie between them, and the earlier runs with changes refused about 1,000 requests
where the later ones refuse none. Alternating those builds with `--fixed` would decide it.

## Two traps in measuring

- With `--drain-timeout 15s --abandon-undrained`, `agents-burst` gave both releases 0.89 to 0.95 of the router's tokens a second. Runs that
  let the paused reports finish gave 0.95 to 0.98, for both releases. An earlier single run with a ratio of 1.0 did not reproduce.
- After SIGTERM, `scripts/benchmark-local` left its processes running. Its exit trap inherited the empty `IFS` of the interrupted `read`, so
  `kill` got all process IDs as one argument.

## Release 0.3 on separate machines

The setup has 20 replicas of 6 cores, and 40 server and 20 client machines of 2 cores, run as in
[load testing](../docs/load-testing.md#several-machines). Clients choose replicas by a Zipf distribution. Each machine's traffic
passes through one user-space thread, so the round trip, 2 to 3 ms when idle, grows with its packets.

These are single runs of the whole `burst`, with seed 21:

| Servers | Short wait p50 / p99 / p99.9, ms | Short p99 slowdown | Report slowdown mean / p99 | Cores of all replicas | Largest replica |
| --- | --- | --: | --- | --: | --: |
| With sidecars | 25 / **46** / 66 | 1.038 | 1.47 / 2.03 | 21.3 | 0.74 GiB |
| Plain | 37 / **79** / 116 | 1.062 | 1.48 / 2.03 | 21.5 | 0.74 GiB |

In both, all 400,117 requests completed and no short reply was preempted. The run with plain servers failed the guard on
the short p99 slowdown, and no other guard failed. In the run with sidecars, the 40 server machines used the same
loopback addresses, so `check` counted 20 servers instead of 800. Corrected by that factor, 98.4% of the slots were busy
while work waited.

These are three alternating runs of the steady trace, with 17 measured seconds each:

| Gateway | Short wait p50, ms | p99, ms | Cores of all replicas |
| --- | --- | --- | --- |
| With sidecars | 21, 19, 18 | 40, 36, 37 | 17.8, 16.9, 16.9 |
| With plain servers | 26, 23, 21 | 47, 41, 37 | 19.1, 18.4, 17.8 |
| Release 0.2 | 25, 20, 21 | 56, 47, 53 | 19.4, 18.3, 17.9 |
| None, and no slot limit (one run) | 3.1 | 11 | |

Release 0.3 passed every guard. Release 0.2 failed the guard on the time between chunks. The 800 sidecars
used 10 cores in all. [The journal](sidecar-latency.md) has the effect of each change, and why the target is
missed.

**960 machines.** Each server and its sidecar had a machine of one core, and there were 140 client machines. In one run
of the steady trace, on a build from just before the release's last two fixes, all 39,056 requests completed and every
guard passed. The short wait was 26 ms at p50 and 68 ms at p99.

### Faults at the reference load

Each row is one run of the steady trace with sidecars. In the zone rows, the machines are in three zones with a round
trip of 5 ms between them, and clients that never retry call through [proxies](../docs/proxy.md). The lost zone holds 7 replicas
and 35% of the servers. No client got an error or a broken stream in these runs. A stall includes the normal 0.13 s
between two chunks.

| Fault | Measured period | Short wait p99 | Longest stall, short replies / others |
| --- | --: | --: | --- |
| One replica killed, without zones or proxies | 19 s | 39 ms | 0.27 / 0.39 s |
| A zone killed | 25 s | 299 ms | 0.95 / 1.2 s |
| A zone cut off silently for 16 s | 41 s | 727 ms | 2.06 / 1.44 s |
| One zone's disks limited to 100 operations a second for 16 s, then 5% packet loss between zones for 16 s | 53 s | 261 ms | 1.79 / 3.12 s |

Before a fault, three zones give a short wait of 35 ms at p50 and about 60 ms at p99. The return of the silent zone
raised the p99 to 1.06 s for 2 s. Over periods of 3 s, the p99 was at most 219 ms with the slow disks and 316 ms with
the packet loss. The last three rows fail the guard on the short p99 slowdown, and the last two preempted 1 and 4 short
replies.

In a further run without proxies, all 20 replicas lost power, one after another over 13 s, and started again 2 s later.
Requests started again about 3 s after that. All 49,310 accepted requests completed with no gap or duplicate, 2,503
were refused, and the longest stall was 31 s.

### The highest rates

These are single runs of the steady trace on machines of 8 cores, with sidecars, a token per chunk, and HTTP/2 clients that are spread evenly.

| Replicas | Highest measured rate within 100 ms, and its p99 | Lowest measured rate past it, and its p99 |
| --: | --- | --- |
| 3 | 833 a second, 60 ms | 1,250 a second, 215 ms |
| 5 | Not measured | 1,670 a second, 271 ms |
| 10 | Not measured | 3,330 a second, 697 ms, with saturated simulated servers |
| 20 | 833 a second, 36 to 40 ms, with HTTP/1.1 and 6 cores | 4,170 a second, 350 ms |

These runs predate the replicas' own HTTP/2 layer, and most of their tail arose in the writes that it replaces. At
8,330 requests a second, the busiest of 20 replicas runs out of CPU and refuses requests.

## Releases 0.3 and 0.4 on one machine

These are three runs of the whole `burst` for each release, with plain servers, on a 32-core VM whose other cores were busy.
Three sets of 5 cores each ran one release and then the other, the second set in reverse order. Each run completed all
39,949 requests, refused none and passed every guard. The simulated servers shared those cores, and the waits include
their lateness of a few milliseconds at p99.

| Release | Short wait p50, ms | p99, ms | Report slowdown mean | p99 | µs of CPU per token |
| --- | --- | --- | --- | --- | --- |
| 0.4 | 6.9, 6.5, 7.0 | **23.1, 24.0, 22.7** | 1.43, 1.44, 1.44 | 1.99, 1.98, 2.00 | 38, 36, 38 |
| 0.3 | 6.4, 7.0, 6.3 | 23.8, 20.6, 21.9 | 1.44, 1.44, 1.43 | 2.00, 1.99, 2.00 | 35, 37, 35 |

With 8 cores for the replicas alone, one run of 0.3 had a p99 of 11.4 ms.

## Long prompts

`go test ./test/cluster -run '^$' -bench PromptCost -benchtime 100x -prompt-interval 8ms` sends one request at a time
to three replicas, whose server answers at once. Each cell is the range of three runs of a late build of 0.5, alternating
with release 0.4, on 8 cores of an idle VM. Nothing is batched at this rate, so the first rows are the fixed cost, which is
about 5% higher than in 0.4.

| Prompt | API | CPU, ms | 0.4 | First token p50 / p99, ms | 0.4 |
| --- | --- | --- | --- | --- | --- |
| 3 KB | Chat, completions | 7.0–8.1 | 6.5–8.8 | 2.9–3.5 / 4–6 | 2.9–4.2 / 5–7 |
| | Responses, Messages | 7.5–9.0 | 7.3–8.9 | 3.2–3.9 / 5–7 | 3.3–4.3 / 5–8 |
| 100 KB, 98% known | Chat, completions | 8.9–9.9 | 13–23 | 4.1–4.8 / 6–8 | 7.3–13 / 10–21 |
| | Responses, Messages | 9.9–11 | 15–20 | 4.8–5.7 / 6–8 | 8.6–11 / 13–26 |
| The same with escapes, Chinese or tool calls | Chat, completions | 9.0–11 | 12–15 | 4.2–5.8 / 6–14 | 6.1–8.9 / 9–19 |
| | Responses, Messages | 9.9–12 | 13–18 | 5.0–6.2 / 7–16 | 7.3–11 / 10–20 |
| 100 KB, new | Chat, completions | 12–14 | 16–18 | 6.2–7.4 / 10–17 | 8.5–9.7 / 11–25 |
| | Responses, Messages | 13–16 | 18–25 | 7.1–8.1 / 12–13 | 10–13 / 17–29 |
| 1 MB, 98% known | Chat, completions | 16–20 | 42–51 | 10–12 / 15–33 | 25–31 / 34–106 |
| | Responses, Messages | 21–26 | 60–68 | 14–16 / 24–54 | 40–46 / 56–90 |
| 1 MB, new | Chat, completions | 32–35 | 51–67 | 20–22 / 27–34 | 31–40 / 41–72 |
| | Responses, Messages | 34–39 | 65–85 | 21–26 / 30–66 | 43–55 / 58–101 |

## Large data and costs

These are single runs of release 0.2 on a busy 32-core VM. [Sizing](../docs/sizing.md#memory) has the current memory peaks.

| Case | 0.2 | 0.1 | Method |
| --- | --- | --- | --- |
| Bytes written to files, 100 KB conversations at 83 a second | 1.25 GB | 6.34 GB | [Journal](body-store.md) |
| 429 at twice the saturating byte rate, p99 | 27 ms, no election | 7.8 s, 18 elections | `go test ./test/cluster -bench ByteOverload` |
| 1,000 reads of a 128k-token result | 99 MiB | 1,221 MiB | [Journal](large-results.md) |
| Applying 516,000 results, store alone | 1.0 GiB | 5.6 GiB | [Journal](state-store.md) |
| Scheduling one request | 5 µs | | `go test ./internal/scheduling/scheduler -bench .` |
