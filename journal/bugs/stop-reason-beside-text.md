# Messages reported `end_turn` for a matched stop sequence

**Found by:** a model-run test of the Messages API.

**Symptom:** If the server matched the stop sequence and its last chunk also had text, the client got `end_turn` and no
`stop_sequence`.

**Cause:** `stop_reason` moved to the result only from a chunk without output.

**Fix:** `stop_reason` and `matched_stop` always move to the result.

**Test:** `TestStopReasonBesideTextReachesResult`.
