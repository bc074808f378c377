# A replica with a wrong secret was said to refuse connections

**Found by** a model's reading of the code.

**Symptom.** After a restart with a wrong cluster secret, `status` said that the peer address refuses connections.

**Cause.** Only a successful handshake ended the state `down`.

**Fix.** A rejected handshake ends it too, and the status names the rejection.

**Tests.** `TestStatusNamesWrongSecretOfRestartedReplica`.
