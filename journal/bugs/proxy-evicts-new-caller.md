# The proxy evicted a new caller's accepted call

**Found by:** a model's lead from testing the proxy's fixes, which a test with mock replicas confirmed.

**Symptom:** a proxy off loopback and at its connection limit closed a connection that waited for a non-streaming result.

**Cause:** for a small body, the proxy learned that a key was valid from the replica's interim response. Through nginx
there is none, so the connection counted as unauthenticated until the result.

**Fix:** the proxy verifies an unknown key before any call, whatever the size of the body. That costs one more call for
each new key, and for each call with an invalid key.

**Test:** `TestNewCallerIsNotEvictedWithoutInterimResponse`.
