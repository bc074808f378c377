# Two tests required a fast machine

**Found by:** CI's race detector step, on a machine with several runnable processes for each core.

**Symptom:** In `TestLostMajorityRunbook`, the survivor waited for the lost replicas after its restart without
`--force-members`. In `TestLogRemovesOnlyItsOwnOldestFiles`, closing the usage log timed out with lines still queued.

**Cause:** Each test had to finish a step within one of the product's limits in real time. The survivor's restart took
16 s, and a sole member's restart token is valid for 10 s. Writing 10,000 lines took longer than the 5 s that `Close`
waits. The product behaved as designed in both cases.

**Fix:** The runbook test takes the lost replicas out of the file for that restart, as the replica's warning advises.
The restart with the full list stays covered in virtual time, by `TestRepairedResultSurvivesLossOfPowerAndPeers` and
`TestSoleMemberRestartsWithoutConfiguredReplicas`. The usage test runs in virtual time. Both keep all their assertions.

**Tests:** `TestLostMajorityRunbook` and `TestLogRemovesOnlyItsOwnOldestFiles`.
