# Replies stayed paused without a server that could continue them

**Found by** a model-run test of an earlier fix, on real processes.

**Symptom.** One of two servers could continue replies, and it was drained. Short requests still preempted the replies on
the other server, and 11 of 16 stayed paused. That server had no free slot, because it was granted to them again and again.
A dead or ejected server had the same effect, and so had a cell without such a server beside one with it.

**Cause.** The cell counted the servers in service, and granted any of them when none could continue, so that the executor
would end the reply. The executor counted the listed servers, and so requeued it.

**Fix.**

- The engine pool learns which servers are draining, and which their cells report as down or ejected. While each of the
  others has failed its last probe, a new request is pinned, and so is a running reply that its cell wants to preempt. The
  executor decides that, because a sidecar does not know the other servers.
- A reply that a server could not continue moves to another cell, if there is one.

**Tests.** `TestNoReplyIsPreemptedWithoutContinuingServer`, `TestNoReplyIsPreemptedAfterNegativeResultExpires`,
`TestNoReplyStaysPausedAfterRemovalOfOnlyContinuingServer`, `TestReplyWaitsForRestartOfOnlyContinuingServer` and
`TestReplyLeavesCellWithoutContinuingServer`.

**Cost.** New requests are pinned meanwhile, so more of them get 429.

**Open.** Replies that are already paused or cut are still granted the other servers again and again, and block their slots
(`TestPausedRepliesBlockNoSlotWithoutContinuingServer`, `TestNoReplyStaysPausedBehindEjectedContinuingServer`). Two attempts
were undone, because each failed replies that had completed before:

- Ending such a reply after `max_pause`: `paused-reply-failed-before-server-returned.md`.
- Keeping it from the other servers until the continuing one returns: `text-reply-waited-for-dead-server.md`.

A fix needs the cell to know, for each server and each job, whether reasoning is involved.

Also, a server that was never probed counts as continuing, so a reply can be paused and then fail that server's
probe (`TestNoReplyIsPreemptedBesideUnprobedServer`). So does one whose negative result has expired, if no listed server is
out of service. Counting only verified servers cannot work while a server is probed only in the slot of a continuation:
after a drain of the probed server, a sound pool would preempt nothing, and so never verify another.
