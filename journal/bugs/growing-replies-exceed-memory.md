# Growing replies could exceed the memory of a replica or a sidecar

**Found by** a model's reading of the documented limits.

**Symptom.** Every accepted reply could grow to 256 MiB at the same time. A replica that this killed left the same replies
to its successor.

**Cause.** `limits.max_live_bytes` only refused new requests, and nothing counted the output that a runner withholds.

**Fix.** Past that budget, a leader reads only the largest of its replies over 256 KiB. The others wait, with their output in
the engine, until memory is free again. A runner does the same past 64 MiB of withheld output. A takeover therefore adds
about one budget and one reply for each failed leader, and the inherited replies stop growing too. The reserve in the
memory bound covers one failed leader for each survivor, which is more than their mean share.

**Cost.** Past a budget, large replies finish one after another, and keep their slots meanwhile.

**Tests.** `TestGrowingRepliesStayNearLiveBytesBudgetAndComplete` and `TestOnlyOneLargeWithheldOutputGrowsPastTheBudget`.
