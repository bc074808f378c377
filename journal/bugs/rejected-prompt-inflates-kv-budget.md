# One rejected prompt inflated a server's KV cache budget

**Found by:** a model-run test of the scheduler on real processes.

**Symptom:** a server with a cache of 100,000 tokens then ran contexts of 240,000.

**Cause:** the budget adds the cell's own count to the free tokens, and that count included a prompt that the engine
never held. The next reading waited for half of the inflated budget.

**Fix:** inputs without a token cannot raise the budget above the cache's size, and the load is read again from half of
that size.

**Test:** the third case in `internal/scheduling/cell/testdata/recovery` (`TestScenarios`).

The corrected budget exposed a second effect: the rejected prompts had also raised the mean footprint, which then left
the server one usable slot. A prompt that no cache holds no longer counts as load
(`TestPromptThatNoCacheHoldsDoesNotBlockSlots`).
