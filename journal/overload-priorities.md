# Priorities on a saturated replica

## Problem

The [gate](overload.md) and the [limit on streams](stream-admission.md) left three failures at three times the capacity. With long
replies one run in three lost its majority. Over TLS and HTTP/2, calls timed out and leaders changed. And clients that retry twice left
two thirds of the capacity.

Unless stated, a figure is one run of about 20 s with three replicas on one core of a virtual machine. Its speed changed by a factor of
three within minutes, so failures and shares of a profile mean more than rates. [Benchmarks](../docs/benchmarks.md#overload) has the
repeated runs.

## The test's capacity

The search stopped at the first step with a p99 over 500 ms, and once measured 200 requests a second on replicas that carried 1,400. A
spike of 223 ms fell in the same second as an `fdatasync` of 208 ms by an unrelated probe, and no spike occurs with the data on tmpfs.
So the disk caused them, and not the product. The search now goes on until the replicas refuse, and its data is on tmpfs.

## The cliff

Busy loops on the replicas' core reproduce the failure with long replies in every run: after the replicas lost 60% of the core for 10 s,
280 streams broke and 6,551 calls failed. An execution trace at a loss of 35% showed these causes.

- **Go's scheduler is fair among goroutines, and refusals have the most.** The reader of a peer and the poll loop each get one slice in a
  round of the run queue, and up to 768 refusals ran in the same round. A round took 75 ms on average, and 550 ms during a collection.
- **A late reader looked like a broken link.** After two ticks without a read, a replica told its peer that nothing arrived, and the
  peer declared it silent 500 ms later. The data was in the socket all the time.
- **The runtime tuning took a starved process for an idle one.** A third of a core is below its 60%, so it kept a processor asleep. One
  sample above 60% then left that replica with one thread for 5 s, beside neighbors with two. It got 0.25 of the core against 0.37, and
  was the one whose calls piled up.

## Design

Go has no priorities, and a thread with a lower priority would hold locks and processors. So the priority comes from bounding what may be
runnable. Calls, handshakes and accepts wait outside the run queue, and get 20 to 60 ms of each round in proportion to the CPU time that
the process got in the last one. New submissions yield to their backlog, and to a round of over 150 ms.

| Step, cumulative | Over TLS: failed calls | Over HTTP/2 | Long replies with busy loops |
| --- | --- | --- | --- |
| Before | 176,000; peers silent | 12,500 failed, 53 broken, elections (net/http's server) | 280 broken at a loss of 60% |
| Slices, refusals above TLS, paced HTTP/2 | 608 | None failed; one replica 17 s behind; elections | |
| Forwarded submissions yield too | 21,000 on a slower machine | None failed; 4 s behind | |
| Handshakes in arrival order, `Retry-After` grows with their wait, late readers are no silence | 444; 1,353 | None failed | 928 broken |
| Two working processors | 422 | None failed | None broken |
| Least limit 32 instead of 64 | 0; 877 and 8,580 on a slower machine | None failed | None broken at a loss of 50% |
| Up to three slices, and a limit of 1 before handshakes time out | 0 in four runs; 3,018 at over four times the capacity | | |
| A heap that grows by 384 MiB, for a collection every 13 s instead of every 4 | 0; 261; 0 in the whole test | None failed | |

At a loss of 63% on a slow machine, each thread waited 100 ms for the kernel, and a collection stalled one replica for a second. The
replicas then missed the 1.5 s for contact with a leader, and 381 and 1,308 streams broke. That limit stays.

Over TLS a delay feeds itself. At 9,000 calls a second, 100 ms more for each refusal needs 900 more connections, whose handshakes take half
a second of the core. Clients close them after 5 s, so each collection starts this again. **This is reduced and not
solved:** one run of three still had timeouts, so that test runs only with `-known-bugs`. The median refusal takes 300 ms, most of it in
the four hops of its key's lookup. A lookup with two hops would halve the connections, and is the next thing to try.

### Wrong guesses

- **That a least limit of 32 costs throughput.** In parallel runs, 24, 32 and 64 completed 476, 537 and 489 to 525 a second, while the
  median refusal took 230 ms instead of 430. 128 completed 605, with 630 ms.
- **That a smaller slice shortens the refusals.** With 10 ms, HTTP/2 calls waited for 13 s, and the run with long replies was no better.
- **That yielding to 8 submissions leaves the CPU to handshakes.** Those 8 still took half of it, and the handshakes 8% while they timed out.
- **That serving a queue from both ends always helps.** It doubles the oldest handshake's wait, so it now begins only at 4.5 s.
- Scaling Raft's timeouts with the delay was not built, because one of them bounds how long an acknowledgement counts.

## The floor of a refusal

With a share r of a request's cost for each refusal, and three times the capacity with two retries, the replicas receive about 8.3 calls
for each unit of capacity. They complete s, where s + r × (8.3 − s) = 1. So 90% needs r = 0.0135, or 13 µs beside a request of 1 ms.

| µs for each keyed refusal, from profiles | HTTP/1.1 | HTTP/2 in the handler | HTTP/2 before the request is built |
| --- | --: | --: | --: |
| Write, which on loopback includes the delivery | 10 | 4 | 2 |
| Read, parse and wait for the socket | 8 | 15 | 8 |
| Key lookup on both replicas, and the wait for it | 9 | 8 | 8 |
| Goroutines and their stacks | 4 | 15 | 8 |
| Response, metrics, collection and the rest | 9 | 35 | 8 |
| Sum | 40 | 77 | 34 |

**The two system calls of HTTP/1.1 alone take the 13 µs, so no refusal reaches 90% there.** One loop with its own `epoll` and no goroutine
for each connection might reach 24 µs, or 82%. It would need its own handling of TLS, and was not built. Over HTTP/2, lookups with a
callback in place of a goroutine would give about 26 µs, and would change every backend.

Only fewer calls reach the target. `X-Should-Retry: false` would give the share of clients that do not retry, and would fail the agents
that are configured to outlast an overload. [Long delays](retry-storm.md) prolong the overload by two minutes. Neither was adopted.
