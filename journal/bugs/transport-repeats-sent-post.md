# The example transports repeated a POST that had been sent

**Found by:** a model-run test of the clients and connectors.

**Symptom:** one call ran twice when its replica was killed before the response headers, also with the SDK's retries
off.

**Cause:** the transports tried the next replica after any connection error. They relied on the keyless retry rule,
which does not cover streams.

**Fix:** a POST without a key moves to the next replica only if no connection was established. The transports no longer
write the SDK's retry count. Other failures reach the SDK, whose retry goes to the next replica.

**Test:** `TestGoTransport`, `TestPythonTransport`, `TestPythonAsyncTransport` and `TestNodeTransport`.
