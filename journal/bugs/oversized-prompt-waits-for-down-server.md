# An oversized prompt waited for a server that was down

**Found by** a model-run test of the routing by context length.

**Symptom.** If a server was down at a cell's first start, an oversized prompt got its 400 only after `max_wait`.

**Cause.** For a minute, every request that had exceeded a context waited for that server's unknown length.

**Fix.** A request without output waits only for the lengths of servers that are not down. A started reply still waits for
all, because it would otherwise be cut. The cost is a 400 for a prompt that only the unknown server could have taken.

**Test.** `TestOversizedPromptDoesNotWaitForListingOfDownServer`.
