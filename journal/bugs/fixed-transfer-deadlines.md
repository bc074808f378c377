# Fixed deadlines cut repairs that were making progress

**Found by** a model-run test of storage. A model's reading of the code added the copies of results.

**Symptom.** On links of 400 ms, an empty or damaged replica never became ready.

**Cause.** The fetch of chunks and the report of intact data each had 3 s for a new connection and its answer, and their
callers had 4 or 5 s. The copy of a damaged request had 30 s for up to 256 MiB.

**Fix.** These timeouts begin after the handshake, and measure the time without progress. The handshake keeps its own
limit, because its round trips do not depend on the data. That limit is 5 s instead of 3 s, since cluster version 4 adds
half a round trip; `TestHandshakeCompletesOnSlowLinkAfterRetransmission` checks it. Connections of a replaced secret
therefore close a few seconds later.

**Tests.** `TestEmptyReplicaFetchesBodyOverSlowLinks`, `TestDamagedDataIsReplacedOverSlowLinks` and
`TestIdleTimeoutEndsOnlyStalledTransfer`.
