# A reply that had begun could wait for ever

**Found by** a model's reading of the documented limits.

**Symptom.** A reply stayed `paused` if no usable server returned, and a pinned one on a very slow server had no deadline.

**Cause.** Only a request without a token had a timeout.

**Fix.** A pool's `resume_timeout`, one hour by default, bounds the wait for another slot, and its `generation_timeout`, 24
hours, the whole request. Both use the shard clock, so a leader change does not restart them and a cluster's downtime
does not count.

**Tests.** `TestReplyWithoutServerEndsAfterResumeTimeoutDespiteLeaderChange` and
`TestPinnedReplyOnSlowServerEndsAfterGenerationTimeout`.
