# `settings show` could show outdated settings

**Found by** a model's reading of the code.

**Symptom.** A replica that was cut off answered without a confirmed change.

**Cause.** It read its local copy without a read barrier.

**Fix.** It waits for the barrier. The cost is a 503 while there is no majority.

**Tests.** `TestCutOffReplicaDoesNotShowOutdatedSettings`.
