# A checkpoint resumed Apply before it had freed memory

**Found by:** repeated runs of `TestCatchUpHoldsBoundedMemory`, which failed in about one of 12 on busy cores.

**Symptom:** A replica that caught up held three times the backlog's threshold in results. The bound is twice.

**Cause:** `releaseCaptured` lowered the backlog, which resumed `Apply`, and only then competed with `Apply` for the
shard's mutex to remove the written results from memory.

**Fix:** The backlog falls after the removal.

**Test:** `TestBacklogFallsOnlyAfterResultsLeaveMemory`, which fails in every run without the fix.
