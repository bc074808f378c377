# Usage was inexact after a cut (partly open)

**Found by:** a model's reading of the code, and a comparison of cut and uncut replies on the real engines.

**Symptom:** Merged chunks raised the count, and a cut before the usage chunk lowered it by one. `reasoning_tokens` was
an estimate, was missing after a cut at the token limit, and was 1 after a stop string in vLLM's reasoning.

**Cause:** A running count includes tokens that the server still withholds. The log stores one count for both channels,
and the fast path for chunks reads only the total. A server without running counts reports its final token only in the
usage.

**Fix:** The surplus is subtracted; it equals the shortfall of the continuation's prompt. vLLM and SGLang tokenize the
prefix's reasoning when the reply ends, with the markers on SGLang, which counts them. That is one more request for such
a reply. On other servers the count is exact if each event has one token.

The rest cannot be fixed. Servers that do and do not count the final token send the same bytes before their usage, and a
`generic` server has no known tokenizer.

**Test:** `TestRegeneratedTokenIsCountedOnce`, `TestUsageIsExactAfterCut`, `TestReasoningTokensReachStopString`, and
`TestCutAtEveryEventGivesExactReply` on the real engines. `TestLostUsageWithoutRunningCountIsExact` is the expected
failure.
