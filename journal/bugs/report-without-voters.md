# An empty replica ended its recovery on another empty replica's report

A model-run test on real processes found this regression of 69129ed, which no release contains. A wiped replica had
adopted the cluster's identity from a peer that then stopped. When a further empty replica started, the wiped one ended
its recovery and elected a lagging member. Completed requests got 404, a keyed retry ran again, and replicas panicked
when the intact member returned.

A replica without an identity reports position (0, 0) and no voters. That tied with the wiped replica's own position,
and won the tie (`crash-at-removal.md`) because its committed and latest voters were equal. Both conditions of the
recovery rule hold vacuously for an empty list, so the vote floor became (0, 0).

A report without voters now wins no tie, and `areVotersCurrent` rejects an empty list from any source. The fix has no
cost. `TestReportWithoutIdentityEndsNoRecovery` and `TestReportWithoutVotersIsInsufficient` show it.
