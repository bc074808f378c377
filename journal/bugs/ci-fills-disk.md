# The overload step failed on a full disk (no bug of the product)

**Found by:** a run of CI.

**Symptom:** all three overload tests got 429 with the cause `disk_full`.

**Cause:** the run began with about 17 GB of free space, and the steps before it install that much. The replicas refused
as documented.

**Fix:** CONTRIBUTING.md states the space that a run needs, and its summary prints what is left.

**Test:** none.
