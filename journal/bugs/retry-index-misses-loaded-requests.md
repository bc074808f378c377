# A restarted replica attached no keyless retry to an older request

**Found by** a model-run test of restarts on real processes.

**Symptom.** An SDK's retry started a second generation if it reached a replica that had loaded the first request from a
checkpoint or a snapshot. A replica whose snapshot replaced the failure of a request gave that failure to a retry.

**Cause.** Only applied records filled and updated the index of retriable requests.

**Fix.** A load indexes its live requests. A finished request can be taken only from the replica that had its call, so a
retry that finds nothing within a minute of a load asks each peer, until it has answered, for its undelivered requests. Reading the last
minute's results from disk would have slowed every start, and asking for each retry would multiply the load of an overloaded
cluster. A retry also compares the stored result with the index. The index only proposes requests: the proofs that no other
call has one are unchanged.

The other users of applied records need no such fix. The learner only samples, the metrics count on the leader, and the
usage log documents the lines that a snapshot skips. The load already restored the keys and the body references.

**Cost.** One retry after a load waits for one call to each peer, for at most 1 s. A connected peer that fails that call
is asked again by the next retry, which `TestBackfillRepeatsFailedCall` checks.

**Open.** A peer of commit 1367318 or earlier has no such call, so its request that ended before the load is generated again.
`TestBackfillFindsFinishedRequestOfOldReplica` is expected to fail.

**Tests.** `TestKeylessRetryAttachesToLoadedRequest`, `TestKeylessRetryAttachesToLoadedRequestOfCrashedReplica` and
`TestKeylessRetrySkipsRequestThatFailedBeforeSnapshot` fail without the fix.
`TestKeylessRetryLeavesLoadedRequestOfWaitingCallAlone` checks that two calls share no reply.
