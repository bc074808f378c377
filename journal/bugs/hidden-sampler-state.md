# A cut reset a server's token limit and some penalties (partly open)

**Found by:** a model's reading of the code.

**Symptom:** A continued reply could pass the server's own token limit. A penalty started anew after a server's failure,
and a model's default penalty also after a preemption if no probe had looked for it.

**Cause:** The engines apply these to each attempt's output, and do not list their defaults. llama.cpp b9222 with `-n
20` reports `n_predict: -1` in `/props`.

**Fix:** Before a server's first continuation, the gateway obtains its limits. llama.cpp returns its own with a reply of
`/completion`, and vLLM names its own when it rejects a `min_tokens` that is too large. That costs one or three small
requests for each server, replica and hour.
A first version failed the attempt with such a request, so a server that drops unknown paths could continue nothing. The
continuation now runs without the limit, and the next one asks again.

A `logit_bias` cannot restore a presence penalty, because the engine would add its own once a token recurs. A reply
whose sampler state cannot be restored is therefore pinned, or withheld if it is not streamed. That costs availability:
such a stream now ends in `server_lost` with its server. Output that an old replica has committed is still continued. A
default penalty that no probe has found is now switched off on known engines, not only after a probe.

The limit of a `generic` server stays open. OpenAI's API has no way to ask for it, and servers with and without a limit
send the same bytes until the surplus token has been relayed.

The same holds for SGLang's `SGLANG_MAX_NEW_TOKENS_LIMIT`, by a reading of version 1.0.1. `/server_info` lists it only if
the operator also sets `SGLANG_EXPOSE_OWN_ENV_VARS`, and the gateway does not read it there. The scheduler lowers both
token limits silently, so no rejection names it as on vLLM. Only a generation of the limit's whole length shows it, and
on a server without a limit that would fill the context. A chat takes no limit from `--preferred-sampling-params` or
`generation_config.json`.

Neutral penalties for `generic` servers were undone. TGI adds 2 to `presence_penalty` to get its repetition penalty, so a
relay with that rule changed every reply. `TestDefaultPenaltyOfGenericServerSurvivesPause` is the expected failure.

**Test:** `TestDefaultTokenLimitCoversAllAttempts`, `TestPresencePenaltySurvivesServerFailure`,
`TestStreamIsPinnedIfCutWouldResetSampler`, `TestDefaultPenaltyIsHandledWithoutSamplerProbe`, and
`TestServerTokenLimitCoversAllAttempts` on the real engines. `TestTokenLimitOfGenericServerCoversAllAttempts` is the
expected failure.
