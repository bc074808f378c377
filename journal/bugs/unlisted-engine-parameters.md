# A cut restarted a reply with an engine's own parameters

**Found by:** a model-run test with SGLang, and a model's reading of the engines' request types.

**Symptom:** With `input_ids`, each cut started the answer again. With llama.cpp's `n_predict`, a continuation could
pass the limit.

**Cause:** The lists of parameters that a cut affects lacked these names.

**Fix:** The lists now have the names from the request types of vLLM 0.36.0 and SGLang 1.0.1, and from llama.cpp b9222.
A list of allowed names would instead pin every request with a harmless unknown field.

**Test:** `TestEngineSpecificParametersPreventPreemption` and `TestTokenLimitAliasCoversAllAttempts`.
