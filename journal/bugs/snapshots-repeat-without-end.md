# A replica received snapshots without end

**Found by:** simulation, in 3 of 290 seeds that had links of 300 ms in every round.

**Symptom:** A restarted replica was not ready for as long as the leader kept committing. It installed one snapshot
after another.

**Cause:** The leader kept four times as much log during a transfer, and dropped that extension the moment the transfer
ended. After a transfer that outlasted the retention, the entries that follow the snapshot could thus be gone. These
seeds retain 1 s of log, and a transfer took 4.5 s. The default retention is 5 minutes or 1 GiB.

**Fix:** The log stops aging when a transfer begins, until the recipient has the entries that were added meanwhile.
After the transfer, that hold lasts at most as long again plus 10 s, so a stalled recipient cannot prevent
erasure. Keeping only the fourfold extension until then was tried first, and 9 of 12 runs still failed. The log's size
is still limited to four times its usual bound.

**Test:** `TestReplicaContinuesFromSnapshotThatOutlastsLogRetention`.
