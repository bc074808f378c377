# Accepted replies filled every disk

**Found by** a model's reading of the code, and shown on real processes with disks of 128 MiB.

**Symptom.** After the refusals had begun, running replies used up the remaining space, and all replicas exited.

**Cause.** `limits.min_free_disk` only refused new requests, and ignored the data that awaited a checkpoint.

**Fix.** That data counts as written. Once the voters that are connected and have half of the default reserve left are
no majority, the leaders stop reading from the servers, and continue when there is space. Failing the replies instead
would lose accepted work that a larger volume saves. The first attempt still filled the small disks, because the log
writes its next file of up to 32 MiB in advance, so the estimate includes that file.

**Cost.** Refusals begin earlier, by the size of the backlog. A paused reply holds its slot, up to `generation_timeout`.

**Test.** `TestRepliesPauseWhileDisksAreExhausted`.
