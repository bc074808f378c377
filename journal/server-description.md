# Describing one server

## The problem

One probe ran for a whole pool, and every replica kept its own record of each server. Five exchanges reconciled those
records, and a missing result counted as permission: an unprobed server got continuations, a rejected `cache_salt` was
left out, and a default penalty that the probe had missed was switched off. Ten known defects had this cause.

The catalog now stores one profile for each server, and binds a reply to a profile. That makes two new demands. Equal
servers must get equal profiles, or a reply could not move between them. And a description is on the path to a new
server's first request.

## A failure is an answer only if the request caused it

| Option | Result |
| --- | --- |
| Tolerate the errors of optional requests, as before | One 502 gives a server a profile of its own, which stays. |
| Every error voids the description | A proxy that always fails `/tokenize` keeps its server out of service for ever. |
| A failure counts after three tries, with a successful plain request after each | Chosen. A 4xx counts at once, and 429, 503 and a timeout never do. |

`TestFailureNeverChangesProfile` fails each request of a description in seven ways, once and for good. It found that the
first version took a truncated response of `/tokenize` for a rejection.

SGLang's effective context is the lesser of `max_model_len` and its KV cache, whose size follows the free memory at the
start. The profile keeps 6 significant bits of it, so that equal machines usually agree. llama.cpp's router lists a
model's context only while that is loaded, so the identity ignores it there.

## Default penalties on vLLM

vLLM reports logprobs from before the penalties, so a penalty shows only where it changes a choice.

| Option | Result |
| --- | --- |
| 48 greedy tokens, looking for a choice that is not the likeliest (0.4) | It proves nothing if it finds none, which is why the neutral value had to be sent. It takes 1.5 s on a simulated server. |
| `/v1/chat/completions/render` | Exact, but it needs `--enable-scale-out`. |
| `/v1/responses`, which repeats the sampling parameters | Exact for presence and frequency penalties, in one token. It lacks the repetition penalty, and a proxy may block it. Used. |
| A tie that `logit_bias` builds at the second token | Found a frequency penalty of 0.03 and a repetition penalty of 1.02 on the real engine, behind a proxy that passes only chat. Used. |

Two versions of the tie were wrong. The first took an unchanged logprob of the rival token as proof that rounding had
not varied, but a confident model's best logprob is 0 in any case, and a mock with noise got a penalty. A penalty now
needs four lost ties, each measured anew. The second missed the repetition penalty of 1.02 on the real engine: the rival
was a token of the prompt, which that penalty lowers equally. The prompt's tokens are now banned.

## Recognition

The three engines were recognized directly, behind a proxy without `/v1/models`, and behind one that passes only chat.
A pool with `prefill` or `none` sends no generation to an unrecognized server, since its operator has asked for no
probe. Recognition by error messages was rejected: it would not show that the proxy passes the engine's own fields.

| Server | Time of a description |
| --- | --- |
| Simulated, default speeds, unrecognized | 0.26 s under `auto`, and about 1.4 s under `probed` |
| Simulated engines | Under 1.7 s, which a test checks in virtual time |
| llama.cpp, vLLM and SGLang on a CPU, tiny model, single runs | 0.06 to 0.15 s, 0.3 to 0.8 s, and 0.3 to 0.7 s |

A description also measures a small prefill, which is stored beside the profile. The first version dropped that
measurement, and a new sidecar or leader then waited 20 s for a hung first request instead of ending it at `max_wait`.

## Callers' caches

The catalog rejects a server without cache isolation once its leader knows of several callers. That alone was not
enough: a changed secret can reach another replica first, and a simulated request of the new caller then ran on the
shared cache. The accepting replica therefore marks each request too, and placement honors the mark.

The test first required only that the server accepts the salt and reports no cached tokens. vLLM and SGLang report none
by default, so a release without the field passed. Timing a prefill would be noisy, and the probe's prompt may be shorter
than a cache block. Both engines validate the fields that they know and ignore the others, so a rejected invalid salt is
the evidence.

## A new process at an old address

The catalog describes a server again after an outage, but a pod can be replaced between two health checks.

| Option | Result |
| --- | --- |
| Compare the `model` of each chunk | Free, but the prompt has been sent, SGLang echoes the request's name, and no chunk has the revision. |
| Identify in parallel, and withhold the output | Adds no latency, but the prompt has been sent too. |
| Identify before every request | Pays the cost below on every request. |
| Identify on each new connection, before its first request | Chosen. A connection cannot outlive its process. |

These are the medians of 100 alternating runs on new connections over loopback, on a busy machine:

| Engine | Until the request is written, without and with the check | Until a one-token reply has ended |
| --- | --- | --- |
| llama.cpp | 0.2 and 1.1 ms | 6.4 and 7.4 ms |
| vLLM | 0.2 and 2.5 ms | 23.2 and 23.7 ms |
| SGLang | 0.2 and 4.3 ms | 19.9 and 23.5 ms |

A connection is new after a preemption and after 5 s of idleness. One that a lease warms is checked ahead of its request.

That check sees nothing on a server without `/v1/models`: in an audit with `continuation: prefill`, 46 of 215 replies
came from the successor. So such a server's first chunk is compared as well. Learning its name by a generation in every
description was rejected, because `prefill` promises no probe. The first replies elect the pool's name instead.

That left two gaps. The name was reported when a reply ended, so 1 of 285 replies began on another model meanwhile. Now
the leader holds a first chunk until the catalog has a name, which costs one commit, and discards a reply with another.
And the requested name was always accepted, because SGLang echoes it. An echo is no evidence, so it now counts only on a
recognized engine, or in a pool whose first reply had it.

The check leaves out the process's start time, which costs 13 ms on vLLM and a scheduler step on SGLang. So a successor
with the same model, revision and context length, but other flags, keeps the old profile until a failed attempt or
health check compares the instance. A proxy's connections outlive its servers, so the check does not see through one.
