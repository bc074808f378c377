# One damaged status record failed every snapshot

**Found by** a model-run test of storage.

**Symptom.** In a cluster of two, a replica with a new disk never caught up, and the whole shard answered 503.

**Cause.** A recipient cannot load a live request without its first and last summary. The sender had both in memory, but
repaired a request only if a peer supplied all of it.

**Fix.** Without a peer, the repair writes the lost summaries from memory, and leaves the other records alone. Memory
lacks a presentation of over 512 bytes, and writing the spec without it would give wrong answers. In that case the
sender keeps its damaged record, and its snapshot has a spec whose presentation is marked as lost. The recipient applies
the log to it, answers 503 for that request, and goes on asking for it. To the previous release the mark is a missing
chunk, which also gives 503.

**Tests.** `TestLiveSummaryIsRepairedWithoutPeer` and `TestSnapshotSurvivesLossOfEvictedPresentation`.
