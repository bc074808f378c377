# The proxy cancelled a request whose ID it had given to the client

**Found by:** a model-run test of the clients and connectors.

**Symptom:** after an outage longer than `--retry-timeout`, a client got 503 with `X-Request-Id`. Its documented retry
with that ID got 409 `cancelled`. A stream that the proxy aborted was cancelled too, so its client could not resume it.

**Cause:** the proxy abandoned the request of every call that failed in doubt, although only a disconnect shows that
nobody wants the result.

**Fix:** only a disconnect, or the expiry of a held key, cancels. The proxy also adds the ID to a replica's 503 that
lacks it. The cost is that a request whose client never returns runs to its end.

**Test:** `TestRequestIsLeftToOneKindOfRetry` and `TestStreamThatTheProxyAbortsIsNotCancelled`.
