# Failures thousands of tokens apart exhausted the attempts

**Found by** a model-run test on real processes.

**Symptom.** Five short network interruptions, 1,000 tokens apart, ended a report in `attempts_exhausted`.

**Cause.** Only a preemption or a leader change reset the count of consecutive failures, and a pool with free slots has neither.

**Fix.** A failure after 256 tokens of its attempt starts a new count. One token does not suffice, because a request that
crashes servers just after its prefill would go through the whole pool. The leader marks the stop record, so that the replicas
count alike. It does that from cluster version 4 on, so the old rule holds until an upgrade is finalized.

**Cost.** A request that makes every server fail after 256 tokens or more is bounded only by its length, unless
the servers crash; see distant-crashes-pass-through-pool.md.

**Test.** `TestOnlyFailuresWithLittleProgressExhaustAttempts`.
