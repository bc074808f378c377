# A request stayed in a cell without a suitable server

**Found by** a model-run test on real processes.

**Symptom.** The only server of a cell with enough context, or enough slots, crashed. Its reply ended in `resume_timeout`,
although such a server of another cell was idle.

**Cause.** Leaders moved waiting requests only out of a silent or overloaded cell.

**Fix.** At each tick a cell lists the waiting requests that none of its servers in service can run. Their leaders try the other
cells in turn. A cell of commit 51a94f1 lists none.

**Cost.** While no cell has a suitable server, such a request moves about once a tick.

**Test.** `TestRequestLeavesCellWithoutSuitableServer`.
