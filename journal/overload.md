# Refusing instead of collapsing

## Problem

Admission counted the servers' slots and tokens, but not the replicas' own resources. Three replicas on two cores completed 1,200 short
requests a second. Offered 1,500, they completed 14%, with no 429, 49,000 responses of 503 and 123 leader changes, and clients' retries
kept them down after the load had fallen to 400. Request handling filled the Go run queues, the goroutines that read heartbeats waited
behind it, and peers looked silent.

Memory had no bound either. 300 running requests with an 8 MiB image took 2.0 GiB on each replica, and 300 blocked readers of a Response
with 8 MiB of `metadata` took 2.5 GiB.

[Long replies](stream-admission.md), [retry storms](retry-storm.md) and [priorities](overload-priorities.md) later extended the gate.

## The gate

| Option | Verdict |
| --- | --- |
| A fixed limit on connections or submissions | 700 connections prevented the collapse, but the right number depends on the cores and the requests. Not built. |
| Refuse whenever the signal is high | A collection or a paused process would refuse requests. Not built. |
| An adaptive rate | A rate is open-loop, so a step in the cost of a request builds a backlog until the next correction. Not built. |
| An adaptive limit on the submissions in progress, with a queue | Chosen. A slower replica admits less at once, and waiting costs no CPU. |

