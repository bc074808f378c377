# The proxy reported a damaged result as deleted

**Found by** a model-run test of [another fix](damaged-result-answers-503.md).

**Symptom.** The deletion of a result that was damaged on every replica got `deleted: true`, but nothing was erased.

**Cause.** The first try got 503 and the second 410 `result_lost`. After a try in doubt, the proxy takes 410 for proof
that the try has deleted the result. So do the proxies of commit 51a94f1.

**Fix.** Such a deletion gets 503 again, so that 410 answers a deletion only if the text is gone. A first
fix in the executor missed `/v1/responses/{id}`, which reads the request before it deletes it. The rule now stands where
the API chooses the status.

**Test.** `TestResultDamagedOnEveryReplicaEndsInExplicitError`.
