# A second cluster made sidecars refuse a rollback

**Found by** a model-run test of the sidecar's reversed handshake.

**Symptom.** An empty founder briefly ran as a second cluster during an upgrade that was not finalized. After the
rollback, every server was down until its sidecar restarted.

**Cause.** The second cluster was founded at version 4, and a sidecar applied one cluster's finalization to all.

**Fix.** A replica also sends its cluster's founding ID. A sidecar refuses protocol version 1 only if every cluster that
it has seen is finalized, and ignores a finalization while a connection of version 1 is open. The cost is that a sidecar
that has seen a cluster which is never finalized shows its key to strangers until it restarts.

**Test.** `TestSecondClusterDoesNotPreventRollbackOfFirst`.
