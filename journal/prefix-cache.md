# Scheduling for the prefix cache

**Problem.** On servers with a prefix cache, near full load, Lengthwise served a third of what the SGLang router did: 1,266
against 3,744 tokens a second in `agents` at one conversation per slot. A turn took any free slot and repeated its prefill,
which slowed that server's streams, so that more turns found their server full. Shared system prompts got no affinity at all.

Unless stated otherwise, figures are from `lengthwise simulate --workload W --load-factor L --scale 0.01` or `0.02`, seeds 1 to 3,
and "router" is its model of the `cache_aware` policy. "Repeated" is the share of server time in repeated prefill.

## What others do
Dynamo's KV router adds a request's uncached blocks to a worker's active blocks. Preble keeps a request with its prefix unless
load says otherwise, and copies a hot prefix. We read Dynamo's documentation and a summary of Preble, and took the form of the
cost and the copying from them. Both send a request to a queue in the engine. Here it must wait in the scheduler, or it could not
preempt and `max_wait` would not hold. Engines' cache events, which Dynamo can use, were not tried.

## Describing a prompt
Blocks of a fixed size would put 400 hashes of a large prompt into the log. Ours grow with their position, eight to a doubling, so
128,000 tokens have 63. Hashing 12,000 tokens takes 7 µs. The price is an underestimate of up to an eighth, which is the same on
every server that has the prefix.

## Waiting for a server
The existing state for a job that holds a slot on a full server looked reusable. It takes the job out of the deadline queues, on which
admission and the bounds rely, so we did not use it. A job stays in its queue, and only leaves the list of those that take any slot.

| Change, each on top of the last | Workload | Tokens a second | Short p99 wait | Repeated |
| --- | --- | --: | --: | --: |
| Router | `agents`, 1.5 | 4,518 | 2.55 s | 0 |
| The cost model | | 1,983 | half refused | 52% |
| No ejection of a server while a prefill slows it | | 4,526 | 2.17 s | 0 |
| Router | `shared-prefix`, 1.5 | 4,399 | 8.06 s | 0.7% |
| The cost model | | 4,911 to 5,060 | 3.1 to 4.1 s | 0.5% |
| The wait counts once for each queued job with the prefix | | 5,197 to 5,208 | 1.9 to 2.1 s | 0.3% |
| Router | `agents-burst`, 1.25 | 5,397 | 20 s | 0 |
| The cost model | | 5,218 | 1.25 s | 1.0% |
| No headroom for arrivals that await a server; their median wait rises by 60 ms | | 5,303 | 1.27 s | 0.6% |

**Wrong guess:** placement was the whole problem. A prefill makes every stream of its server ten times slower, so the health check
ejected healthy servers and moved their replies, which caused the next prefills.

## Terms that were left out
| Term | Result |
| --- | --- |
| A job's remaining time, times the server's load beyond its slots | Reports moved to servers that were only briefly emptier: 21% repeated in `agents-burst` at 1.5, against 6% without. Capped at a quarter: 10 to 11%. |
| A server's recent load instead of its current one | 0.6% fewer tokens in `agents` at 1.0, and a p99 of 1.0 s instead of 0.7 s in `shared-prefix`. It did lower the p99 of `agents` at 1.5, from 2.3 to 2.1 s. |
| The recent load only for new prefixes on saturated servers | Within the noise, at three weights. |
| Three times the weight for the delay of others | A p99 of up to 4.4 s instead of 3.3 s in `shared-prefix`. |
| Always waiting for the cheapest server, even without a prefix there | A short p99 of 0.45 s instead of 0.16 s in `burst` on caching servers. |

## Moving a paused reply
| `agents-burst` at 1.25, scale 0.02 | Tokens a second | Repeated |
| --- | --: | --: |
| Never | 10,670 | 0.1 to 0.9% |
| To any free slot, after a pause as long as the move costs | 10,320 | 3.9 to 4.7% |
| The same, to a server that has not been full for a quantum (chosen) | 10,670 | 0.5 to 0.9% |

Never moving would leave a new or idle server empty while replies wait.

## Measuring the gain
Engines count cached tokens only with a flag, so the gain comes from first-token times, and the counts only set the age of eviction.
Hits and misses have separate estimates, because at 98% hits one regression would forget what a miss costs. A cache is assumed until hits
refute it: in a full pool only waiting produces hits. Deadlines and victims use only a measured gain. Without the counts,
`agents-burst` at 1.5 had 5.9 to 7.4% repeated, and with them 6.2 to 6.3%, so no gain of theirs was measured on these workloads.
A script in `scheduler/testdata/prefix_cache` shows the case that they decide.

## Several cells
| Rule | `agents` on 80 servers in 4 cells |
| --- | --- |
| A first turn goes by its system prompt, and later ones by their conversation | 8.7% repeated at 1.0, as each second turn missed; a collapse at 1.5 |
| Every turn goes by its prefix, unless the leader has three live requests with it (on 32 servers) | Nothing repeated, at both loads |

That still collapsed at 800 servers and 1.5, to 28% of the router, and in two of four seeds on 64 servers. Admission took the slowest
recent prefill off `max_wait`, so a few stacked prefills made a cell of 3,200 slots refuse with no queue. Refused turns then missed in a second cell.
Either of two changes alone ended it on both seeds: that prefill counts only in proportion to the share of the slots that the queue needs,
and a full cell is not asked second. We kept both, because one removes the trigger and the other the feedback.

