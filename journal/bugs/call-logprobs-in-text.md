# A Response's text had the logprobs of the following tool call

**Found by:** a model-run test of the Responses API.

**Symptom:** The logprobs of `Let me check.` ended in the token `get_time`.

**Cause:** The renderer gives the logprobs of every stored chunk to the text.

**Fix:** For a Response, the logprobs of calls and their markup are no longer stored. A change of the renderer would
change the replay of stored streams.

**Test:** `TestTextLogprobsExcludeCalls`.
