# Paused reasoning was retried without end

**Found by** a model-run test of the operator's tools, on real processes. It was a regression against commit 51a94f1.

**Symptom.** After a rolling restart to `continuation: prefill`, paused replies with reasoning neither continued nor ended,
and their attempts blocked the slots of healthy servers.

**Cause.** A prefix that the pool's policy refused was taken for a reply with a grammar on an unidentified engine, which is retried.

**Fix.** That retry applies only if the policy does not continue text. The reply ends in `continuation_unsupported`, as it
did in commit 51a94f1.

**Test.** `TestPausedReasoningEndsAfterItsContinuationIsConfiguredOff`.
