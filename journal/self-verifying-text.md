# Self-verifying text and the simulated server

## Problem

Real servers are not deterministic, so a gateway that reruns a request and skips the delivered tokens splices two
replies. A simulated server with deterministic output hides exactly that bug. The load generator must still verify
millions of tokens a second, on other machines than the servers.

## Options

| option | verdict |
| --- | --- |
| Numbered tokens | Shows gaps and repeats. A rerun is identical, so a splice passes. Not built. |
| Random words, compared with the servers' logs afterwards | Needs every token in the log, and a killed server loses its end record. Not built. |
| A hash in each token | Verifiable, but unreadable in `curl` and larger than real tokens. Not built. |
| A hash chain that allows 4 of 256 words next | Chosen: 2 random bits and 6 check bits per token. |

The nonce and the true length seed the chain, so another request's text and a wrong length both fail. A splice in the
last token is missed with probability 1/64, and in the last two with 1/4,096. The four allowed words have distinct
initials, so the verifier needs no buffer and accepts text cut at any byte. Generating and verifying a token takes
75 ns together (`go test -bench . ./internal/simtext`).

## Cost of the server

One goroutine and one timer per stream, on net/http. Pacing, generation and encoding take 0.46 µs per token with no
allocation (`go test -bench . ./internal/simserver`). The whole process, at 83,000 tokens a second on a busy 32-core VM:

| `GOMAXPROCS` | user µs per token | kernel µs per token |
| --- | --- | --- |
| 32 | 14.5, 16.9, 16.9 | 14.5, 15.8, 16.8 |
| 3 | 12.4, 11.8, 11.9 | 12.3, 11.7, 11.9 |

At the lower figure 3.4 million tokens a second need about 82 cores. One loop that writes to raw sockets could save at
most the user half. It was not built: the server is not the product, and it must run on any `net.Listener`.

## Wrong guesses

- Output was random at every temperature. The continuation probe recognizes an engine that ignores continuations by a
  greedy reply starting again, so it could not detect that quirk. Temperature 0 is now greedy.
- The reply to a typed prompt was derived from all closed messages. An ignored continuation adds one, so the "restarted"
  reply was unrelated, the probe concluded that continuation works, and an end-to-end test got two replies in one
  stream. The reply now depends on the last user message. The probe keeps that limit: an engine that ignores
  continuations and does not repeat itself at temperature 0 can pass it, and then needs `continuation: none`.

## Reasoning, tool calls and schemas

One hash chain over all channels would make a lost reasoning prefix fail verification at the server. But real engines answer such a
request with status 200 and plausible text, and a simulated 400 would let a gateway's probe pass for the wrong reason. Reasoning therefore
has its own chain, the server imitates each engine's wrong output, and it logs `lost_reasoning` for the checker. Content and call
share a chain, so a call that was half delivered and then generated again fails.

The server used to continue a prefix that ended inside a word, which hid that vLLM's stop lag corrupts text. The `vllm` profile now
starts the next word instead.
