# Two calls got one reply after a 503

**Found by:** a model-run test of the clients and connectors, in a replica and in the proxy.

**Symptom:** call A got 503 with `X-Request-Id`, and retried with that ID. The SDK's retry of call B, which had an equal
body, got the same request.

**Cause:** the 503 offered the request to two kinds of retry at once: by its ID, and to any keyless SDK retry.

**Fix:** the writer of the 503 chooses. A keyless SDK call gets no ID, and its request waits for a keyless retry. Any
other call gets the ID. Letting a later call by ID reclaim the request was rejected, because B's retry can arrive first.
The cost is that a program which turned its SDK's retries off and used the ID now needs a key.

**Test:** `TestErrorRevealsIDOnlyIfNoKeylessRetryCanAttach` and `TestRequestIsLeftToOneKindOfRetry`.
