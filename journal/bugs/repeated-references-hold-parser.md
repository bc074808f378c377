# Repeated item references held the parser of large bodies

**Found by:** a model-run test of the client API.

**Symptom:** a body with 100,000 references to one reasoning item was still being translated 35 s after its client had
left, and other callers' large bodies hung or got 429.

**Cause:** the size limit watched the translated request, which does not grow because reasoning without an answer is
dropped. Each reference also scanned the response's items.

**Fix:** a counter that never falls adds each referenced item's size, and gives 413 past `limits.max_body_bytes`. An
item is found by the index in its ID.

**Test:** `TestRepeatedReferencesToReasoningCountTowardBodyLimit`.
