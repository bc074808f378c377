# The proxy trusted an address after its process was replaced

**Found by:** a model-run test of the clients and connectors.

**Symptom:** a program that took over an announced port received API keys. A proxy off loopback served a replica that
had restarted without keys.

**Cause:** the proxy verified an address only after a failure, and net/http replaces closed idle connections without
one.

**Fix:** every new connection to an announced address must answer as that member before it carries a call, which costs
one round trip. A proxy off loopback marks its calls, and a replica without keys refuses those, which also covers a
reload and a load balancer. Replicas of commit 51a94f1 ignore the mark.

**Test:** `TestCredentialsStayAwayFromProcessThatTakesOverAnAddress`, `TestExposedProxyMarksItsCalls` and
`TestReplicaWithoutKeysRefusesExposedProxy`.
