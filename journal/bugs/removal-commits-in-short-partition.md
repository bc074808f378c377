# A short partition completed a removal that waited for pinned replies

**Found by:** a model-run test of the core.

**Symptom:** a stream with `n: 2` ended in `server_lost` when its replica lost its peers for 2.5 s during `replica
remove`.

**Cause:** the removal waited only for a member that was reachable and current at that moment.

**Fix:** it waits for 5 s after the member was last current, which is what a pinned reply survives. Removing a replica that has just failed takes that much longer.

**Test:** `TestRemovalKeepsPinnedReplyThroughShortPartition`.
