# A silent stream was not moved on its last attempt

**Found by** a model-run test on real processes.

**Symptom.** After `max_attempts - 1` failures, a stream that alone fell silent waited 2,000 s and then failed.

**Cause.** The stall detector assumed that any abort of a last attempt fails the request. A move from a server that serves
other streams counts as no failure.

**Fix.** The limit and the error now use one test for such a move.

**Test.** The case "last attempt moves without a failure" of `TestHangIsDetected`.
