# CPU saturation closed cleartext HTTP/2 connections 10 s later

**Found by:** a model-run test of the clients and connectors.

**Symptom:** all streams of a connection were aborted, long after a short burst.

**Cause:** the early refusal screened the connection's frames as an HTTP/1.1 request, and left a read deadline that
net/http's HTTP/2 server never clears.

**Fix:** a connection that begins with the preface of HTTP/2 is not screened.

**Test:** `TestSaturationLeavesNoDeadlineOnCleartextHTTP2`.
