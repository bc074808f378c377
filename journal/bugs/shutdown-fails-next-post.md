# SIGTERM failed the next POST of each busy connection

**Found by:** a model-run test of the fix for [aborted streams](aborted-stream-looks-complete.md).

**Symptom:** behind a TCP load balancer, every client that sent streams back to back lost one call when its replica or
proxy stopped.

**Cause:** that fix removed `Connection: close` from all streams, so their clients stayed. The server then closed each
connection as soon as it became idle, while the client sent its next POST. A response that began before the signal had
always had the same race.

**Fix:** during a shutdown, a connection stays open until it has been idle for 0.5 s, and may begin one more call. That
call is served, and its response ends the connection's reuse. A stream has `Connection: close` unless its client may be
undici, the library behind Node's `fetch`, which gets `Keep-Alive: timeout=0`. Refusing that call would also have removed
the race, but would still have failed the request.

An exit takes up to 0.5 s and one call longer. A client outside Python that sends `Connection: keep-alive` and ignores
`Keep-Alive` can still lose a POST. So can a new connection to a proxy that has stopped listening, unless its load
balancer retries refused connections.

**Test:** `TestShutdownServesNextCallOfBusyConnection` and `TestProxyForwardsAbortButNotCloseOfDrainingReplica`.
