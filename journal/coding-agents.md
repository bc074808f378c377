# Coding agents on the translated APIs

## Problem

Codex CLI failed on its first request, dropped streams during long tool calls, and never recovered from a context
overflow. Claude Code worked, but two of its conversations shared 47 characters of 49 KB of system text and tools, and
a change of mode rewrote the start of the prompt.

## Decisions

**Later system messages.** They were joined to the leading one, which invalidates the whole cached history. Keeping
their role at their index is the most faithful, but many templates refuse it, and finding that out needs one more
probe and a rewrite in the adapter. They now become tagged text in a user message, which every template accepts. The
cost is that the model may give them less authority.

**Keep-alive.** Codex's idle timeout counts events and ignores comments. An event without data breaks OpenAI's Python
SDK. An event without an ID was the first plan, but our own example transport takes the ID of a read's last event, and
would then resume too early and repeat text. The event repeats the last number instead. It is sent only after a minute
of silence, so that clients which check the numbers rarely meet it.

**Context overflow.** Codex compacts only after an error with the code `context_length_exceeded`. The first version
therefore sent that rejection as `response.failed` on every Responses stream, instead of status 400. That was a wrong
guess: Codex also compacts after a 400 with the code, so the status stayed. SGLang's message for a limit above the context did not match
the pattern for overflows; a test on the real engine showed it.

**`max_tokens`.** Claude Code asks for 128,000 tokens with its default model. vLLM and SGLang reject a limit that does
not fit, while Anthropic's API ends the reply at the context. Clamping the limit needs an exact prompt count, which is
one more request for every call. Repeating the rejected request without the limit costs one only when needed. **Chosen.**

**Tools.** With its default model name, Codex sends no `tools` at all, but an `additional_tools` input item. That showed
only when it was run without `--model`. The hosted `web_search` tool is dropped instead of refused, since a model never has to use a tool.

**Absent `thinking`.** It now switches reasoning off, because hidden reasoning used up `max_tokens` and matched stop
strings, which gave empty replies. vLLM refuses all template arguments for Mistral's tokenizers, so a server that rejects
exactly this switch gets the request again without it.

**Size of a translation.** A namespace's name was copied for each of its tools: a body of 433 KB took over 4 GiB. A
limit on names would fix only that case. The builder now checks its size against the input after every array element.
Reading the encoder showed a second case: escaping `<` as `\u003c` made markup in tool arguments six times as large.

**Rendering.** Signatures and trimmed text change event numbers, so they apply only to requests created at cluster version 3.

## A silent stream with tools on a busy server

It waited 200 s, because it may be a call that the server's parser buffers. No signal tells the two apart: vLLM's token
counter includes the other streams. `return_token_ids` should make vLLM send a chunk per token, but also repeats the whole
prompt in one event, so it was not tried.

| Option | A hang moves after | A call buffered for 3 minutes completes after |
| --- | --- | --- |
| As before | 200 s | 180 s |
| 18 s always | 18 s | Never |
| 18 s once, then 200 s | 18 s | 198 s |
| The same, but 200 s inside a call once the pool has buffered there. **Chosen.** | 18 s, or 200 s inside such a call | 180 s if the parser sends the name first, otherwise 198 s |

The figures follow from the rules. The scenario tests of the detector cover the chosen one.
