# On SGLang, a JSON answer that quotes the opening marker fails after a cut (open)

**Found by:** a model-run test with SGLang.

**Symptom:** After a cut in its reasoning, such an answer ends in `server_lost` if it is streamed or has logprobs. Commit
1367318 completed the same replies, so this is a regression of 729acce.

**Cause:** `continuePastQuotedMarkers` and `separateReasoning` fail where the gateway used to relabel the output.

**Open:** No fix has been tried.

**Test:** `TestMarkerQuotedInStreamedJSONSurvivesCut` is expected to fail.
