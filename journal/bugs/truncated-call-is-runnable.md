# A truncated tool call was reported as runnable

**Found by:** a model-run test with mock servers, after public reports about other gateways.

**Symptom:** A reply that ended with `stop` inside a call's arguments, or after only its name, got `tool_use`,
`tool_calls` or a completed call. With `n` above 1, only the first choice's reason was corrected at all.

**Cause:** The correction treated `stop` as harmless, although Messages and Responses derive their reason from the
presence of calls. It examined only the last call of choice 0.

**Fix:** One function now corrects every choice. An unclosed bracket or string in any call gives `length`, and so does a
call that lacks arguments which were due.

**Test:** `TestTruncatedCallOfEveryChoiceEndsWithLength`.
