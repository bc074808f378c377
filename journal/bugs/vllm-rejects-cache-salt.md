# With API keys, vLLM's engine V0 would have rejected every request

**Found by:** a model-run review. It was confirmed in vLLM's source and with a mock, not on such a server.

**Symptom:** Every request of a caller with an API key fails with 400. The release 51a94f1 sent no salt of its own.

**Cause:** Releases of vLLM that have both `cache_salt` and the engine V0 reject that field on V0. The gateway repeated
a request without its salt only on a `generic` server. vLLM 0.36.0 accepts the gateway's 64 hexadecimal digits.

**Fix:** The request is repeated without the salt on vLLM too. Such a server shares its prefix cache among callers if
that cache is switched on.

**Test:** `TestVLLMThatRejectsCacheSaltServesCallers`.
