# A caller could remove its cache salt by provoking an error

**Found by:** a model-run test with vLLM.

**Symptom:** After a validation error that quoted the word `cache_salt`, the repeated request had the client's own salt
unhashed, or none. In the test, the repetition was rejected too. One that succeeds could read another caller's cache.

**Cause:** Any error with that word counted as a rejection of the field, on vLLM since bc02da3. Errors quote their input.

**Fix:** The gateway omits the salt only if the server also rejects a salted one-token request without any of the caller's
input. It never does so for a request with its own salt.

**Cost:** Such an error costs one more small request, as does every request to a server that really rejects the field.
There, a request with its own `cache_salt` gets the server's error.

**Test:** `TestProvokedErrorKeepsCacheSalt` fails without the fix.
