# Failing table writes kept a ready replica spinning

**Found by** a model's review of the simulation, and shown on real processes with a full file system.

**Symptom.** An idle replica used more than one core and stayed ready for over two minutes, until its watchdog ended it.

**Cause.** Pebble repeats a failed flush without delay, and the store only logged the failures.

**Fix.** A failed flush stops the replica, as a failed write of the log or of a pack file does. Until the database is
closed, its attempts are 100 ms apart. The cost is that a single transient failure of a flush now takes a restart.

**Tests.** `TestFailedTableSyncStopsStoreWithoutSpinning`. The simulation's failing disks fail table syncs again.
