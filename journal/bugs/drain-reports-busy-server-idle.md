# `server drain` reported a server as idle while it generated

**Found by:** a model-run test of the scheduler on real processes.

**Symptom:** while a leader could not reach a cell, 4 to 7 of 24 drains returned early.

**Cause:** the cell turns a silent leader's replies into held slots, which the status of a draining or removed server
omitted.

**Fix:** they count as blocked, and the command waits for them. After the silent loss of a leader's machine, a drain can
thus take up to 5 minutes longer.

**Test:** `TestDrainedAndRemovedServersReportHeldSlots`.
