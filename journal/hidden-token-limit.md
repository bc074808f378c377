# A token limit that SGLang hides

## Problem

SGLang 1.0.1 lowers each request's `max_new_tokens` to `SGLANG_MAX_NEW_TOKENS_LIMIT`. A continuation is a new request, so
a cut reply could exceed the limit, which no direct call can. Most servers have no such limit, and a default server does
not say so.

## What reveals the limit

The scheduler applies it after all validation, so no rejection quotes it, unlike on vLLM. It lowers `min_new_tokens`
silently. `/v1/loads` and the metrics count no reserved output. A `length` finish has the value, but only after that many
tokens, and no request field preloads output tokens. `/server_info` has it with `SGLANG_EXPOSE_OWN_ENV_VARS=1`. So without
that variable, the only evidence is a generation: one of n tokens proves a limit of at least n.

## Options

Only the last was built. The times assume 20 ms a token.

| Option | Result |
| --- | --- |
| Never cut without a declaration | No preemption on nearly every SGLang. |
| Preempt only requests whose `max_tokens` is proven | Requests without that field are never preempted, and 8,192 stays unproven while replies end below it. |
| End a continuation in an error at the proven length | Load alone would fail every reply that sets a record, on servers without any limit. |
| Measure up to the context length in the description | 43 minutes for 128,000 tokens, in which that request fills much of the KV cache. |
| Stop at the proven length, measure, and go on | Exact in every case. But a stream freezes for minutes at each doubling, and a withheld call or a pinned stream cannot be cut there. |
| **Let the reply run, and prove its length before its result** | Scheduling is unchanged, and a server without a limit never causes an error. |

The chosen option has two costs. A cut reply that sets a record waits 1.25 times its generation time for its last event,
in a slot that cannot be preempted: 200 s for 8,000 tokens. Uncut replies raise the record for free, so this mostly
concerns a fleet whose first long replies are all cut. And on a server with a limit, the cut replies that pass it before
it is known end in an error instead of `length`.

## Where the bound is kept

In a replica's memory it would be lost at each restart, just when many replies are continued. In the profile, each new
record would change the profile's ID. For the whole profile, it would outlive a restart that adds a limit. It is therefore
part of a server's entry, a new description clears it, and a profile has the highest bound of its servers in service. A
direct call to that server could have returned the reply.

An uncut reply that ends early with `length` sets no exact limit, because a small KV cache does the same to a long prompt.
The measurement has a prompt of one token.
