# `lengthwise check` took a continuation's further requests for a second generation

**Found by:** a model's reading of the code, confirmed with a simulated server that buffers tool calls.

**Symptom:** One attempt had three log records with tokens, which the check counts as a violation.

**Cause:** The check of a continuation's start can send further requests, all with the attempt's number.

**Fix:** They now have the header `X-Lengthwise-Step`, which the simulated server logs. Two records of one attempt are
still a violation if their steps are equal or their servers differ. The first version stopped there, so a whole second
generation passed if it had another step number. Now only a continuation may have several steps with tokens, their
prefixes never shrink, and the steps of one prefix discard at most 32 tokens and one tool call.

**Test:** `TestRequestsOfOneAttemptAreNumbered` and `TestLegitimateBehaviorBreaksNoPromise`.
`TestEachViolationBreaksOnlyItsPromise` has six cases with steps, five of which the first version missed.
