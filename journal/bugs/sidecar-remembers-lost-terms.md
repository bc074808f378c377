# Sidecars refused a cluster that had recovered from one disk

**Found by** a model-run test of the operator's procedures.

**Symptom.** Two replicas lost their disks after elections that the third had missed. The cluster recovered, but none of 60
new requests completed.

**Cause.** The cluster continued from the survivor's lower terms under the same ID, so the sidecars took each leader for a
deposed one.

**Fix.** A refusal carries the sidecar's term. The leader steps down into it, as for any Raft message of a higher term, and
the next election passes it. Letting a sidecar forget terms was not chosen, because a leader that resumes after a long
pause could then start attempts.

**Cost.** One election for each affected shard. A faulty sidecar can cause elections, and a step is limited so that it
cannot use up the terms. A sidecar of commit 51a94f1 sends no term, and must be restarted.

**Test.** `TestSidecarServesClusterThatHasLostItsLatestTerms`.
