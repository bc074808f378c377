# A large reply failed if its runner crashed between two parts

**Found by** a model-run test of the [division of large output](oversized-log-entry.md), on real processes.

**Symptom.** An unstreamed reply of 40 MB ended in `server_lost` when its leader was killed 0.7 s after the generation.
Commit 51a94f1 generated it again.

**Cause.** Each committed part was visible at once, and no attempt can continue from the end of one.

**Fix.** From cluster version 4 on, a `Stage` record precedes the first part. Readers see the parts only after the result
or a closing `Stage`, and the end of the attempt or a failure discards them. A new leader attaches after the staged parts.
The store keeps every byte, and the summary lists the ranges that a subscription omits. Truncating the output was not
chosen: replicas checkpoint at different entries, and both eviction and repair rely on stored output that only grows.

**Cost.** Discarded parts stay on disk until the result expires. A replica that reads such a request loads them too, and
makes one copy of the visible output. Below cluster version 4 the parts still pin the reply, because commit 51a94f1 must
be able to read the log.

**Tests.** `TestLargeWithheldOutputOnPlainServerSurvivesCrashBetweenParts`,
`TestStreamShowsNoPartOfLargeCallThatIsGeneratedAgain` and
`TestReadersSeeOnlyPublishedOutputAcrossCheckpointsRestartsAndRepairs`.
`TestLargeOutputSurvivesCrashBeforeUpgradeIsFinalized` is expected to fail.
