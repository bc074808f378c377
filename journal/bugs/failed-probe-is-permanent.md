# A failed probe outlived the repair of the servers

**Found by** a model-run test of the operator's tools.

**Symptom.** Servers that could not continue replies were restarted with correct settings, or replaced. The pool still
preempted nothing, so short requests got 429, and a server's crash ended ordinary streams in `server_lost`. A rolling
restart did not help, because each replica adopted the result of its peers.

**Cause.** Servers were probed again only before a continuation, and a pool with a negative result has none.

**Fix.** A server without a current negative result is probed in the slot of a reply that it has finished, so no slot
limit is exceeded. If it passes, its default penalties are probed too. The whole result goes to every replica, which
takes it only if it is newer than its own. A sidecar sends it in a new field of `ServerProfile`, and changes its own
profile only when a replica does. The same applies to a negative result for reasoning alone.

**Tests.** `TestRepairedPoolContinuesRepliesAgain` covers both channels, with and without sidecars.
`TestOnlyNewerResultEnablesContinuation` covers the adoption.

**Cost.** Nothing changes until one reply has finished on a repaired server. In a pool that cannot continue, the end of
one reply for each server waits for a probe every 5 minutes; `continuation: none` avoids that. A replica of commit 51a94f1
ignores the new result, so during an upgrade it fails a paused reply that it inherits in such a pool. A sidecar of that
commit repeats no probe.
