# A disconnect was shown as a preemption

**Found by** a model-run test of the dashboard.

**Symptom.** The timeline and the list of paused requests said "preempted" in an idle pool.

**Cause.** The log had one stop reason for both.

**Fix.** The stop record has a flag, and both show `client_disconnected`. The request's preemption count, which the metrics,
traces, usage log and API report, omits such a stop. Earlier releases ignore the flag, so a leader sets it only from
cluster version 4, which keeps the count the same on all replicas.

**Tests.** `TestDisconnectIsNotShownAsPreemption` and `TestDisconnectIsNotCountedAsPreemption`.
