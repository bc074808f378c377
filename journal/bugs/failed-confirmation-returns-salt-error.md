# A client could get a 400 about a `cache_salt` that it never sent

**Found by:** a model's review of the request that confirms a rejected `cache_salt`. A mock server reproduces it.

**Symptom:** If a server rejected the field and then answered the confirmation with 429 or 5xx, the request ended with the
first rejection.

**Cause:** Every result other than 400 or 422 counted as proof that the caller had provoked the error.

**Fix:** A busy or failed server, or a broken connection, is now the attempt's outcome, so the request is placed again with
its salt. So does a timeout (`TestUnansweredConfirmationOfSaltRejectionIsNoClientError`), which the first version took for
acceptance.

**Cost:** None was found.

**Test:** `TestFailedConfirmationOfSaltRejectionIsNoClientError` fails without the fix.
