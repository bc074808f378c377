# A request without an intact copy never ended

**Found by** the simulation, which then stopped combining damage with a lost majority.

**Symptom.** After a leader change, a live request stayed unfinished for good if it was damaged on every replica, or if
only a lost voter might have had one of its chunks.

**Cause.** The new leader waited without limit for the repair.

**Fix.** The pool's `resume_timeout` bounds both waits. A missing chunk ends the request in `resume_timeout`, and a
damaged record in `request_damaged`. A replica that cannot read the output returns that failure without it. The wait for
a damaged record starts again with each leader, because the previous one may have had no trouble reading it.

**Tests.** `TestUnreadableRequestEndsAfterResumeTimeout`. The simulation combines damage with a lost majority again.
