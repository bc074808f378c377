# A preemption failed a reply that contained `</think>`

**Found by:** a model-run test with vLLM.

**Symptom:** The reply ended in `attempts_exhausted` without any fault.

**Cause:** The chat template splits a message at that marker, and the gateway looked only for an opening marker at the
start of the text.

**Fix:** Either marker now pins the reply wherever it occurs, also across events and attempts. An unstreamed reply is
withheld instead.

**Test:** `TestTextThatStartsWithReasoningMarkerIsPinned`, and `TestParserStateSurvivesCutAtEveryEvent` on the real
engines.
