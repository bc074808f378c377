# A reply waits for a context that only a non-continuing server has

**Found by** a model's reading of an earlier fix, and reproduced in the simulation.

**Symptom.** A reply that needs the longest context is cut. The only server with that context has failed the continuation
probe. The reply was still `paused` after 12 minutes, and only `resume_timeout` ends it.

**Cause.** The scheduler excludes one server because it cannot continue, and the other because its context is shorter. The
cell grants a non-continuing server, so that the executor ends the reply, only if no server continues at all.

**Open.** No change was tried in code. Leaving such servers out of the longest context would send the reply to a shorter
context, where it would end with `length` and status 200, which is worse than a late error. An early error needs the cell's
grant and the executor's confirmation to consider context lengths per request.

**Test.** `TestReplyEndsIfOnlyNonContinuingServerHasLongestContext` is expected to fail.
