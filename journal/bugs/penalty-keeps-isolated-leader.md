# A leader without servers kept its shards after its peers had been slow

**Found by:** simulation seed 42024, in every run.

**Symptom:** A leader was cut off from all servers and kept its shards for 17 s, so queued requests ended in
`start_timeout`. Both other replicas were healthy, but their disks had been slow a little earlier.

**Cause:** A replica takes no shard for 30 s after a slow disk or repeated pauses, and that also applied to the shards
of a replica that cannot serve at all.

**Fix:** Once its syncs are fast and its pauses have ended, such a replica is a fallback for the rest of that time. It
takes only the shards of an excluded replica, and only if no eligible one does.

**Test:** `TestIsolatedLeaderYieldsToReplicasWhoseDisksWereSlow`.
