# Directories from before an upgrade were not recognized

**Found by** a model-run test of [recovery numbers](unprovable-logs.md).

**Symptom.** After a finalized upgrade, two of five replicas started on their directories from before it while a third
was down. Twenty completed requests answered 404.

**Cause.** A replica raised its recovery number once, at its start, and not at all below cluster version 4.

**Fix.** It waits for that version.

**Test.** `TestDirectoriesFromBeforeUpgradeKeepCommittedEntries`.
