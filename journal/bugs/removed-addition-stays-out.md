# A server that had been added and removed stayed out when a file listed it

**Found by:** a model-run test of the corrected `server remove`.

**Symptom:** `reload` succeeded, and the pool had no server.

**Cause:** the first correction stored every removal, also of a URL that only `server add` had introduced.

**Fix:** an addition records whether any source listed the URL, and a removal only undoes the addition of one that none
did.

**Test:** the case "removal undoes an addition" of `TestServerChanges`.
