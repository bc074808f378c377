# Cut a reply only where that is known to be exact

## Problem

Release 0.4 cut every reply that no rule excluded, and repaired the damage afterwards. Seven predicates decided this,
each from its own view of the pool. Each repair for a server of unknown behavior broke another server: a `seed` was
rejected, a neutral penalty was a penalty, a token count took merged chunks for a hidden answer. Ten known issues had
that one cause. Three more were found under default settings:

- A preemption inside a withheld call drew the model's decision again. Of 400 preempted replies that call a tool with
  probability 0.5, 88 had a call instead of about 200.
- A request with `seed` was preempted on engines that restart its random sequence.
- A list of unsafe fields was incomplete by construction. `kv_transfer_params` and `rid` were sent again.

## Options

| Question | Option | Result |
| --- | --- | --- |
| Unrecognized servers | Keep cutting, and add repairs | Every repair so far needed another. OpenAI's API reveals no hidden token, default penalty or token limit. |
| | Never cut them | Exact, but a plain server could never be preempted or survive a crash. |
| | Do not cut unless the operator opts in | **Chosen.** The manual lists what the operator vouches for. |
| Stop strings after opting in | Always forward `stop` | A correct server withholds a partial match, so it sends `FIN` of the token `FINE` for the stop string `END`. A cut there falls inside a token. |
| | Match them in the gateway, and forward those that may be markup | **Chosen**, as on vLLM. |
| Fields | Extend the list of unsafe fields | The next release of an engine adds more. |
| | List the safe ones | **Chosen.** An unknown field pins a stream. Opting in allows it, because otherwise a client with one harmless extra field would have no way to get preemption. |
| A `seed` that would restart | Never cut | **Chosen** by default. In a pool that had opted in, it ended a stream in `server_lost` that release 0.4 had continued. |
| | Never preempt, but continue a stream after a failure | **Chosen** after opting in. An unstreamed reply is generated again, which reproduces it. |
| Withheld tokens | Discard at most 64, once | The bias above. |
| | Refuse once tokens are withheld | Not enough: SGLang and llama.cpp buffer the start of a call without any sign, and held-back whitespace is discarded for what it is, too. |
| | Always cut just after the next token | Exact, but every preemption would take half a token interval longer, or up to 250 ms while reads are coalesced. |
| | Cut after the next token only if tokens may be held | **Chosen.** That covers every request with tools. Other preemptions take no longer than before. |

The policy is one function of the server's profile, the request and the position, with three values. The stream, the
runner and the leader all call it.

## The four states on SGLang

| State | Choice |
| --- | --- |
| A quoted `<think>` at the cut, without `thinking` | Made exact. The template's empty block counts as closed, so the running count tells a quotation from unclosed reasoning. |
| The last tokens of the context | The last 32 are withheld. Pinning them would fail a long stream in its last second. If a continuation is still rejected, the reply ends in an error and not in `length`. |
| Line feeds beside a call | Made exact, from the token IDs. On SGLang 1.0.1, a reply of two calls had the text `"\n\n"` with single tokens, and `""` when a stop string merged them. Pinning after any merged chunk would have pinned most tool replies under load. |
| A token limit of the server | A cut reply completes only at a length that [one attempt has reached](hidden-token-limit.md). |

## Unstreamed requests

They now reach an unrecognized server without a stream, so a hang looked like a long reply for 2,000 s. A timeout of
200 s would abort real reports: 8,000 tokens at 30 ms take 240 s. An unanswered one-token probe is evidence instead, and
ends the attempt after 20 s. A server that hangs with all slots taken cannot be probed, and still takes 2,000 s.

## Wrong guesses

- The first version also ended an immediately preempted attempt at its next release. It thereby skipped the tokens that
  had already arrived, and a reply that was complete in the socket took three attempts instead of one.
- The request that measures a prefix on vLLM was assumed to work for `/v1/completions`. It sent `logprobs: true`, which
  vLLM rejects there, and the error was ignored. With a cut after every event, a reply of 20 tokens lost about half of
  its text. A failed measurement now fails the attempt.
- The fallback for a vLLM without logprobs was deleted as a heuristic. A preemption before a bracket then failed its
  request. It is back in an exact form: the attempt fails unless the server repeats the text that it was rewound by.
- The measured size of a prefix was only allowed to lower the committed count. A merged chunk that is divided at a word
  commits text without its tokens, so under load a reply of 20 tokens had 21.

## What remains

An immediate preemption still relays what has arrived since the last read, and discards its end if that is whitespace.
A failure discards withheld tokens in any case. Both draw those tokens again.
