# Stalled uploads held every slot

**Found by** a model-run test of the core.

**Symptom.** During a pending removal, one crash made accepted requests end in `start_timeout` on idle servers.

**Cause.** A large body needs a majority of the remaining voters. Without one, its request held a slot for the 30 s of
the upload, and the cell could not preempt it. Any other stall of an upload did the same.

**Fix.** A request gives up its slot after 2 s of upload, and joins the queue if it is stored later. While too few of
the remaining voters are connected, a large body gets 429 at once.

**Tests.** `TestStalledUploadsHoldNoSlots` and `TestLargeBodyIsRefusedWithoutMajorityOfRemainingVoters`.
