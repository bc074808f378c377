# vLLM's engine V0 shares its prefix cache among callers (open)

**Found by:** a model-run review of the [fix for a rejected salt](vllm-rejects-cache-salt.md). It was not tried on
such a server.

**Symptom:** With that engine's prefix cache switched on, a cache hit can confirm another caller's prompt.

**Cause:** The engine rejects `cache_salt`, and the gateway repeats the request without it.

**Not fixed.** Keeping the salt was the earlier behavior, and failed every request with an API key, even with the cache
switched off. A salt in the prompt's text would change the reply. Switching the prefix cache off avoids the bug.

**Test:** `TestVLLMThatRejectsCacheSaltSeparatesCaches` is expected to fail, with a mock that rejects the field.
