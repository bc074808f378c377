# Penalties across a cut

## Problem

vLLM and SGLang penalize only generated tokens, and a continuation's prefix is prompt. Requests that named a penalty
were therefore never preempted. Two gaps remained.

1. A penalty can come from the model's `generation_config.json`. SGLang reads `repetition_penalty` there, and vLLM also
   the presence and frequency penalties. With SmolLM2 and 1.05 on SGLang, two preemptions turned "The sea whispers
   secrets to the wind" into "The sea, a vast and mysterious realm", without an error.
2. Any `frequency_penalty` switched preemption off.

## Default penalties

| Option | Result |
| --- | --- |
| Ask the server | SGLang's `/model_info` and `/server_info` lack the values. vLLM's render endpoint has them, but answers 403 without `--enable-scale-out`. |
| A pool key or a note in the manual | The default configuration stays wrong. |
| Always send neutral values | Exact and simple, but it silently removes a penalty that the model's authors chose. |
| Compare the text of two greedy replies | Not built. Rounding on a busy GPU also changes text, which would switch preemption off for good. |
| Detect it in logprobs; send neutral values if none is found | **Chosen.** A missed penalty is then absent from the first token, so correctness does not rest on the detector. |

The two engines need different detectors.

- SGLang computes logprobs after penalties. The probe forces one token 12 times with `logit_bias`, with and without
  `repetition_penalty: 1`, and compares the runner-up's logprob. At 1.05 it moved by 1.10 to 1.39 for SmolLM2 and by 0.18
  to 0.20 for the tiny model, at each of 11 positions. Without a penalty it moved by 0. The rule is a sign test, so that
  rounding errors of either sign do not count. GPU rounding was not measured.
- vLLM computes them before penalties. A greedy reply that takes a token other than the likeliest proves a penalty.
  That found `presence_penalty: 1.5` on the tiny model within 48 tokens. With SmolLM2 on the test worker, which has no KV
  cache, the request exceeded its 10 s, and the gateway fell back to neutral values with a warning.

A pool with such a penalty loses all preemption. Forcing the prefix through a grammar would restore the penalty, but
decodes the prefix again, which costs more than a preemption saves.

## Frequency penalty

`withheld-output.md` says that `logit_bias` is wrong once a token recurs. That holds for a presence penalty only. A
frequency penalty is linear in the count, so a bias for the prefix and the engine's penalty for the new tokens add up.

With a penalty of -2 on the tiny model and a cut at every event (31 and 35 attempts), text and reasoning equalled the
uncut reply on SGLang and vLLM, 4 of 4. Without the bias, 0 of 4 did. One vLLM reply had one trailing space less: it
contained a byte that is not UTF-8, whose replacement character has another token count. On vLLM the test's own worker
applies the penalties, in the order of vLLM's sampler.

Two limits came from vLLM's source. Its worker raises an exception for over 1,024 biased tokens, so the bias is capped
and longer replies are not preempted. It adds the bias before it scales by the repetition penalty, so the two cannot be combined.
