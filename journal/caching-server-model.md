# A server model in which placement matters

## Problem

On the plain simulated server, generations do not affect each other and a prefill costs 0.05 ms a token, so where a
request runs hardly matters. Real engines cache prefixes and prefill in steps that every stream shares. Beside the SGLang
router on such servers, the gateway served 27 to 29% of the router's tokens, and none of our tools could show that.

## Options

| Option | Result |
| --- | --- |
| Add `--prefix-cache-tokens` and `--batch-slowdown` to the plain model | Both existed. A miss then delays only its own request, so the feedback that causes the collapse is absent: a miss slows the other streams, their slots stay busy, and more turns miss. `sim-server` and `simulate` also had two different caches, and the latter treated each user as one conversation, which the generated text did not. |
| A fluid model, with one event per change of the batch | Not built. It would need fewer events in `simulate`, but `sim-server` needs the individual steps, so the model would exist twice. |
| One clockless `Batch` with `BeginStep` and `EndStep` (chosen) | `simulate` lets the step's duration pass in virtual time, and `sim-server` sleeps for it. |

The cache holds *segments* of any length. `sim-server` hashes real text into segments of 16 tokens. `simulate` has no
text, and describes a prompt by two segments, a shared and a private one, so a prompt of 12,000 tokens costs it two map
operations instead of 750.

The workloads are closed-loop, because an agent sends its next turn only after the reply. `bench` repeats the replies
that it really received. With invented assistant messages, every reply would be a cache miss, which is 6,000 tokens after
a report.

## Is the model of the router right?

`agents`, 8 servers of 16 slots, one conversation per slot, seed 1, default thresholds, one run each. The real router is
version 0.3.2 and was measured for 60 s on a busy machine; `simulate` measured 240 s.

| | Tokens a second | Cached input | Short wait p50 / p99 |
| --- | --: | --: | --- |
| The real router on `sim-server` | 3,721 | 97.7% | 25 ms / 1.75 s |
| Its model in `simulate` | 3,744 | 97.8% | 18 ms / 1.36 s |
| The scheduler before it knew about caches, in `simulate` | 1,266 | 71.0% | 63 ms / refusals |
| The same scheduler in three real replicas | 327 | 27.9% | refusals |

The router's two rows agree within 1% in throughput. The scheduler's rows agree only in kind. The cause of the difference
was not investigated, because that scheduler was replaced; the collapse feeds itself, so its depth may be sensitive.

The model omits the eviction of the router's tree, which starts at 64 Mi characters, and a limit on the memory of running
generations.

## Two measurements that were wrong

- **The pause guard** measured the time between two attempts. A client saw 88 s without a token while the guard showed
  46 s, because an attempt without output did not end the client's pause. `check` and `simulate` now measure from token to
  token, which includes the repeated prefill.
- **`--find-servers`** returned 44 servers for a six-minute trace whose mean load needs 64. The pool started empty, and the
  backlog of paused replies drained after the last arrival, within `max_slowdown`. Repeating the trace alone would only move
  that limit, and a bound on the mean load alone ignores that a pool at 100% refuses requests. The search now does both: it
  repeats a trace for at least 30 minutes, and requires slots for the load of the last phase.

## The tools' own lateness

A simulated server could report its lateness in each stream, but a gateway or router may drop unknown fields, and it would
change the bytes under test. The servers log it per attempt instead, and keep a histogram in their status. The first rule
warned at 2 ms whenever the p99 wait was infinite, so every run with refusals on a shared machine got a warning. Such a
wait now counts as 1 s.
