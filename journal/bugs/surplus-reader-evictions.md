# Streams that grew together were evicted together

**Found by:** repeated runs of `TestReadersOfAGrowingResponseStayWithinTheirBudget` on several threads.

**Symptom:** Now and then only two readers remained, where the test expected three or more.

**Cause:** The test ignored that the pending write of its one large token counts towards the budget, so that the number
of evictions depends on how many writes overlap. A model's reading of the code also showed that a stream compared the
budget with its limit before it took the mutex, and so could be evicted after another eviction had made room.

**Fix:** The stream repeats the comparison under the mutex. Serializing the growth of all streams was tried, and did not
stop the failures. The test keeps its lower bound for tokens whose writes do not count, and expects two readers with the
large token.

**Test:** `TestReadersOfAGrowingResponseStayWithinTheirBudget`. No test forces the race of the comparison.
