# Rotating the cluster secret aborted the uploads of large bodies

**Found by:** a model-run test of the rotation.

**Symptom:** on links of 380 ms, 4 of 6 requests over 16 KiB got 503 just after the second step.

**Cause:** the bulk connections ended with the shared one that was replaced, and a new handshake on such links takes
most of the submission's time.

**Fix:** the replacement inherits the bulk connections and their calls, and opens new ones before it retires them. Other
connections are closed only when their key is no longer accepted, in the third step.

A sweep over the delay between two replicas' reloads also showed that their replacements could cross, which lost messages
and made the peer silent. Closing the old connection sooner did not cure that. The replica with the higher name now
abandons its dial when it answers the other's.

**Test:** `TestRotationFailsNoBulkCallOnSlowLinks`.
