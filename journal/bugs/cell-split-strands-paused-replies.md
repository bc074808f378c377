# A split cell kept all paused replies while the new one idled

**Found by:** a model-run test of the scheduler on real processes.

**Symptom:** after the 300th server was added, up to half of the slots idled for 45 s, and 560 of 700 replies missed
`max_slowdown`.

**Cause:** a change of the cell count moved only the running replies.

**Fix:** a new cell takes its share of the waiting ones, at random.

**Test:** `TestNewCellTakesItsShareOfPausedReplies`.
