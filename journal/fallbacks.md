# Fallbacks, deadlines and the priority tier

## Problem

In a trial, 56 of 60 requests got 429 beside a pool with 64 idle slots, a prompt over the context got 400 beside a pool
with a longer one, and a provider without `/health` stayed down. Nothing let a client state that it would not wait, and
`service_tier: priority` was refused as often as any other request (90% against 91%).

## Who moves a request

These options were compared by reasoning.

| Option | Outcome |
| --- | --- |
| After the acceptance, as when the engine rejects a prompt | The stored request would change its model, its body and its cache scope, and a stream names its model in the first event. |
| The shard's leader, inside one submission | It holds the key for all pools, but with partitions the fallback's servers may be elsewhere, and every candidate's body would travel. |
| Both pools at once, and the first slot wins | The lowest wait, but a paid provider would take every request that waits at all. |
| The receiving process submits to one pool after another | Chosen. A refusal has stored nothing, and each submission has the fingerprint of the client's body, so the existing duplicate check makes a key name one request. |

One thing did not carry over. Concurrent copies of a key share a refusal, and a copy that had moved on could find its key
held by a later one and take the first pool's 429, although its fallback was idle. The first test of concurrent copies
passed without the fix; it needed a follower's copy to lead by a few milliseconds. A refusal is now shared only within
a pool.

All pools share one wait. Otherwise three full pools could be silent for 27 s, and load balancers are told to allow 10.

Low-priority work does not overflow. It asks for idle slots, and a provider's are always idle, so a nightly job would
run there entirely.

## Whether a prompt fits

The estimate of 4 bytes a token is wrong in both directions, by a factor of 4 for digits. A prompt whose bytes fit needs
no count, and neither does one for the longest context. Any other is counted by a server, within 1 s. A fallback with a
shorter context than the first pool is checked the same way, because its 400 would replace a 429 that a retry can pass.

## A provider's name

The receiving process writes `upstream_model` into the stored body, as for an alias, so a restart with another name
cannot change the model of an accepted request. A server's list of models used to yield its lowest name if the pool's
was missing. For a provider with hundreds of models that would turn a typing error into a healthy server, so such a
server is rejected.

## The deadline and the tier

`x-llm-d-slo-ttft-ms` lowers the bound of the wait before the acceptance, and nothing after it. As a bound on the
accepted request it would end in `start_timeout` whenever a first server fails. The request keeps its position in the
queue, because any client could otherwise pass the others by asking for 1 ms.

The priority tier is an order, not a reservation: such a request is refused and paused last. On 16 slots at about 220%
of their capacity, 0 of 56 priority requests were refused, and 318 of 551 others. It has no advantage where `max_pause` or
the KV cache refuses, and any caller may ask for it, because the gateway has no quotas.

## Cost

Three replicas and an instant server shared three cores of a busy machine. These are the medians of three runs, in ms.

| Call | Prompt of 10 bytes | Prompt of 1 MiB |
| --- | --- | --- |
| The pool's own name | 4.8, 7.1, 5.7 | 12, 21, 24 |
| An alias whose first pool takes it | 5.3, 6.8, 5.1 | 13, 20, 26 |
| An alias whose first pool is down | 5.8, 6.7, 5.3 | 13, 27, 30 |

On llama.cpp with a context of 256, 300 digits (estimated at 79 tokens, counted at 330) went to the longer pool, and 1,800
bytes of long words (estimated at 454, counted at 180) stayed. The estimate alone gets both wrong.

A pool whose servers are still being described makes each request wait up to 3.5 s before it overflows.
