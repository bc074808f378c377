# Changing or missing IDs split and merged tool calls

**Found by:** a model-run test with mock servers, after public reports about other gateways.

**Symptom:** A call whose ID changed between fragments became several calls, some without a name. Two calls of one
function without IDs became one with invalid JSON.

**Cause:** Only IDs and names marked the start of a call.

**Fix:** The parser of a server's stream also looks at whether the previous arguments are complete, and stores only a
call's first ID. Stored output is read by the old rule, so that its replay does not change.

**Test:** `TestCallBoundariesSurviveUnstableIDs`.

A first version merged a call without arguments with the next call of its function. A whole call with a new ID now stays
separate, unless the function has required parameters.
