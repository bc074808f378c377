# The chart of outcomes omitted refusals

**Found by** a model-run test of the dashboard.

**Symptom.** It showed none while calls got `too_many_connections`.

**Cause.** Those calls have no model, and the chart used the counts of the pool.

**Fix.** The chart adds them, like the figure above it.

**Tests.** `TestDiagnosisOfReplicaLimit`.
