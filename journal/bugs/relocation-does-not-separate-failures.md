# Failures added up across a relocated attempt

**Found by** a model-run test of the core.

**Symptom.** With `max_attempts: 2`, a reply ended in `attempts_exhausted` after two cuts that lay 1,000 tokens apart.

**Cause.** Only a failed, preempted or orphaned attempt reset the count. The attempt between the cuts had stalled alone
and was moved, which ends it as `SERVER_BUSY`.

**Fix.** 256 tokens reset the count in such an attempt too, from cluster version 4 on.

**Test.** `TestRelocationAfterLongOutputSeparatesFailures`.
