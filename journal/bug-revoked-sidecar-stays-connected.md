# A sidecar with a revoked secret kept receiving prompts

**Found by** a model-run test of the operator's tools.

**Symptom.** After a rotation by reloads, a sidecar that had missed it stayed up until the replicas restarted.

**Cause.** A reload changed the keys of later handshakes only.

**Fix.** A reload also closes the connections to each sidecar whose key is no longer accepted. A rotation that follows
the manual closes none.

A model's reading of that fix found that it tracked only TLS connections. After a reload that set the first secret, prompts
could still go over the plaintext ones. Those are now closed too, so a sidecar is down until it has the secret.

**Tests.** `TestRevocationClosesOnlyConnectionsOfRejectedKey` and `TestFirstSecretClosesPlaintextConnections`.
