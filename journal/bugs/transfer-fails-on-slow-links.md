# A busy leader could not transfer its shard on slow links

**Found by** a model-run simulation of a shutdown on links of 300 to 395 ms.

**Symptom.** The old leader was elected again every 8 s, and its followers were not ready for half of that time.

**Cause.** The successor's vote request arrives two round trips after the start. Raft abandons a transfer after 1 s, so
the leader had appended again, and the successor's log was behind.

**Fix.** Proposals stay paused for those two round trips. Nothing changes for round trips below 350 ms.

**Test.** `TestTransferSucceedsOnSlowLinks`.
