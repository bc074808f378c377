# The usage log billed the prompt of a rejected request

**Found by:** a model-run test of the operator's tools.

**Symptom:** A request that got 400 had 125,004 input tokens, and no line ever had `input_estimated`.

**Cause:** The log recognized a request that was cut off by its missing usage, but the executor gives every failure an
estimated one.

**Fix:** The log decides by the failure and the number of output tokens.

**Test:** `TestFailedRequestIsBilledOnlyWithOutput`.
