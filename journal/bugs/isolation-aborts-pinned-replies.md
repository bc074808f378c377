# A replica that lost a route aborted healthy pinned replies

**Found by** a model-run test on real processes.

**Symptom.** A replica lost its route to one pool for 4 s, and a pinned stream of another pool ended in `server_lost`.

**Cause.** A replica that is cut off from the servers aborted every attempt that it held for another leader. That moves a
continuable reply, but can only fail a pinned one.

**Fix.** It aborts a pinned attempt only after 200 s of isolation without output. The stall timeout alone would take
2,000 s, because the server goes on generating for the other replicas.

**Cost.** If the route does not return, the error arrives after 200 s instead of 2 s.

**Test.** `TestIsolatedReplicaKeepsPinnedReplyWhileItCanComplete`.
