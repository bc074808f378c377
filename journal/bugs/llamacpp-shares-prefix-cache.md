# Callers shared the prefix cache of llama.cpp

**Found by:** a model-run test with two callers.

**Symptom:** A cache hit confirmed another caller's prompt.

**Cause:** llama.cpp b9222 has no `cache_salt`.

**Fix:** With API keys, llama.cpp gets `cache_prompt: false`, whatever the client sends.
llama.cpp's source reuses a slot's tokens only with that flag. Hiding `cached_tokens` would have left the time to the
first token. The cost is a whole prefill for every turn and every continuation.

**Test:** `TestLlamaCppSeparatesCachesOfCallers`, and `TestCallerGetsNoCacheHitFromAnother` on the real engines.

Sending the flag to `generic` servers was undone, because a strict one would reject every request.
`TestLlamaCppBehindGenericServerSeparatesCaches` is the expected failure.
