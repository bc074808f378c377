# A change of the cell count put pinned streams on shorter contexts

**Found by** a model-run test of the core, on real processes.

**Symptom.** While a pool with mixed contexts changed between 279 and 320 servers, streams with `json_schema` ended in
`server_lost`, or in `length` at the shorter context.

**Cause.** A cell used the servers that it gained before it had read their lengths, and took an unknown length for a long
one. Leaders also trusted reports from the earlier cell count, and no cell reported the servers in transit.

**Fix.** For a job that cannot move, a pending length counts as the shortest known one, and a leader avoids the leases and
cells that have no length yet. The lengths are pending until each cell has reported at the new count. If no cell reports the
length of a removed server, the reply's usage shows whether it was short.

**Cost.** In a pool with mixed contexts, such jobs cannot use a gained server before its first health check.

**Test.** `TestPinnedStreamAvoidsShortContextWhileCellCountChanges`.
