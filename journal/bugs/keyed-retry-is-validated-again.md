# A keyed retry got 400 or 404 instead of its result

**Found by:** a model's reading of the manual, which listed it as a limit. A model-run test then showed it on real
processes.

**Symptom:** a retry failed once its `previous_response_id` had expired or its model name had been removed.

**Cause:** the body was translated and routed before its key was looked up.

**Fix:** when a keyed body is rejected, the replica looks the key up and compares the fingerprint, which depends only on
the client's JSON. An invalid keyed call therefore costs one lookup, and gets 503 without a majority.

**Test:** `TestKeyedRetryOutlivesItsPreviousResponse` and `TestKeyedRetryOutlivesItsModelName`.