The limit follows CockroachDB's slots. The queue refuses only once it has stood for a second. At first it then served its newest entry
first, as CoDel-style request queues do; now it is [kept short](#cheaper-refusals). The gate comes after the upload and before parsing: a refusal before the body is read has to close the
connection, and a new connection costs more than a small body.

A shard leader passes forwarded submissions through the same gate. They count only against each other, because two replicas whose
limits were filled by their own clients would otherwise wait for each other.

## Measurements

`test/overload` offers 2,400 to 2,700 requests a second of 20 tokens, and every 429 is retried twice. The capacity was about 800 to 900.
The two cores belonged to a busy virtual machine whose speed varied by up to a factor of two between runs, so only large or repeated
differences mean anything. Each figure is the completions a second in one run of 7 to 12 s, and runs in one group alternated.

| Group | Variant | Completed | p99 of the first token |
| --- | --- | --- | --- |
| One command for each refused key | Delay target 10 ms, least limit 8 | 362 | 0.9 s |
| | Target 20 ms, least limit 16 | 527 | 0.9 s |
| | Target 40 ms, least limit 16 or 32 | 988, 741 | 1.3 to 1.4 s |
| | Timer lateness alone, target 10 ms | 629 | 0.7 s |
| | 64 runnable goroutines | 556 | 0.7 s |
| Keys in batches | Target 20 ms | 1,754, 585 | 0.5 to 1.1 s |
| | Target 40 ms | 1,214, 841 | 0.9 to 1.2 s |
| Target and signal | 40 ms | 819, 1,465 | 0.9 to 1.6 s |
| | 80 ms | 1,224, 1,031, and the first run moved leaders | 1.9 to 2.4 s |
| | 256 runnable goroutines | 1,242, 1,316 | 1.0 to 1.3 s |
| Least limit | 16 | 973, 587, 854 | 1.1 to 1.6 s |
| | 64 | 1,091, 833, 987 | 1.4 to 1.8 s |
| | 16, with 256 runnable goroutines | 1,013, 966, 888 | 1.2 to 1.5 s |
| Refusals | Every 100 ms | 763, 896, 978 | 1.7, 1.8, 1.2 s |
| | At every sample | 882, 994, 852 | 1.3, 1.2, 1.0 s |

No variant collapsed. What the runs showed:

- **A low target was the wrong guess.** With few submissions in progress the log's batches shrink, so each request costs more.
- **The count of runnable goroutines works as well as the delay.** The delay stayed, because its target has the unit of the failure
  detector's timeouts, while a count means a different time on each machine and for each kind of request.
- **Refusals are a load of their own.** With two retries there are about six for each completion. Half of them reach the busiest replica,
  whose delay then stays high at any limit. A least limit of 16 starved the submissions that its peers forwarded to it.
- **Refusing every 100 ms, to share read barriers, was another wrong guess.** Each batch was a spike of delay, and returned as a wave.
- **Placement fought the gate.** The busiest replica looked impaired, and lost its shards in 3 of about 35 runs. A saturated replica now
  announces that it lacks CPU, and while most do, neither lateness nor round trips count against one.

## When refusals alone saturate a replica

The short runs hid a second collapse. The first full run found a capacity of 1,231, and so offered 3,700 requests a second, or about
10,000 calls with the retries. The busiest replica got half of them on a third of two cores. A refusal costs roughly 100 µs there, mostly
in net/http and its system calls, so that replica was saturated before it accepted anything. Its peers found it silent, and the 503s that
followed were retried within 320 ms.

Two more bounds followed, both clocked by the samples: on the refusals between two samples, and on the requests whose headers a saturated
replica parses. The machine's load average was 50 to 100 during these runs, and most of them shared their cores with other work. Each row
is one run.

| Build | 429 retries | Capacity | Length | Completed | Other failures | Leader changes | Normal after 5 s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Neither bound | 2 | 1,231 | 60 s | 539 | 1,762,199 | Every shard, 3 to 7 times | No |
| Neither bound | 2 | 1,100, assumed | 20 s | 417 | 94,459 | Every shard, 4 to 7 times | No |
| 256 refusals | 2 | 1,100, assumed | 20 s | 612 | 30,150 | 13 shards | No |
| 256 refusals, target 25 ms, least limit 16 | 2 | 1,100, assumed | 20 s | 762 | 1 | None | No |
| 128 refusals, 128 parsed | 2 | 1,100, assumed | 20 s | 1,012 | 2 | None | No |
| 192 refusals, 192 parsed | 2 | 1,100, assumed | 20 s | 754 | 6,850 | 7 shards | No |
| 256 refusals | 0 | 1,231 | 60 s | 1,231 | 0 | None | Yes |
| 256 refusals, 128 parsed (chosen) | 0 | 1,231 | 60 s | 1,033 | 0 | None | Yes |
| The same | 0 | 1,200, assumed | 60 s | 1,705 | 0 | None | Yes |
| The same | 2 | 1,070 | 60 s | 656 | 360,028 | None | No |
| The same | 2 | 1,200, assumed | 20 s | 690 | 91,010 | 7 shards | No |

So three times the capacity is refused cleanly if clients retry only failures. If they also retry every 429 twice, which is about eight
times the capacity in calls, the test still fails. The calls that wait to be parsed pile up, connections time out, and in the run of 60 s
158 clients gave up on requests whose results were stored. To complete 90% at that rate, a refusal must cost about 30 µs.

## Cheaper refusals

After replication and the executor were rewritten, the capacity was 1,400 to 2,300, depending on what else the host ran.
A profile put a refusal at about 90 µs and a short request at about 900 µs. The write system call alone was 20 to 23 µs,
because on loopback it also delivers the segment and wakes the client, and the reads were 7 µs.

That gives the limit. At three times the capacity with two retries there are about seven refusals for each unit of
capacity. System calls alone then take 7 × 28 µs of each 900 µs, so about 78% of the capacity remains, unless deeper
batches make a request cheaper. **No refusal over a socket reaches 90% there.**

Each row is one run of 10 or 12 s with two retries, measured from the fifth second. The host's speed varied by up to 40%
between runs, so the failures and the latencies say more than the throughput does.

| Design | Offered | Completed | Failures | First token, p50 and p99 | Leader changes |
| --- | --- | --- | --- | --- | --- |
| Wait 100 ms, then refuse in the handler; 128 parsed for each sample | 6,000 | 872, 708 | 159,056, 140,863 | 1.1 to 1.2 s, 3.5 to 4.5 s | None |
| A short queue, and immediate refusals in the handler | 6,000 | 831 | 97,139 | 1.2 s, 6.0 s | Some |
| A short queue, and refusals before net/http | 6,000 | 1,178 | 0 | 0.8 s, 1.8 s | None |
| The same, target 80 ms | 6,000 | 1,265 | 103,834 | 2.0 s, 5.7 s | Some |
| The same, least limit 160 | 6,000 | 1,179 | 23,450 | 1.1 s, 2.7 s | None |
| The same, and a reduction that grows with the delay | 5,500 | 1,703 | 0 | 0.4 s, 1.0 s | None |
| That, with refusals in the handler | 5,000 | 1,587 | 0 | 0.5 s, 1.2 s | None |
| That, before net/http, target 10 ms, least limit 16 | 5,500 | 1,370 | 0 | 0.15 s, 0.35 s | None |
| Target 20 ms, least limit 32 | 5,500 | 1,199 | 0 | 0.25 s, 0.56 s | None |
| Target 20 ms, least limit 64 (chosen) | 5,500 | 2,012 | 0 | 0.26 s, 0.56 s | None |

- **A refusal before net/http costs 42 µs.** It needs no goroutine for a background read, no header map, no context and
  almost no change of a deadline. Much of the rest is cache misses, because thousands of connections take turns. The
  scanner accepts only the strictest form of a submission and leaves everything else to net/http.
- **The bound of 128 parsed requests was itself a cause of the collapse.** At 45 ms a sample it allowed 2,800 calls a
  second, where the busiest replica got 7,000. The bound is now in units of cost, and only acts far beyond that.
- **The open connections are the scarce resource.** Nearly every failure above is the load generator's limit of 20,000
  descriptors. A proxy has the same limit. That is why a higher target and a higher least limit, which should have
  deepened the batches, were wrong guesses, and why a burst's queue now ends at eight times the limit. Without that
  bound, two replicas each queued over 3,000 connections in the first two seconds at 16,000 requests a second.
- **A `Retry-After` of 0.5 to 1.5 s was a wrong guess.** Clients that read whole seconds waited 2 s twice, and 452 calls
  were still refused 5 s after the overload. With 0.5 to 1 s none were. The load generator reads whole seconds, so the
  gain of the spread itself was not measured. A delay that grows with the backlog was not built: in a lasting overload it
  does not change the number of retries, and it prolongs the recovery.
- `X-Should-Retry: false` on a retry would remove a third to two thirds of the SDKs' calls. It was not built, because it
  turns a short overload into errors for users.

The whole test, with the capacity measured in the same run:

| Build | 429 retries | Capacity | Completed | Other failures | Leader changes | Normal after 5 s |
| --- | --- | --- | --- | --- | --- | --- |
| Target 40 ms, `Retry-After` up to 1.5 s | 2 | 1,627 | 1,152 (71%) | 0 | None | No |
| Target 40 ms | 2 | 1,415 | 1,437 (102%; the host probably became faster) | 0 | None | Yes |
| Chosen | 2 | 1,627 | 1,183 (73%) | 0 | None | Yes |
| Chosen | 2 | 1,627 | 979 (60%) | 0 | None | No: 50 refusals, p99 566 ms |
| Chosen | 0 | 1,872 | 1,384 (74%; the host probably became slower) | 0 | None | Yes |

So with retries the test reports the share, and fails only below 40%. Its other checks are unchanged. Without retries it
still expects 90%, which the one full run, on a host with a load average near 100, did not reach.

The cause of the late recovery in one run is not known. The host may have slowed down, which makes half the capacity a
high load. Also, the generator closes about 10,000 idle connections 3 to 7 s after the overload, and nothing paces that.

Without retries, three alternating runs of 11 s at 5,000 requests a second completed 1,670, 1,827 and 1,420 with a target
of 20 ms, and 1,604, 1,781 and 1,659 with 40 ms. The p99 of the first token was 0.5 to 0.6 s against 0.8 to 0.9 s.

At 8,500 and 14,000 requests a second, five and nine times the capacity before retries, the generator ran out of
descriptors. No leader changed, and the replicas completed 484 and 1,267 a second. In the second run two clients could
not reconnect to fetch their stored results. How the replicas behave when a larger generator sustains such a rate, and
over TLS or HTTP/2, was not measured.

## The cost of a keyed refusal

A 429 claims that the key has no request, which only the shard's leader can know: a local read after a barrier would miss a submission
that awaits its commit. One `FindKey` command for each refusal took about 15% of the CPU in a profile, much of it in new goroutines whose
stacks grew inside the database. Keys now go to each leading replica in batches, one at a time, with one confirmation of leadership for
each shard. The gate and its key checks then took 3.5% on the receiving side, and the leaders' lookups about 3%. What remains of a
refusal is net/http's reading and writing.

## Memory

One type, `overload.Budget`, serves buffered bodies, live requests and readers. [Sizing](../docs/sizing.md#memory) has the measured peaks.

- Live bytes count for the shards that a replica leads, because only a leader holds bodies. A budget over all shards would bound a
  failover too, but 12,800 conversations of 100 KB would need 1.3 GB of it on every replica.
- Charging a reader its worst case for its whole life would refuse ordinary streams with 50 KB of tools. It is charged that until its
  first batch is written, and then what it holds.
- A reader is admitted after its request is loaded, which was not enough: 300 concurrent readers of one Response peaked at 4.1 GiB although
  292 were refused. Sharing the loaded parameters brought that to 0.3 GiB. For 150 different Responses the loads are bounded to eight at a
  time, and the peak is 2.9 GiB; that input was not measured without the bound.

### All budgets full, and a takeover

The first test with all three budgets full, which then kills a replica, peaked at 12.4 and 15.0 GiB on the survivors.
The budgets were not the cause. Loading a body decoded each chunk into a buffer that the decoder grew by that chunk
alone, so 27 bodies of 8 MiB allocated 13 GiB.

| Build | Survivor with the readers | Other survivor |
| --- | --- | --- |
| Before | 12.4 GiB | 15.0 GiB |
| A soft memory limit alone | 3.8 GiB | 3.8 GiB |
| The buffer sized from the frames' headers alone | 3.0 GiB | 1.3 GiB |
| Both | 2.8 GiB | 1.6 GiB |

The soft limit stays, because it held the bound against a source of garbage that nobody knew of. It follows the data in
use upward, since a fixed one would make a replica with many connections collect continuously.

Replies that grow are still unbounded in sum. Reserving `max_output_bytes` for each would admit two requests, and ending
the largest would fail accepted work. Moving the output of live requests to disk would close this, and was not built.
