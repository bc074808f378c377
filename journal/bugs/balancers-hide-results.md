# The load balancer files hid stored results while all servers were down

**Found by:** a model's reading of the HAProxy file, and a model-run test of the clients and connectors.

**Symptom:** every call got the balancer's own 502 or 503, although each replica could serve its results. With HAProxy's
optional `proto h2`, a client that did not read also blocked others.

**Cause:** HAProxy polled `/readyz`, which needs a server. nginx counted each repeated 503 against a replica, so one
call could exclude them all. HAProxy shared each HTTP/2 connection among clients.

**Fix:** HAProxy polls `/readyz/replica`, and uses `http-reuse safe`, which costs more connections to the replicas.
nginx lists each replica again as a backup that is never excluded.

**Test:** `TestProxyServesResultsWhileAllServersAreDown`, and `TestProxyIsolatesClientsThatDoNotRead`, which no longer
skips HTTP/2.
