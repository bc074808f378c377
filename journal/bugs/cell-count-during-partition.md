# A leader that was cut off from cell 0 never reported to an added cell

**Found by** a model-run test of a cell split during a partition.

**Symptom.** Attempts waited in the queues of full servers while others were idle.

**Cause.** Leaders learned the cell count only from cell 0. The added cell therefore did not know the replies that the
leader ran on its servers, and granted their slots again.

**Fix.** While cell 0 is silent, a leader takes the count from any cell that agrees with its own configuration.

**Test.** `TestSessionCutOffFromFirstCellLearnsCellCount`.
