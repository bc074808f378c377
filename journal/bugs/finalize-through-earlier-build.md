# `upgrade finalize` reported success through a replica of an earlier build

**Found by:** a model's reading of the operator's commands.

**Symptom:** the command exited with 0, and the cluster version stayed at 3.

**Cause:** the answering replica compares the cluster version with its own latest one.

**Fix:** the command also compares the answer with the latest version of its own build.

**Test:** `TestFinalizeThroughEarlierBuildFails`.
