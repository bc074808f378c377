# Output that no engine can continue

## Problem

A cut inside a tool call or a JSON object ended the request in `server_lost`, even when the client had received nothing.
vLLM and SGLang restart a grammar at its root, and return the rest of a partial call as text.

## Options

| Option | Assessment |
| --- | --- |
| Send the partial call back in the model's syntax | Exact only on llama.cpp, and needs each model's syntax. |
| Commit the output, and add a record that discards it | A new log record, and readers' offsets would move backwards. |
| Keep it in the leader's memory until the reply ends | No new record, and the same on every engine. A cut repeats that work. **Chosen.** |

Tool calls are withheld for every client, and all other such output for clients that do not stream. `stream_tool_calls` is the
opt-out for clients that display long arguments as they arrive.

Three details followed from it:

- The withheld events commit in one entry with the result. Otherwise a leader that died between the two would leave a complete
  call that can be neither continued nor finished.
- Withheld tokens count as progress, and an empty fragment records the first token's time. Otherwise the start deadline and the
  cell would take a working server for a silent one.
- A preemption discards at most 64 withheld tokens, and only once per request. Always discarding lets a long call be preempted for
  ever. Never discarding makes a short request wait for a call that has only just begun. That rule made calls less likely, so
  since 0.5 a preemption discards nothing; see `interruption-policy.md`.

## Sampling that depends on the output

A continuation's prefix is part of the prompt. vLLM and SGLang apply presence and frequency penalties to output only, so a
preemption changed the text. Emulating them with `logit_bias` needs token IDs and is wrong once a token recurs, so such requests were
not preempted (`penalties.md` corrects this for a frequency penalty). They are still continued after a failure, since slightly different sampling is better than an error. llama.cpp
feeds the prompt to its penalty sampler: 24 cuts with `frequency_penalty: 1` left SmolLM2's text unchanged, so there they are preempted.

## Two switches

`stream_interval` makes vLLM merge tokens for long replies only. With 8, a reply of 106 tokens took under 18 chunks instead of
about 85, and stayed exact with a cut at every chunk. It is off because those replies then arrive in bursts. A merged chunk's count can include
the first tokens of an unfinished character, so that reply's usage was 109 tokens after a cut at every chunk.

`native_priority` sends SGLang a low priority for long replies that the gateway cannot preempt. With one running request, a short one
then finished first and the paused reply was unchanged. It is off because the pool needs more slots than SGLang runs, and the gateway
can neither age nor bound that pause. vLLM's priority does not pause a running request, so it gets none.
