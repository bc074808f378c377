# Requests started late after their leader was cut off from the servers

**Found by** simulation seed 41688.

**Symptom.** In 9 of 22 runs, accepted requests started after 10.3 to 14.3 s.

**Cause.** A new leader gave no waiting time to an attempt that it inherited. If that attempt ended without a token, the
request went to the end of the queue, with a new `max_wait`. Also, the cell reused the slots of the attempts that the
isolated replica aborted, although the servers had not seen those connections close.

**Fix.** An inherited request without a token keeps the deadline of its acceptance. The aborted attempts count as orphans,
at the cost of a backoff of 1 s before their slots are tested. That alone left 4 of 24 runs failing. With both, 30 of 30
passed. An attempt that the replica closes before it has detected its isolation is still not counted as an orphan.

**Tests.** `TestInheritedAttemptWithoutTokenKeepsStartDeadline` and `TestSlotOfReplicaCutOffFromServersIsWithheld`.
