# A replica cannot prove that its log is its latest

This entry describes release 0.4. `sync-marker.md` replaced its rule, its file IDs and its recovery numbers. The proofs
still hold after a power loss, where replicas now wait.

A model's reading of the documented limits listed the first two bugs, and model-run tests showed all three on real
processes. They have one cause: a snapshot of a disk is, byte for byte, a disk after a crash.

Each proof below gives two histories after which the running replicas have the same disks, memory, clocks and messages.
Any rule therefore does the same in both. Serving is correct only in the first, and waiting only in the second.

## Several old disks at once can lose requests

Of five replicas, A, B and C commit an entry. A stays down, and B and C restart on old copies. Each took the other's
report as that of a replica that remembers, and they elected a leader without the entry, whose request answered 404.

**Fixed for copied files.** After each recovery, a replica writes `replica/file-id` anew, with that file's own inode
number and birth time. A copy by `cp`, `rsync` or `tar` has others, also if it is written over the later files, while a
rename or a change of owner keeps them. A replica on a copy says so in its reports. It counts no other recovering copy
as a witness, and a replica on its original files counts one, for which its own log stands in. The cost is that two
copies which start together wait for a further member, or for `--assume-intact-log`. The check needs Linux, a file system
with birth times, and a copy of a directory on which this release has run. `TestTwoCopiedDirectoriesKeepCommittedEntries`,
`TestCrashedReplicaReliesOnAtMostOneCopy` and `TestMarkerRevealsOnlyCopies` show it.

**Fixed for directories from before a restart.** A model's reading of that fix found that a directory which is renamed
aside and later renamed back keeps its file ID. With two of those, real processes answered 404 as above. Change times would
not help: a change of owner alters them, and a rename of a parent does not. But the run on the other directory had to meet
peers to recover. So after each recovery a replica stores a higher *recovery number*, and reports it once it is synced.
Peers store the highest number of each member and pass it on, and a directory with a lower one counts as a copy. That also
covers a snapshot from before the replica's last start, on any file system. The report is not awaited, so a replica that
is cut off just as its recovery ends goes unnoticed. The cost, from cluster version 4 on, is two fields in reports and
replica records, one log record on every replica per restart, and the same wait as for copies.
`internal/cluster/replication/recovery_number_test.go` has the tests.

**Open for snapshots of volumes from a replica's last run,** which keep inodes and recovery numbers.
At time t, D and E are cut off from the others.

1. A, B and C lose power at t. Later B and C start, and A does not. The promise is to serve, as a majority is back.
2. The volumes of B and C are snapshotted at t. A, B and C commit an entry and lose power. B and C start on the
   snapshots at the same time as above. The promise is to keep the entry, which only A has.

Nothing that was written after t is visible in the second history, so no further record, counter or clock helps. Damage
to a log's last synced write is the same case, because it looks like a torn write. Only state outside the replicas'
volumes could separate the two.

Waiting in both was built: no recovering peer counted as a witness. It kept the entry and passed the simulation's default
tests, but `TestPowerLossRecoversWithoutOneOfFiveReplicas`, `TestAssumeIntactLogRestartsBareMajority` and
`TestTokenEndsWithMembershipChange` never recovered. Any power loss after which one machine stays down would stop a
cluster of any size until an operator acts. The loss, in contrast, needs an operator to roll back several volumes while a
member is down, against the manual. So that rule was dropped, and `TestTwoOldDisksKeepCommittedEntries` is expected to
fail.

An *empty* replica can be that strict without stopping a power loss's recovery. One old disk beside empty ones is
therefore safe, which `TestEmptyDiskDoesNotRelyOnOldDisk` shows.

## A crash with a bare majority stops the cluster

With C unreachable, B crashes and restarts, and A and B serve nothing until C returns or an operator acts.

1. B loses power at t, and starts later.
2. A is cut off at t, B and C commit a request, C stops, and B starts on a snapshot from t.

Here a single old disk would lose the request, which the manual promises not to happen, so the replicas wait. The file
above does not help: a matching one excludes a copy, but no snapshot.

| Attempt, by reasoning | Why it fails |
| --- | --- |
| Trust B if C refuses connections, or if B was silent only briefly | A firewall refuses too, and one round trip with C is enough for a commit. |
| Keep the last record's number in the machine's memory | A container loses it, and it does not show a run of a copy on another machine. |
| B promises A to ignore C until A releases it | If A then fails as C's partition heals, two healthy replicas stop. That moves the outage. |
| The same promise with an expiry | It covers only restarts within the expiry, stops B and C for that long, and makes safety depend on clocks. |

`TestOldDiskLosesCommittedEntriesWithoutRecoveryRule` runs a rule that serves, and shows the loss.
`TestBareMajoritySurvivesCrash` is expected to fail.

## A crashed replica and an empty one wait for each other

The stricter rule for empty replicas (ea625ad) has a cost that 51a94f1 did not have. A stays down, B restarts after a
crash, and C restarts empty. B and C each have two of the three witnesses that they need, so four running members serve
nothing until A starts or B is restarted with `--assume-intact-log`. With D and E cut off at t:

1. A, B and C lose power at t, and C loses its disk.
2. A, B and C first commit an entry. C loses its disk, and B starts on a snapshot from t.

A timeout or any other rule that serves in the first loses the entry in the second, as 51a94f1 did. The rule stays: an
outage that an operator can end is less harmful than a silent loss through a single old disk.

`TestCrashedAndEmptyReplicasRecoverWithoutFifthMember` is expected to fail. It also requires that the flag ends the outage.
