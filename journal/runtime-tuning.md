# Fitting the Go runtime to a mostly idle process

## Problem

At scale 0.1 a replica used a third of a core, yet made 4,300 context switches a second. `perf` put 15% of its CPU in the Go scheduler and
10% in the monitor thread. No function of ours was above 5%. An idle replica used 3% of a core for 520 thread wake-ups a second.

## Options, each alone

`scripts/benchmark-local` with the steady trace at scale 0.1 and 5 replicas. Four 8-core VMs each ran every variant once, in rotated order.

| Variant | µs of CPU per token, by VM | Short wait p99, ms |
| --- | --- | --- |
| As built | 60, 49, 56, 57 | 8.5, 7.0, 8.3, 15.1 |
| `GOMAXPROCS=2` | 47, 46, 51, 44 | 5.9, 6.1, 7.7, 5.5 |
| `GOGC=400` | 54, 48, 56, 60 | 7.0, 5.9, 8.2, 9.1 |
| Acceptances urgent | 64, 61, 65, 62 | 9.6, 8.7, 10.9, 12.8 |
| Read every 40 ms, acceptances urgent | 51, 49, 54, 51 | 8.2, 7.6, 8.5, 8.1 |
| Read every 20 ms, propose every 40 ms | 53, 44, 50, 50 | 10.2, 6.4, 9.8, 8.1 |

Two processors win on both counts, but a fixed two cannot carry ten times the peak. The replica therefore takes all processors as soon as
it uses 60% of those it has, and returns them after 5 s. On the 80 machines of [first-token-path.md](first-token-path.md) this gave 45 / 123 ms
at p50 / p99, against 50 / 154 with a fixed 8 (one run each). The collector gains mostly in the tail, so only a small heap is allowed to grow further.

An earlier measurement in [token-waves.md](token-waves.md) found `GOMAXPROCS=2` harmful. A replica then needed most of those two cores.

Reading every 40 ms raised the short p99 slowdown from 1.023 to 1.043, too near its guard. Proposing every 40 ms saves 6 µs, but an acceptance then
takes up to 85 ms plus round trips to commit, which on separate machines outlasts the prefill and delays the first token. Neither was kept.
They are changes of `httpstream.PollInterval` and of replication's `flushInterval`.

## Idle wake-ups

A dozen loops woke at unrelated phases. Putting every periodic call on one 100 ms grid, together with a store that sleeps when idle, took an idle
replica from 3.0% of a core and 520 wake-ups a second to 1.9% and 270.
