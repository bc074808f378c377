# After an upgrade, usage totals depended on the order of the files

**Found by:** a model-run test of the corrected billing.

**Symptom:** one rejected request counted 0 or 1,006 input tokens.

**Cause:** 51a94f1 logs an estimated input for a failure without output, and later builds log none. The command keeps
the first line of an ID.

**Fix:** the totals never count the input of such a request, so they also correct older logs.

**Test:** `TestUsageBillsNoInputForAFailureWithoutOutput`.
