# A restore lost its report of a missing record

**Found by** a full run of CI, in which `TestSnapshotSurvivesDamagedResult` failed. It did so in 1 to 2% of runs.

**Symptom.** A replica that had received a snapshot with a missing record did not fetch that record until a client read
it and got 503.

**Cause.** The restore reported the record while the previous generation was still active. The repair inspected that
generation, found nothing wrong, and removed the report. A read's report that arrived between the inspection and the
removal was dropped as a duplicate, which is what failed the test.

**Fix.** The restore reports after it has activated the new generation, and a request that is reported during an
inspection stays in the list.

**Tests.** `TestRecordMissingFromSnapshotIsRepairedWithoutRead` and `TestDamageReportedDuringInspectionStaysPending`.
