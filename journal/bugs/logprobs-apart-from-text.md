# Logprobs that arrived apart from their text were lost or repeated

**Found by:** a model-run test with SGLang and vLLM.

**Symptom:** On SGLang with tools, a cut lost one token's logprobs, as did a Response before a call. On vLLM with a stop
string that resembles markup, a cut repeated several.

**Cause:** SGLang then sends the logprobs in the chunk after their text, which the gateway took for those of markup.
vLLM's text lags its logprobs by the length of the stop string.

**Fix:** On SGLang the two chunks become one event. On vLLM no position has matching text and logprobs, so the reply is
pinned.

**Test:** `TestLogprobsInNextChunkStayWithTheirText` and `TestLogprobsAheadOfTheirTextPinReply`.
