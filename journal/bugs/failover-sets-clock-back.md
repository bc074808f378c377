# A failover set the shard clock back

**Found by** seed 7133 of the simulation, and shown on real processes.

**Symptom.** On slow links, queued requests started up to 1 s after `max_wait` when their leader failed.

**Cause.** A replica anchored the shard clock at the time at which it applied an entry. A successor applies the last
entries only after the election, so the time without a leader was lost.

**Fix.** Within a term, the anchor advances by at most 1% more than the clock does. An anchor that could only move
earlier would accumulate drift, and expire results early. A new term resets it, because a restarted leader's clock can
be behind.

**Tests.** `TestLateEntryDoesNotSetClockBack` and `TestClockFollowsSlowerLeader`.
