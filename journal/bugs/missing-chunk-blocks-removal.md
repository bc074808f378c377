# One missing chunk blocked the removal of a lost replica

**Found by** a model-run test of storage.

**Symptom.** With one of three machines lost, and one chunk intact on neither survivor, `replica remove` failed, and a
restarted survivor never became ready.

**Cause.** Both waited for a repair, and the repair waited for the lost voter's answer.

**Fix.** A repair counts as complete after 15 s in which the only voters that may have a missing chunk are not connected
or cannot read their files. The replica logs an error that names such a voter, and goes on asking. A connected voter
that is still indexing, or whose calls fail, is awaited as before.

**Cost.** Readiness no longer proves that a replica which has been unreachable for 15 s holds no only copy.

**Test.** `TestChunkOfLostVoterBlocksNeitherReadinessNorMembershipChange`.
