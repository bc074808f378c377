# A successor could not attach over slow links

**Found by** a model's reading of the code, and reproduced in the simulation.

**Symptom.** With 300 ms between replicas, SIGTERM to a leader ended its pinned reply in `server_lost`.

**Cause.** A connection to another replica's runner takes five round trips, and had 3 s. On links of 400 ms, its first
answer would also arrive only as its 0.8 s of silence ended.

**Fix.** That connection has 6 s, and its first answer gets a third of the handshake's duration in addition. A sidecar's
connection keeps 3 s, because a longer dial would delay the reconnection after a partition.

**Test.** `TestSuccessorAttachesToPinnedReplyOverSlowestLinks`.
