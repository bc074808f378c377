# Refusing instead of collapsing

## Problem

Admission counted the servers' slots and tokens, but not the replicas' own resources. Three replicas on two cores completed 1,200 short
requests a second. Offered 1,500, they completed 14%, with no 429, 49,000 responses of 503 and 123 leader changes, and clients' retries
kept them down after the load had fallen to 400. Request handling filled the Go run queues, the goroutines that read heartbeats waited
behind it, and peers looked silent.

Memory had no bound either. 300 running requests with an 8 MiB image took 2.0 GiB on each replica, and 300 blocked readers of a Response
with 8 MiB of `metadata` took 2.5 GiB.

## The gate

| Option | Verdict |
| --- | --- |
| A fixed limit on connections or submissions | 700 connections prevented the collapse, but the right number depends on the cores and the requests. Not built. |
| Refuse whenever the signal is high | A collection or a paused process would refuse requests. Not built. |
| An adaptive rate | A rate is open-loop, so a step in the cost of a request builds a backlog until the next correction. Not built. |
| An adaptive limit on the submissions in progress, with a queue | Chosen. A slower replica admits less at once, and waiting costs no CPU. |

The limit follows CockroachDB's slots. The queue refuses only once it has stood for a second, and then serves its newest entry first, as
CoDel-style request queues do. The gate comes after the upload and before parsing: a refusal before the body is read has to close the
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

Not tried: answering a refusal below net/http, a `Retry-After` that grows with the backlog, and a least limit that falls while the intake
is behind. The run with a lower target suggests that the last would trade throughput for stability.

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
