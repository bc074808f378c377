# A result without an intact copy answered 503 until it expired

**Found by** a model's reading of the code.

**Symptom.** If a finished result was damaged on every replica, reads got 503 until it expired. A client that had not yet
read it got neither the result nor a final error.

**Cause.** A repair receives only the peers' intact copies. It could not tell a peer whose copy is damaged from one that
did not answer, so it never concluded that the result is lost.

**Fix.** After a repair without a copy, the replica asks every voter to read the result and the kept body itself. A part
that all of them report as damaged answers 410 `result_lost`. The parts are separate, because a peer whose kept body is
damaged supplies no copy but still serves the result. A silent voter or an I/O error keeps the 503, because either may
still yield the result. A missing file counts as damage.

The error is not the one for a lost body, after which a deletion goes ahead. The damaged record may be the one that names
the caller, so that would have let any caller delete the request.

**Rejected: a committed verdict.** It would erase a result that a restored file can bring back. Without it, such a read
can succeed after a 410, as for a lost body. It then returns the request's one result, so there is never a second.

**Cost.** Cluster version 4 has a further peer stream. After a replica's restart, its first read answers 503 again.

**Tests.** `TestResultDamagedOnEveryReplicaEndsInExplicitError`, `TestResultIsNotLostWhileIntactReplicaIsDown` and
`TestOnlyPartDamagedOnEveryVoterIsLost`.
