# A load balancer does not time out the stream of a large request

**Found by:** a model's reading of the load balancer files.

**Symptom:** a stream whose `"stream": true` lies beyond the balancer's buffer waits for an hour on a frozen replica.
This bug is open.

**Cause:** HAProxy 2.6 and nginx fix a call's timeout before they see the response, and a non-streaming call needs a
long one.

**Fix:** none. A buffer of 32 MiB for each connection would let uploads without a key exhaust the balancer's memory.
HAProxy's `shutdown-sessions` would also abort the streams of every orderly restart, because a draining replica stops
listening. Interim responses (102) during a non-streaming call would allow one short timeout for all calls, but nginx
1.22 takes one for the final response. The proxy and the transports' read timeouts are not affected.

**Test:** `TestProxyAbortsSilentStreamOfLargeBody` is expected to fail.
