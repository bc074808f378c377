# A caller could confirm another caller's prompt through the prefix cache

**Found by:** model-run tests with two callers.

**Symptom:** A second caller who sent the first one's prompt got 960 cached tokens. With a computed `cache_salt`, the
request also went to the server that held that prompt.

**Cause:** The servers did not know the caller, and the scope of the placement hashes was an invertible hash.

**Fix:** The scope is a SHA-256 hash of the caller and the client's salt, and the server receives it as `cache_salt`.
Callers therefore no longer share cached prompts, and the caches are cold once after the upgrade. llama.cpp has no such
parameter.

**Test:** `TestCacheSaltSeparatesCallers` and `TestChosenSaltDoesNotMatchAnotherCaller`.
