# A stopping replica forgot which servers were down

**Found by** a model-run test of an earlier fix, on real processes.

**Symptom.** The only server that continued replies was down. SIGTERM to a replica preempted 4 of 4 replies on the other server.

**Cause.** Only the sessions of a replica's shards learn of failed servers. After it had transferred them, it stored an empty list.

**Fix.** A replica without a shard keeps its last list.

**Test.** `TestStoppingReplicaFinishesReplyWhileOnlyContinuingServerIsDown`.

**Cost.** That list can be stale. If the server has returned, the replica waits for replies that could have moved. If it
fails after the transfer, a reply can be preempted, and then waits for that server.
