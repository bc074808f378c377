# A repaired record was damaged again after a restart

**Found by** seed 29 of the simulation, once it combined damage with the loss of a majority.

**Symptom.** A replica repaired a damaged result and served it. It then lost power while its peers lost their disks, and
the result answered 503 for good.

**Cause.** The state database has no log of its own, and a repair was flushed only by the next checkpoint, up to 15 s
later. Other unflushed changes are replayed from the Raft log, but a repair is not in it.

**Fix.** Each batch of repairs flushes the database. That costs one flush per batch.

**Test.** `TestRepairedResultSurvivesLossOfPowerAndPeers`.
