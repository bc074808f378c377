# A new cell resumed more replies than the KV cache holds

**Found by** a model's reading of the code.

**Symptom.** After a failover, 12 paused replies of 21,000 tokens each resumed on a server with a cache of 100,000.

**Cause.** A new cell grants slots before its first checks have read the cache sizes.

**Fix.** For its first 600 ms it resumes no paused reply that has slack, which is the cost. Starts and interrupted replies
do not wait, and neither do resumptions for a slower check. The cell preempts any excess once it knows the size.

**Test.** `TestNewCellResumesPausedRepliesWithinTokenBudget`.
