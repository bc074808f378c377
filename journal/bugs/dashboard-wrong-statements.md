# The dashboard contradicted itself and its manual

**Found by** a model-run test of the dashboard.

**Symptom.** "No request ended" stood beside "60 failed", and the headline omitted that half of the servers were
draining.

**Cause.** The list holds only complete replies, and the comparison excluded exactly half.

**Fix.** The text says what the list holds, and the headline covers half.

**Tests.** `TestDiagnosisBlamesActualCause` and `cluster.test.mjs`.
