# A sidecar with a revoked secret kept receiving prompts

**Found by** a model-run test of the operator's tools.

**Symptom.** After a rotation by reloads, a sidecar that had missed it stayed up until the replicas restarted.

**Cause.** A reload changed the keys of later handshakes only.

**Fix.** A reload also closes the connections to each sidecar whose key is no longer accepted. A rotation that follows
the manual closes none.

**Test.** `TestRevocationClosesOnlyConnectionsOfRejectedKey`.
