# A restart forgot a record that a snapshot had lacked

**Found by** a model-run test of storage.

**Symptom.** The replica never fetched the record, no metric showed it, and the first read answered 503.

**Cause.** The pending repairs were only in memory, and a scrub reads files, of which none holds a missing record.

**Fix.** Each start scans the index for missing records, in the background. A stored list would save that scan, but would
not cover the data of the previous release.

**Test.** `TestRecordMissingFromSnapshotIsRepairedAfterRestart`.
