# Behind HAProxy, a replica's crash ran a proxied request twice

**Found by:** a model-run test of the clients and connectors.

**Symptom:** a non-streaming call got HAProxy's 500, and the SDK's retry became a second request.

**Cause:** HAProxy 2.6 answers 500 when it cannot repeat a call after a 102 response. The proxy repeated only 502 to
504.

**Fix:** the proxy also repeats a 500 under the same key, unless it has `X-Should-Retry: false`.

**Test:** `TestLoadBalancers500IsRepeatedUnderOneKey`.
