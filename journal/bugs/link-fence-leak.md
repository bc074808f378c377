# A runner kept a record for every replica process

**Found by** a model's reading of the code.

**Symptom.** The memory of a replica or a sidecar grew by one record for each replica process that had ever connected.

**Cause.** The record refuses the late bytes of an abandoned connection. Those have no maximum age, so nothing removed it.

**Fix.** A replica numbers a connection only after the runner's greeting. So a record without a session is removed as soon
as no greeted connection is waiting for its `Hello`.

**Test.** `TestFenceIsKeptOnlyWhileAnEarlierConnectionCanArrive`.
