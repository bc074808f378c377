# The status counted waiting requests as busy slots

**Found by** a model-run test of the dashboard.

**Symptom.** With one server answering 429, a pool of 32 slots showed 74 and no queue. The server was never named.

**Cause.** Jobs with a reservation on a full server counted as running. Refusals lower the limit of a server but not its
state.

**Fix.** Reserved jobs count as queued or paused, and a cell reports servers that only refuse.

**Tests.** `TestStatusNamesRefusingServerAndCountsOnlyRealSlots`.
