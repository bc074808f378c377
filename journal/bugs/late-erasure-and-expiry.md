# Restarts and idle shards delayed erasure and expiry

**Found by** a model-run test of storage, and a model's comparison of the documents.

| Symptom and cause | Fix and cost | Test |
| --- | --- | --- |
| A deleted body stayed on a replica that restarted every 3 minutes, because a start reset the ages of its files. | The files that a start finds are swept once every shard has caught up. Chunks in a file of the last 2 minutes stay, because their commit may be pending. | `TestRestartsDoNotPostponeErasure`, `TestStartKeepsChunksOfPendingCommit` |
| Each restart kept the log's entries for two more minutes. | The time of a log file's last write limits that. A wrong wall clock costs at most a snapshot. | `TestRestartsDoNotPostponeRemovalOfEntry` |
| An idle shard returned a result up to 30 s after its retention, because only entries advance its clock. | A shard with unexpired results commits an entry every second. Expiry by each replica's own estimate would be exact, but one replica could then return what another had declared expired. | `TestIdleShardExpiresResultOnTime` |
| An outage of a majority did not count if a restarted replica became the leader. | A replica tells each peer that connects how long ago its shard clocks advanced, on its monotonic clock. A new leader uses that only if no later leader has continued the clock, whose results would otherwise expire early. | `TestResultExpiresWhileMajorityIsDown`, `TestPeerClockCountsOnlyAfterLatestEntries` |

**A limit.** After a power loss of all machines, results expire later by its length. No fix can
exist if a wrong wall clock must never erase results early. In one history, all machines are off for a day. In another,
they are off for a minute, and their common time source is then a day ahead. Disks, monotonic clocks and wall clocks are
equal in both, so expiring in the first erases every result and key in the second, and retries generate again. A vote
among the replicas changes nothing, and the kernel's boot clock ends with the power. Trusting the wall clock would also
empty a restored backup.

That proof omits the case in which the processes stop but a machine keeps running, which
[is counted](retention-omits-outage.md).
