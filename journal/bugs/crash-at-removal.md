# A replica that crashed as a removal committed awaited the removed replica

A model-run test killed one of three replicas within milliseconds of a removal's commit. After its restart it waited for
the removed replica, and the two members served nothing.

It had the membership entry, but not its commit index, so it still needed two peers of three. Its peer's equal log
showed the entry as committed, but only a longer log replaced its own report. Of equal logs, the recovery now prefers one
whose latest membership is committed.

`TestCrashAtCommitOfRemovalAwaitsNoRemovedReplica` shows it.
