# Probing whether an engine continues a reply

## Problem

Some engines reject a continuation, and some silently start a new turn, which would splice two replies. Output need not
be deterministic, and up to 20 replicas probe at once, outside the scheduler's slots.

## Options

| Test | Weakness |
| --- | --- |
| Status 200 | Passes an engine that starts a new turn. |
| Prefill `1, 2, 3` and expect `4` | Fails every server without a capable model. |
| The continuation equals the rest of an uncut reply | Fails every non-deterministic server. |
| Compare first-token distributions over many samples | An estimated ten requests per replica at every start. Not built. |

## Choice

Generate 6 tokens at temperature 0 and continue from the first 3. An accepted continuation passes unless there is evidence
of a new turn: the text or its numbering starts over, or a deterministic server diverges while its prompt grows by at
least 3 tokens more than the prefix. On llama.cpp the prompt grew from 52 to 55 tokens, exactly the prefix. A wrong `none`
would turn off preemption for the pool, so doubt resolves to `prefill`. `TestProbeClassifiesEngines` has 12 kinds of server.

## One probe for the cluster

At first every replica probed at every start, readiness waited at most 3 s, and an inconclusive probe before a continuation counted
as that request's failed attempt. A black-box check with its own mock servers, three replicas and two servers found three faults.

| Case | Before | Change | After |
| --- | --- | --- | --- |
| Replicas restart under load | 22 probe requests, 10 to full servers | The leader of shard 0 probes; the others ask for the verdict | 2, none to a full server |
| 2.5 s a token | Requests started after 12 and 15 s, behind the probes | Readiness and admission wait for the verdict | 2.1 s |
| The server answers only the probe with 400 or nothing | Both preempted requests failed, with no fault | Continue, and compare the first 4 tokens with the opening | All complete |

The remaining 2.1 s were a second mistake: the 2 s stall timeout aborted the slow probe, and its retry ran after readiness. Probes now get the
extended timeout, and after the verdict they run only in granted slots. The requests then started at once.

A verdict is not stored, and not adopted after an hour: a stored one would outlive a replaced engine. Probing with the request's own prompt would
work where the probe's prompt is rejected, but the server would see a second generation of that request. Refusing to preempt without a
conclusive probe would turn the scheduler off behind any guardrail.

## Mistake

The first version subtracted the prefix from the prompt size twice, so the growth rule missed a 5-token turn marker. The test engine
that answers a new turn differently found it.

## Each server, and each channel

One result for the pool let a server that starts a new turn repeat the reply, as a success. The probe also passed reasoning
models without checking the channel, and the engine was learned from a replica's own replies, so replicas built different bodies.

| Option for a mixed pool | Assessment |
| --- | --- |
| Probe every server at the start | 1,600 requests or more for 800 servers, outside the scheduler's slots. |
| Compare each continuation's `prompt_tokens` with the first attempt's | Free, but merged chunks shift the count by as much as a new turn does, and some servers report none. |
| Probe a server in the slot of its first continuation, and share the result | No extra load. One continuation per server and hour waits for two or three short requests. **Chosen.** |

The engine now comes from `owned_by` in `/v1/models`, which needs no slot and gives every replica the same answer. For the three known
engines `prompt_tokens` is exact, so a template that changes the prompt fails the probe. Other servers' counts may be estimates, so
for text they still need further evidence. For reasoning, doubt gives `none`, which only pins.

The rule that recognized numbered tokens is gone. A server that is not quite deterministic is now caught if its continuation
differs from the reply's start at most half as much as from the remainder. That rule is not applied to clients' replies.

A replica that adopts an older replica's result, or whose probe found only full servers, has no value for reasoning. Probing
at once would load full servers and delay readiness during an upgrade. It probes in the slot of the next reply with reasoning, after that reply ends.
