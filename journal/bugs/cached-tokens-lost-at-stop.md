# A matched stop string lost the count of cached tokens

**Found by:** a model-run test with mock servers, after public reports about other gateways.

**Symptom:** The reply and the usage log had no cached tokens, although the server had reported 960.

**Cause:** The gateway closes the connection at the match, before the final usage. Later chunks overwrote vLLM's first
one, which has the count, and llama.cpp's count in `timings` was not used.

**Fix:** The parser keeps the last count that it has seen.

**Test:** `TestCachedTokensSurviveMatchedStop`.
