# Continuing a reply's reasoning

## Problem

A reasoning delta pinned its reply, so the longest replies could be neither preempted nor recovered. At 145% load with such
replies, 25 to 29% of short requests were refused. Each reasoning token also took the full JSON parser and 75 more bytes of log.

## Sending open reasoning back

Measured with `test/engine`: a tiny model whose template, like Qwen3's, wraps a final assistant message in a closed think block.

| Encoding | vLLM 0.36.0 | SGLang 1.0.1 | llama.cpp b9222 |
| --- | --- | --- | --- |
| `reasoning_content`, empty content | The block is closed, so the remainder arrives as text | Ignored | Exact |
| Opening marker in `content` | Right text, but the prompt gains an empty block of 4 tokens | Exact | Leaks into text |

Every wrong form returns status 200. For vLLM there were five more candidates:

| Option | Result |
| --- | --- |
| `continue_final_message: "reasoning_content"` in `chat_template_kwargs`, which transformers supports | Our first guess. By the source, the request's Boolean overrides it. |
| Token IDs in `kv_transfer_params` of a chat request | By the source, ignored unless the server has `--enable-prompt-token-ids`. |
| `/inference/v1/generate` with derendering | Needs `--enable-scale-out`, and a second stream format. Not built. |
| `/v1/completions` with token IDs | The gateway would have to parse each model's reasoning and tool syntax. Not built. |
| The field, with `truncate_prompt_tokens` and `truncation_side: right` | Exact at all 68 cuts of a reply, with a default server. **Chosen.** |

The last lets the template render the closed block and then removes the closing tokens. `/tokenize` gives the prompt's length,
and two short prompts that differ in their last word give the number of closing tokens, so no marker needs to be known. A word is
appended to the reasoning first, because Qwen's tokenizer would merge a final `.` with the template's line feed. The cost is
three small calls per continuation. Prompts with media pin instead, since their length is not fixed before preprocessing.

Output token IDs are not stored. Cuts lie on token boundaries and never after whitespace, and re-encoding gave the same prompt
size at every cut on all three engines. A model that samples a non-canonical tokenization continues from the canonical one.

## Storage

Reasoning has its own event kinds, from cluster version 2, and uses the chunk template. Decoding and buffering one vLLM chunk,
three alternating runs on an AMD EPYC core:

| | Before | After |
| --- | --- | --- |
| Text | 275 to 312 ns, no allocation | 289 to 323 ns, no allocation |
| Reasoning | 3,540 to 4,250 ns, 9 allocations | 227 to 282 ns, no allocation |

The log counts only a reply's total tokens, so `reasoning_tokens` after a cut in the answer divides that total by the channels'
bytes: 35 against vLLM's 27 for a short reply with many multi-token characters. Adding the server's count to it was a mistake,
because SGLang sees no closing marker and counts the whole continuation as reasoning: 55 against 13.

## Not done

Hidden reasoning (`include_reasoning: false`) is removed by the gateway, because vLLM is silent while it hides it. It is not
stored, so the text after it pins. A constrained reply is admitted as not preemptible even though its reasoning could be paused:
it would pin later, in a slot that admission had counted as preemptible.
