# A snapshot's dead recipient delayed the erasure of deleted text

**Found by:** a model-run test on real processes, of the fix for [repeated
snapshots](snapshots-repeat-without-end.md).

**Symptom:** A healthy replica's log still had a prompt 634 s after its deletion.

**Cause:** After a transfer, the log did not age until its recipient had caught up, or for another five minutes. That
also applied if the transfer had taken under a second and the recipient had died.

**Fix:** The hold ends once the recipient has been silent for 10 s, and at the latest after the transfer's duration plus
10 s.

**Test:** `TestEntryLeavesTheDiskOnTimeAfterASnapshotsRecipientCrashes`.
