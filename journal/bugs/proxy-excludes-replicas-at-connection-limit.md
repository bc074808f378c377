# The proxy excluded replicas at their connection limit

**Found by:** a model-run test of the fix that verifies each connection to an announced address.

**Symptom:** a replica at `max_connections` got no calls, even over connections that it had admitted. If all replicas
were excluded, a call waited 60 s for its 503.

**Cause:** a readiness check that got `too_many_connections` counted as unanswered. The proxy then revoked its trust in
the address and closed its idle connections.

**Fix:** such a replica is only unready. If no replica may be used and one is at its limit, a call is refused at once.

**Test:** `TestAnnouncedReplicaAtConnectionLimitIsNotExcluded` and
`TestCallIsRefusedAtOnceIfUnverifiedReplicasAreAtConnectionLimit`.
