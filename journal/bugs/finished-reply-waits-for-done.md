# A finished reply waited for a stall timeout

**Found by:** a model-run test with mock servers, after public reports about other gateways.

**Symptom:** If a server sent neither `[DONE]` nor a close after `finish_reason`, the result came after 2 s, 20 s with
tools, or 200 s with a schema.

**Cause:** Only stall detection ended such a stream.

**Fix:** The gateway closes it 250 ms after the last data, or after 2 s if no usage has arrived. Closing at once would
lose the fields that engines send after the usage.

**Test:** `TestFinishedReplyDoesNotWaitForDone`.

A first version took a running count for the usage, and lost a late one. `TestLateUsageFollowsRunningCounts` checks that.