## Results
Seeds 101 to 103 on 24 servers, none of them used for tuning. The router has its better balance threshold, of 64 and 16, for each figure.

| Workload | Load | Tokens a second, relative to the router | Short p99 wait | The router's | Repeated |
| --- | --: | --: | --: | --: | --: |
| `agents` | 0.5 | 1.000 to 1.002 | 1.2 s | 1.3 s | 0.1% |
| | 1 | 1.002 | 1.3 s | 2.0 s | 0 |
| | 1.5 | 1.001 | 2.4 s | 2.7 s | 0 |
| `shared-prefix` | 0.5 | 1.02 | 0.57 s | 0.62 s | 1.3% |
| | 1 | 1.18 to 1.25 | 0.7 s | 2.1 s | 1.4% |
| | 1.5 | 1.28 to 1.30 | 1.7 s | 3.4 s | 1.8% |
| `agents-burst` | 1 | 0.997 to 1.000 | 1.2 s | 2.4 s | 0.1% |
| | 1.25 | 0.987 to 0.998 | 1.2 s | 25 s | 0.4% |
| | 1.5 | 0.97 to 0.98 | 2.3 s | 52 s | 8.7% |

In `agents` both are at the floor: only new text is computed, and the p99 is a new conversation's prefill of 1.2 s. For that reason
no scheduler can reach a tenth of the router's p99 in `agents-burst` at a load of 1 or less.

At 800 servers in four cells (`--scale 1`, seed 104, or 81 for a load of 1.25), beside one router with a threshold of 64. Only `agents` at 1.5 ran after the
last change of "Several cells", and the rows at 1.25 ran before home servers existed.

| Workload | Tokens a second, relative, at 0.5, 1.25 and 1.5 | Short p99 wait | The router's |
| --- | --- | --- | --- |
| `agents` | 1.000, 1.003, 1.000 | 1.25, 1.8, 2.4 s | 1.29, 2.5, 2.8 s |
| `shared-prefix` | 1.25, 1.40, 1.41 | 0.65, 1.2, 1.8 s | 6.7, 7.5, 8.0 s |
| `agents-burst` | 1.000, 0.993, 0.985 | 1.2, 1.3, 2.3 s | 1.2, 23, 49 s |

Beside the real router 0.3.2 (`scripts/compare-peers W --load L`: three replicas, 8 caching servers, 60 s measured, several runs sharing 8 cores),
one run for each figure, on builds from the first cost model to the last:

| Workload | Load | Tokens a second | The router's best | Short p99 wait | The router's best |
| --- | --: | --- | --- | --- | --- |
| `agents` | 0.5 | 2,207 | 2,224 | 1.19 s | 1.28 s |
| | 1 | 3,704 | 3,741 | 1.34 s | 1.58 s |
| | 1.25 | 4,214 | 4,239 | 1.72 s | 1.80 s |
| | 1.5 | 4,245; 4,436; 4,431 | 4,301; 4,480; 4,422 | 2.84; 2.46; 2.35 s | 2.80; 2.36; 2.64 s |
| `shared-prefix` | 0.5 | 2,249 | 2,248 | 0.67 s | 0.66 s |
| | 1 | 4,012 | 3,969 | 0.87 s | 1.45 s |
| | 1.5 | 5,005; 5,037 | 4,110; 4,593 | 2.22; 2.00 s | 2.92; 2.45 s |
| `agents-burst` | 1.25 | 15,998; 16,164 | 15,912; 15,997 | 0.55; 0.63 s | 21; 9.7 s |
| | 1.5 | 16,217; 16,724 | 15,842; 16,076 | 2.3% refused in both | 25; 28 s |

`agents-burst` ran with `--time-scale 3 --warm-up 60`, and repeated 0.3 to 0.6% at 1.25 and 2.8 to 4.3% at 1.5. That scale leaves a `max_wait` of 3.3 s, with
unscaled margins, and starts all sessions within 10 s. Refusals began during that start, and we did not repeat the run in real time.
In `agents` the real gateway serves up to 1.3% fewer tokens than the router, which the simulator, without round trips and commits, does not show.

Three vLLM 0.36 servers with 4 slots each ran 16 conversations of 2,200 tokens. Their scheduler, block cache and counts were real, and
their compute time was a sleep per token. They reported 97.9% of the input as cached, and 90.0% behind the previous release, in one run each.

## What is still missed
- **`agents-burst` at 1.5** repeats 8 to 9%, against a limit of 3%, and its reports reach a p99 slowdown of 3.4 to 3.8. The live conversations
  exceed the caches of 500,000 tokens there. 78 of 82 misses in one run were resumptions on the same server, and with twice the cache 0.1% is repeated.
  The router repeats 5%. Three rules for moving paused replies and one for resuming cached ones first did not help. Not tried: ordering
  resumptions by the exact LRU stack, so that one reload does not evict the next reply to resume.
- **A slot is empty for a moment** between two requests, where the router has the next one queued in the engine, and for about 100 ms
  around a preemption. That is the likely cause of the remaining percent. Queueing in the engine would give up the bound on the wait.
