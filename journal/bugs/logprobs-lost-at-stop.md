# A token that a stop string cut had no logprobs

**Found by:** a model-run test with mock servers, after public reports about other gateways.

**Symptom:** With the stop string `\n` inside the token `.\n`, the final `.` had no entry.

**Cause:** The remainder of the chunk was stored as plain text.

**Fix:** The chunk is stored with only its text shortened.

**Test:** `TestTokenThatStopStringCutsKeepsLogprobs`.
