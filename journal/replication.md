# Replication: structure, elections and membership

## Problem

An accepted request must be on a majority of up to 20 replicas, and every token is committed before a client sees it. At ten times
the target peak that is 53 MB/s of log. One leader would send 19 times that, 1 GB/s. A leader failure stalls all streams of its
shards, so failover has to take well under a second.

## Choices

**Twenty Raft groups on one event loop.** Spread leaders make every replica send about as much as it receives. One goroutine steps all
groups, so one iteration yields one log write and one message per peer. In profiles of `BenchmarkLoad` at five replicas the loop took 25% of
the CPU time at 5.3 MB/s and 15% at 53 MB/s, about 0.1 core per replica, so a loop per shard was not built.

**The loop never touches the disk.** Raft reads entries synchronously. For entries that have left memory it gets placeholders of the right
size, so its flow control still works, and another goroutine fills them in before they are sent or applied. Raft is told at once that
new entries are readable; only votes and acknowledgements wait for the sync. A leader whose sync took a minute committed as fast as a
healthy one (80 ms of virtual time for three entries in both cases). The price is that a state checkpoint can be ahead of the log after a
crash. A torn log causes the same, so it had to be handled anyway.

**Ordered elections.** Raft's randomized timer would wait 1–2 s with our settings. Followers are never ticked; they campaign in a fixed
order when the transport reports the leader down or silent. Virtual time until every survivor has applied three new entries in all shards,
with one proposal per 20 ms (`go test ./internal/replication -v -run 'FailsOver|NineOfTwenty'`):

| Fault | Time |
| --- | --- |
| 1 of 5 crashes | 80 ms |
| 9 of 20 crash | 100 ms |
| 1 of 5 is partitioned, one-way or two-way | 730–780 ms |

**Membership is decided in shard 0.** The alternative, a caller that changes 20 groups in turn, leaves them inconsistent when it crashes.

## Wrong guesses

- Forgetting a silent leader looked sufficient. A leader that could send but not receive reinstated itself with each heartbeat, and
  failover took 2.86 s. Ignoring appends from a peer that does not hear us made it 730 ms.
- A leader that restarts before a redial is refused is never reported down, which cost the full timeout (1.08 s). A new incarnation of the
  leader now starts the election too.
- Removing a member from shard 0 first hung: it never learned of that commit and kept leading other shards. It is now marked as
  leaving, and leaves shard 0 last.
- Two of 300 fault schedules deadlocked. A restarted leader's state was one entry ahead of its commit index, so it postponed a snapshot, and the
  commit index could not advance without the recipient. A leader's log holds all committed entries, so it now sends the snapshot.
- With 500 ms syncs on all disks, failover took 6 s. Pre-votes no longer wait behind the log, and the time allowed for votes grows with the
  sync latency. Together they brought it under 4 s; they were not measured separately.
