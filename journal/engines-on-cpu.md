# Testing against real engines without a GPU

## Problem

vLLM and SGLang were only simulated, from a reading of their source. The simulation missed that vLLM's chunks end inside tokens
when a request has stop strings, so a preemption changed words.

## Options

| Option | Result |
| --- | --- |
| Official CPU builds | Neither engine offers one as an installable package. |
| The GPU wheels, with a greedy worker class for vLLM and placeholder kernels for SGLang | Their own API servers, templates, schedulers, detokenizers, parsers and grammars run. **Chosen.** |
| SmolLM2-135M-Instruct | It neither reasons nor calls tools. It stays for llama.cpp, as the one real model. |
| A two-layer model and tokenizer trained in the step, on six replies | 25 s, no download. A wrong prefix derails it at once. **Chosen.** |

On a busy 32-core machine the steps took 190 s (vLLM, with empty caches), 115 s (SGLang) and 61 s (llama.cpp).

## What the tests detect

Each change was made alone, on vLLM. With `stop` sent to the engine, the reply became `T k tool.` Without the prompt
truncation, the probe selected `none`. With forced markers the text was right, and only the prompt size showed the extra block.

The first runs found three faults: the token that a stop string cuts short (continuation-cut-points.md), vLLM's message
`max_tokens must be at least 1, got 0` for a full context, and SGLang's count of reasoning tokens.

## Mistakes

The first test required equal completion counts. Under load SGLang merges tokens and its running count can be one ahead of
the text, so the test compares the total with the prompt, which is exact. It also expected text before a tool call on SGLang, which
drops that text whenever it shares a chunk with the call's start, with or without a cut. That case now runs on the other two engines,
and on SGLang the line feeds around calls are ignored for the same reason.

The test reads one byte at a time from the server. With ordinary reads, a fast engine's events arrive together and are never cut apart.
