# A start with a damaged index deleted every result

**Found by** a model-run test of storage.

**Symptom.** After one inverted bit in the MANIFEST, or the loss of its marker, a start deleted all tables and pack
files, and then logged that the data was kept.

**Cause.** Pebble takes an invalid record for the end of the MANIFEST, and a directory without a marker for a new
database. It deleted the tables that it no longer knew, and the store did the same with pack files and generations. Only
then did the log show that the state was too old.

**Fix.** The store opens read-only, and becomes writable once the log has been checked against it. Postponing only the
removal of pack files would not do, because a writable Pebble deletes tables as it opens. The cost is a second opening
of the database; the log is still read once.

A model's reading of the code found a related case: the peers' reports of intact data do not cover body chunks, so a
replica could discard the only copy of one. Waiting for the peers' chunks could deadlock with a holder whose ports are
closed. The replica keeps its body store instead, whose chunks verify themselves.

**Tests.** `TestStartWithDamagedIndexChangesNoFile` and `TestReplacementOfDataKeepsOnlyCopyOfBody`.
