# `lengthwise usage` counted a request twice after a restore

**Found by:** a model-run test of the operator's tools.

**Symptom:** 72 requests with 6,060 output tokens were billed as 84 with 12,060.

**Cause:** a reply that is unfinished in a backup ends again after the restore, under another sequence number, and the
command recognized duplicates by that number.

**Fix:** duplicates are recognized by a 64-bit hash of the ID, and the numbers only show gaps and conflicts. That raises
the memory from 4 to about 16 bytes for each request. A second pass over the files would save it, but could not read a
pipe.

**Test:** `TestUsageCountsARequestWithTwoSequenceNumbersOnce`.
