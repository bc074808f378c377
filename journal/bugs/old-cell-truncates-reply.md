# A replica of commit 51a94f1 truncates replies before the longest server has started

This bug is open.

**Found by** a model-run test of an earlier fix, on real processes.

**Symptom.** One server has a context of 400, and the other, of 4,000, starts about 20 s after the cluster. With a replica
of 51a94f1 as the cell's host, all 12 replies ended in `length` after 380 of 600 tokens. So did they with only such
replicas. With a new host, only the 8 replies of the old leaders did.

**Cause.** A leader of that release takes every `length` as the result. Its cell reports neither the context lengths nor
that one is missing, so a new leader cannot tell this pool from one with equal contexts.

**Attempt.** A new leader took the lengths of such a cell as pending. Its 8 replies then completed, but only after 97 to
101 s, because nothing ends that wait before `maxEndDeferral`. The 4 replies of the old leader were still truncated. The
same wait would apply to every reply that fills its context during the upgrade of any pool, so the change was dropped.

**Test.** `TestOldReplicaTruncatesNoReplyBeforeLongestServerStarts` is expected to fail.
