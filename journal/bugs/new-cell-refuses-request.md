# A request got 429 while a healthy pool was divided into more cells

**Found by** a model-run test of the operator's tools, and reproduced in the simulation.

**Symptom.** A reload from 295 to 305 servers sometimes refused a request with "no generation server is available".

**Cause.** When the number of cells changes, a session sends a snapshot to every cell, and treats each as unusable until it
answers. The new cell has no servers at first. If it answered before the old cell, its refusal was final.

**Fix.** If only cells without servers have refused, the leader also asks a cell that last had capacity and whose answer
to the snapshot is not yet overdue.

**Cost.** If that cell's host fails at that moment, the request can get 503 after 4 s instead of 429 at once.

**Test.** `TestChangeOfCellCountRefusesNoRequest`.
