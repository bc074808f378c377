# Retention omitted an outage of all replicas

**Symptom.** A result with `store: false`, which is kept for 2 minutes, was still readable after all replicas had been
stopped for 4 minutes.

**Cause.** Only a running replica could tell a new leader how much time had passed. The wall clock cannot: after a power
loss, a long outage and a wrong clock look the same, and an early expiry loses results and keys.

| Option | Result |
| --- | --- |
| Add the outage to the shard clock, as for the loss of a majority | Rejected. Every queued request would end in `start_timeout` after a restart of all replicas, which is how this release is installed. |
| Store the time in the sync marker | Rejected. One time for the whole replica does not show whether a shard has had a leader since. |
| Save each shard's clock with the machine's boot clock, and count the outage only towards retention | Chosen. |

Each replica overwrites a small file twice a second, without a sync. A new leader uses the file only within the same boot,
and only if no later leader has continued the shard's clock, whose results would otherwise expire early. It then begins
its term with an `Outage` record. A start with `--force-members` deletes the file, so the age of a backup does not count.

**Limit.** After a restart of the machine, or on a leader whose file is older than the shard's last term, results expire
late by the length of the outage. That is the safe direction.

**Tests.** `TestResultExpiresWhileAllReplicasAreDown`, `TestOutagesOfAllReplicasCountOnceTowardsRetention` and
`TestPowerLossOfAllReplicasExpiresNoResult`.
