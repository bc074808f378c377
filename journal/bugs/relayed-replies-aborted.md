# A cut link between two replicas ended relayed pinned replies

**Found by** a model-run test of the scheduler.

**Symptom.** Streams ended in `server_lost` with "cut off from the servers", although the replica reached them.

**Cause.** The runner aborted its relayed attempts whenever the replica was isolated, which includes the silence of a
cell's host.

**Fix.** It does so only when the replica is cut off from the servers.

**Test.** `TestRelayedReplySurvivesCutLinkToCellHost`.
