# A cell ignored longer contexts in other cells

**Found by** a model's reading of the code.

**Symptom.** In a pool of 300 or more servers, a long prompt got 400, or a reply ended in `length`, although a server of
another cell had the context for it.

**Cause.** A cell compared only its own servers, and leaders selected cells only by load and prefix.

**Fix.** Each cell reports its longest context. A leader applies the scheduler's rule to the cells: it sends a request that
may not fit first to those with the longest, and moves one there that has exceeded a shorter context. The cost is that
leases of the other cells go unused. A cell of the previous release reports no length, and is treated as before.

**Test.** `TestRequestReachesLongestContextInAnotherCell`.
