# A reply was preempted on a drained server whose context no other had

**Found by** a model-run test of the core, on real processes.

**Symptom.** A reply of 2,000 tokens ran on the only server with a long context, and that server was removed. Load on the
others, or a passing slowdown, preempted it. It then ended in `length` after 980 tokens. After a drain it stayed paused.

**Cause.** Neither the choice of a victim nor an eviction asked whether the reply could return to its server.

**Fix.** The jobs of a draining or removed server count as pinned while no server in service is known to have as long a
context. That ends with the attempt or with `server add`. A new cell may not know the length of a removed server, and
then treats it as the longest.

**Test.** `TestReplyFinishesOnDrainedServerWithLongestContext` covers both triggers and both commands, also after a change
of the cell's host.

**Cost.** Such a drain lasts until these replies end, however slow the server is. A reply that loses its attempt there,
or was already paused, still has only the remaining servers.
