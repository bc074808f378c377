# The proxy held each stream event whole

**Found by:** a model-run test of the clients and connectors.

**Symptom:** 150 blocked readers of an event of 8 MiB took the proxy to 2 GiB.

**Cause:** the Go transport passed on only complete events, and no budget counted them.

**Fix:** an event over 16 KiB is passed on as it arrives. Events are equal in every replay, so a resumption skips the
bytes that the client has, and aborts if their checksum differs. The same readers now take 46 MiB. Reserving events from
the body budget was rejected, because a stream could not resume once that budget is full.

**Test:** `TestLargeEventIsNotHeldInMemory`, `TestLargeEventIsExactAfterTwoCuts` and
`TestLargeEventThatChangesIsNotSpliced`.
