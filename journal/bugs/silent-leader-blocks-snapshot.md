# A leader that fell silent during a snapshot stopped its shard for 10 s

**Found by** a model-run test that froze the sender.

**Cause.** The recipient refused the new leader's snapshots until the old transfer timed out. A deposed leader cancels
its transfers, but a silent one cannot.

**Fix.** The recipient ends a transfer once its own term is later than the sender's.

**Test.** `TestSnapshotOfSilentLeaderDoesNotBlockItsSuccessor`.
