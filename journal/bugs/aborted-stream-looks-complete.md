# An aborted stream looked complete

**Found by:** a model-run test of the clients and connectors.

**Symptom:** with Node's SDKs, a stream ended without an error or a last event if it began on a draining replica or
proxy, or was the 1,000th call on a connection to nginx. Over HTTP/1.0, the same held for a stream that the proxy
aborted.

**Cause:** Node's `fetch` ignores the missing last chunk of a response with `Connection: close`. The replica set that
header during its drain, and net/http adds it to every response during its own shutdown. The proxy never reset an
HTTP/1.0 connection. All three transports trusted a clean end of the body.

**Fix:** the package `httpserver`, which replicas and the proxy share, begins net/http's shutdown only once no call can
still start a stream, and sends Node no `Connection: close` with one.
It resets an unfinished HTTP/1.0 stream, below TLS. The nginx file lifts both limits of a client's
connection. A transport ends a stream only after a last event, or an empty resumption with `Content-Length: 0`, and
otherwise resumes until 30 s pass without progress.

With keep-alive turned off, Node itself sends `Connection: close`, which net/http repeats unless the response's header
has that word. Such a stream gets `Connection: requested close`, which Node's parser does not take for that option. The
value is no valid list of tokens, so only Node gets it. Hijacking the connection would avoid the header, but needs a
second implementation of chunks, deadlines and disconnects. Node 20 now reports the SIGKILL of a real replica as an error.

**Test:** `TestStreamOfDrainingReplicaDoesNotAnnounceClose`, `TestStreamOfDrainingProxyDoesNotAnnounceClose`,
`TestOnlyCompleteHTTP10StreamEndsWithoutError`, `TestAbortedHTTP10StreamIsReset`,
`TestProxyAnnouncesNoCloseOnBusyConnection`, `TestStreamDoesNotEchoConnectionClose`, and `TestGoTransport` with its Python
and Node versions.
