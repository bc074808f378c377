# An oversized prompt could end as an empty completed reply

**Found by:** a model's reading of the code.

**Symptom:** After a chunk without tokens, an overflow gave `length` instead of `context_length_exceeded`.

**Cause:** Any stored event made the next attempt count as a continuation.

**Fix:** Only stored text or reasoning does.

**Test:** `TestOverflowAfterMetadataIsRejection`.
