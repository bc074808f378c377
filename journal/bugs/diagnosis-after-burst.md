# The diagnosis asked for servers after a burst

**Found by** a model-run test of the dashboard.

**Symptom.** The headline asked for servers although the load fitted, and called longer short replies a burst of long
ones.

**Cause.** The test for a backlog used the last minute's arrivals, and failed on any refusal. The test for a burst used
only a ratio.

**Fix.** A backlog is judged by the last 10 s, and a burst needs long or paused replies.

**Tests.** `TestDiagnosisBlamesActualCause`.
