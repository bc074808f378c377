# A burst of TLS handshakes left the load balancer without replicas

**Found by:** a model-run test of the clients and connectors.

**Symptom:** on four cores, 1,499 of 1,500 simultaneous calls for an idle pool got 503 from HAProxy, and 1,214 got 504
from nginx.

**Cause:** the files' timeouts were chosen for clear text. With TLS they include a handshake, which waits behind those
of the burst.

**Fix:** the connect timeout is 5 s, and HAProxy uses the replicas unchecked if all fail their checks. All 1,500 calls
then succeed. The manual's certificate now has an elliptic-curve key, whose handshakes cost a replica far less. The cost
is that a call to a silent host moves after 5 s instead of 1 s.

**Test:** `TestProxyServesWhileHandshakesAreSlow`.
