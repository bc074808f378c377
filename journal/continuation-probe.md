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

Replica i starts at server i, replicas that share a server wait 500 ms each, and readiness waits up to 3 s for the first probe.

While the probe is inconclusive the pool counts as continuable, and a continuation first probes in its own slot. The
opposite default would make a restarted replica fail the requests that it inherits.

## Mistake

The first version subtracted the prefix from the prompt size twice, so the growth rule missed a 5-token turn marker. The test engine
that answers a new turn differently found it.
