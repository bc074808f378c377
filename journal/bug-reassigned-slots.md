# A reload gave away slots that running replies still held

**Found by:** a model-run test of the operator's tools on real processes.

**Symptom:** a reload put a sidecar before a busy engine, moved it to another pool, divided its slots between two pools,
or took one of two pools off a sidecar. Requests for that engine were then accepted and ended in `start_timeout`.

**Cause:** the replies kept their slots, which the new owner counted as free and could not preempt. A sidecar also
counted them against the remaining pool's slots.

**Fix:** at each tick, a cell preempts the replies that exceed its pool's slots on a shared engine, provided that one of
its servers can continue them. An engine counts as shared if another pool lists its URL, or if it was removed and a
server of the other kind, plain or sidecar, has the same hostname. Other removed servers finish their replies as before.

**Test:** `TestReloadFreesReassignedSlots`.

**Cost:** one pause for each such reply, also if the same hostname belongs to another engine.

## Still open

`TestRequestSurvivesReassignmentOfPinnedSlots` shows the first of these cases.

- Pinned replies cannot be preempted. The new owner would have to withhold their slots, but it can be another cell on
  another replica, and cells exchange no messages. For a pool that leaves a sidecar, keeping the previous sum of slots
  was considered and rejected: pools are configured one by one, so a transient sum could exceed the engine's slots and
  weaken the sidecar's limit for good.
- The replies of a removed pool, or of a cell without a healthy server, have nowhere to continue and keep their slots.
- Two URLs of one engine are not recognized if their hostnames differ, or if both are of the same kind.
