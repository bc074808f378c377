# An empty founder whose file lists only itself ran alone

This entry describes release 0.4. `founding.md` closed the open case for clusters off loopback.

**Found by** a model's reading of the documented limits, and shown on real processes.

**Symptom.** The founder of a grown cluster lost its disk, founded a second cluster, and answered 404 for accepted
requests for good, although its former peers kept contacting it.

**Cause.** With nobody to poll it founded at once, and then ignored the messages of the other cluster ID.

**Fix.** A sole founder waits 0.7 s, which covers three redials, and for the report of any peer that has connected. It
then joins that peer's cluster. If the peers reach it only later, it asks for their membership, and stops serving if that
names it. Lost members cannot stop a forced survivor in this way, nor can another cluster that merely lists it in a file.
The cost is 0.7 s at the first start of a single replica.

**Still open.** Until a peer reaches it, such a founder has the same disk, file and messages as a new cluster of one,
which must serve. A complete list in its file prevents that. So would a flag that permits the founding, but every
documented first start would then fail, and a flag that stays on the command line protects nothing.

**Tests.** `internal/cluster/replication/lost_founder_test.go`, in which
`TestUnreachableEmptyFounderFoundsNoSecondCluster` is expected to fail.
