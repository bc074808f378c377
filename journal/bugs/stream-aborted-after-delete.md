# Refuted: a proxied stream is aborted after its own DELETE

**Found by:** a model-run load test with faults.

**Symptom:** a client deleted its request, the stream's replica then failed, and the proxy aborted the stream.

**Cause:** the resumption is a new call, and no new call may get a deleted result. The text is erased, so no replica
could send it.

**Fix:** none is needed. The abort is immediate and visible, and an invented last event would hide that text is missing.

**Test:** `TestStreamOfDeletedRequestIsAbortedAtOnceWhenItsReplicaFails`.
