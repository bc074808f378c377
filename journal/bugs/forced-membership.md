# `--force-members` hung, repeated cluster IDs, and outlived its start

## How it showed

A model-run test of the operator's tools found the first two and the last, and a model's reading of the code the others.

1. One start with a mistyped list made the correct recovery hang.
2. A second use with the same names was silently ignored, unless a start without the flag lay in between.
3. Two restores of one backup had the same cluster ID, so sidecars refused the second one's terms.
4. A flag that stayed on the command line replaced the recovery rule at every later start.
5. Survivors that were a majority of the old membership could elect a leader under it, and diverge from the others.

## Cause

Each survivor hashed the old ID and its own list into a new ID, and stored that before it had heard anyone. While the
flag was present, the reports of the named replicas were sufficient, whatever the membership had become.

## Fix

The survivors report their lists under the old ID, and store nothing. Once all lists agree, the first by name draws a
random ID, which the others adopt. A member that is running with its data, and that the list omits, ends the start,
because its entries would be lost needlessly. A survivor does not campaign under a membership from before the forced one.

Once the membership has changed again, the same flag has no effect, and the recovery rule applies. If that cannot
finish within 10 s, the replica exits and says how to force again: with one start without the flag.

Forcing again without that step was rejected. A restore of a backup and a forgotten flag after a stop of the whole
cluster have the same disk, the same command line and the same silent peers, and in the second case forcing would split
the cluster. The runbooks now end with a restart without the flag, so the step is rarely needed.

A model-run test of this fix found two mistakes in it. On slow links, 2 s were too few to hear an omitted member, so a
replica that neither reports nor refuses connections now gets 7 s. And a cluster in which an earlier release had raised
the generation without forcing anything elected nobody after the upgrade, so that wait applies only to the new kind of
identity. A replica that discards damaged data also drops a forgotten flag, which used to end its process.

## What the overrides lose

Each shard continues from a copy that has every entry that any survivor knows to be committed, and otherwise from the
most advanced log. `TestForceKeepsEntriesBesideIncompleteSurvivor` checks that with a learner or an empty member among
the survivors. `--assume-intact-log` still takes its vote floor from every peer that answers within 2 s. Both therefore
lose only entries that no running replica holds.

## Tests

`internal/cluster/replication/forced_identity_test.go`.
