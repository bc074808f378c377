# A reload gave away slots that running replies still held

**Found by:** a model-run test of the operator's tools on real processes.

**Symptom:** a reload put a sidecar before a busy engine, moved it to another pool, divided its slots between two pools,
or took one of two pools off a sidecar. Requests for that engine were then accepted and ended in `start_timeout`.

**Cause:** the replies kept their slots, which the new owner counted as free and could not preempt. A sidecar also
counted them against the remaining pool's slots.

**A fix that was undone:** at each tick, a cell preempts the replies that exceed its pool's slots on a shared engine, provided that one of
its servers can continue them. An engine counts as shared if another pool lists its URL, or if it was removed and a
server of the other kind, plain or sidecar, has the same hostname. Other removed servers finish their replies as before.

It freed the slots in all five cases, but a model-run test of it found a worse bug. A preempted reply cannot return to
a server that its pool no longer owns. If the remaining servers had a shorter context, it was truncated with status 200,
and if they could not continue it, it failed. Another attempt must require a verified server with at least that context.

**The fix:** the [catalog](../catalog.md) withholds from the new owner as many slots as the log shows attempts of former
owners. While those hold all slots, new requests get 429.

**Tests:** `TestReloadFreesReassignedSlots` and `TestRequestSurvivesReassignmentOfPinnedSlots`. A request that was already
queued can still miss `max_wait` if long replies hold every slot of its pool, so
`TestQueuedRequestSurvivesReassignmentOfAllSlots` is expected to fail.

## What preemption cannot fix

- Pinned replies cannot be preempted. The new owner would have to withhold their slots, but it can be another cell on
  another replica, and cells exchange no messages. For a pool that leaves a sidecar, keeping the previous sum of slots
  was considered and rejected: pools are configured one by one, so a transient sum could exceed the engine's slots and
  weaken the sidecar's limit for good.
- The replies of a removed pool, or of a cell without a healthy server, have nowhere to continue and keep their slots.
- Two URLs of one engine are not recognized if their hostnames differ, or if both are of the same kind.
