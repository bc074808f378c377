# A short outage behind a reverse proxy failed started replies

**Found by** a model-run test with nginx before each engine.

**Symptom.** When the engines were down for 5 s, replies ended in `attempts_exhausted` instead of pausing.

**Cause.** A refused connection does not count against a request, but the proxy turned it into status 502, which did.

**Fix.** After a request's first server failure, its runner checks each server's health before it sends the request. A failed
check counts as a refused connection. The first attempt checked after the 502 instead, and a model-run test showed that a
reply that crashes engines then did so without a bound.

**Cost.** An attempt after a failure takes one more round trip, of at most 250 ms.

**Test.** `TestStatus502IsUnreachedOnlyIfTheEngineWasAlreadyDown`.
