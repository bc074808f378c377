# Connections without a credential locked out callers and operators

**Found by:** a model-run test of the clients and connectors.

**Symptom:** idle connections used up the limit of the client or the admin address. Callers got 429, `/healthz` was
reset, and admin calls hung. The proxy's limit had the same flaw.

**Cause:** connections counted in the order of their arrival.

**Fix:** at a limit, a new connection replaces the oldest one that has had no authenticated call for 1 s. That second
protects a burst of real clients, and so bounds the turnover during a flood at the limit per second.

**Test:** `TestConnectionsWithoutKeyGiveWayToCallersAndHealthChecks`, `TestConnectionsWithoutSecretGiveWayToOperator`
and `TestConnectionsWithoutKeyGiveWayToCallers`.
