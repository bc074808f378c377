# One unread result blocked every caller's large results

**Found by:** a model's reading of the code. A model-run test then showed it on real processes.

**Symptom:** a result of 60 KB waited 31 s behind another caller's unread result of 47 MB.

**Cause:** one result could hold all 128 MiB for large results until its client had read it.

**Fix:** one caller holds at most half of that memory. A result that does not fit first borrows up to half of what the
reader budget has to spare, and only then waits. The cost is that two results over 64 MiB, of different callers, can be
in memory at once.

**Test:** `TestUnreadResultDelaysNeitherOtherCallerNorSmallerResult`.
