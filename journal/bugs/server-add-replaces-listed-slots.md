# Ending a drain replaced a server's slots with the pool's

**Found by:** a model-run test of the operator's tools.

**Symptom:** Discovery dropped a drained server of 2 slots during its restart. After `server add`, it had the pool's 8
slots for good, and requests waited for up to 8 s in the engine's queue.

**Cause:** The addition of an unlisted URL stored the pool's default as if the operator had given it.

**Fix:** The override marks a default, and a list entry takes precedence over it. Commit 51a94f1 ignores the mark.

**Test:** `TestServerAddedWhileUnlistedKeepsItsListedSlots`.
