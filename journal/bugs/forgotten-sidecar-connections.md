# Forgotten idle connections made a request miss its start

**Found by** a model-run test of the [fix for partitions](partition-exhausts-attempts.md), on real processes.

**Symptom.** A firewall dropped the established connections to 24 idle sidecars. The next request made about 14 attempts
of 0.8 s, and ended in `start_timeout`.

**Cause.** Each attempt found and replaced only one stale connection, and the next went to another sidecar.

**Fix.** When a connection times out, the replica sends a release that needs a receipt on every idle one, at most every
5 s. The same request now completes in its third attempt. Heartbeats on idle links were not chosen, because thousands of
sidecars would cost each replica thousands of packets a second. A sidecar of commit 51a94f1 sends no receipts, and is not
tested this way.

**Test.** `TestOneSilentConnectionReplacesTheOtherForgottenOnes`.
