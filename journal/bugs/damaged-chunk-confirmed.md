# A new request was accepted on a damaged chunk

**Found by** a model-run test of storage.

**Symptom.** The next turn of a conversation ended in `prompt_lost` after a restart, although its body had arrived
intact.

**Cause.** A replica confirmed a shared chunk from its index in memory, and dropped the intact bytes.

**Fix.** A replica reads and verifies each chunk before it confirms it, and stores a damaged one again. That costs one
read, usually from the page cache, for each chunk and confirmation. Damage below a cached page is left to the scrub.

**Test.** `TestDamagedChunkIsNotConfirmed`.
