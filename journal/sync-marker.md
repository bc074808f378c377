# The sync marker

## Problem

A volume's snapshot is, byte for byte, a disk after a crash. `bugs/unprovable-logs.md` proves that with volumes alone no
rule is both safe and live, and the rule of release 0.4 was neither. Recovering replicas counted each other as
witnesses, so two old snapshots lost committed entries (`TestTwoOldDisksKeepCommittedEntries`). And a crashed replica of
a bare majority had too few witnesses, so two of three served nothing (`TestBareMajoritySurvivesCrash`).

## Options

| Option | Result |
| --- | --- |
| Trust the disk, as etcd does | A restored disk loses entries silently. The product promises the opposite. |
| Detect copies by file IDs and recovery numbers | Built for 0.4. It misses snapshots from a replica's last run, and is now deleted. |
| No recovering peer is a witness, and nothing else | Safe, but the two outages above remain. |
| That rule, and a marker that each start clears | By reasoning: a second crash before the first recovery ends needs an operator, so a crash loop stops a bare majority. |
| That rule, and a marker with a lineage | Chosen. |
| Also keep what peers confirm in their markers, so that crashed replicas confirm each other | It would cover a crash of all processes while a member is down. But two replicas that have run on other machines and return to their first ones would confirm each other's old logs. |
| A mapped file instead of `pwrite` | It saves the 1.3 µs of `BenchmarkStore` in each group commit, whose sync takes hundreds. A kill could separate the stores of its three fields. |

## The rule

A replica's Raft node starts once it has one of these. N is the number of voters, and q their majority.

- **All:** every voter and every other known replica has reported.
- **Witnesses:** N − q + 1 recovered peers have reported.
- **Token:** all holders of its restart token confirm it, and they are at least q − 1 (`recovery-rule.md`).
- **Marker:** q − 1 recovered peers with its membership hold its lineage.

The marker has a lineage ID, the run, and the sequence of the last synced record. It is written after each sync, before
any response leaves. Each run's first record names the run. A start whose log is that of the marker's run, and has that
sequence, continues the lineage. Any other start draws a new ID. Every poll names the sender's lineage. A peer holds it,
in memory, if the sender has recovered and synced that recovery, and drops what it holds if a poll names another.

## Why it is safe

**Invariant.** A replica votes for no log that lacks an entry whose commit counted it, in any of its runs. Raft's
argument for elections then holds. The same reports bound the terms in which it may have voted.

Take the runs of all replicas in the order in which their Raft nodes start, and assume the invariant for the earlier
ones.

1. *All.* One copy of the entry survives, by assumption, and its holder has reported. So the floor covers it.
2. *Witnesses.* The other q − 1 replicas of the commit include one of any N − q + 1 peers. That peer has recovered, so
   by the invariant its log has the entry. This is the step that failed in 0.4, where the peer could be recovering.
3. *Marker.* It follows from two facts.

   - *A lineage forgets nothing.* Whatever a run acknowledges is synced and then covered by the marker, and the next run
     of the lineage has that record. When a run announces its lineage, its synced log also covers all earlier lineages,
     by the invariant.
   - *If q − 1 peers hold a lineage, no run of another has started its Raft node since it was last announced.* Consider
     the first such run. With all or with witnesses it polled at least N − q + 1 of the N − 1 peers. They dropped the
     lineage, at most q − 2 still hold it, and only a new announcement restores a hold. It did not use a marker, because
     the announcing lineage had left its own at most q − 2 holders in the same way. That leaves the token.
4. *Token and marker together.* A token's user polls only its holders. If those are N − q + 1, that is enough as above,
   and a marker's user in turn polls one of them, which voids the token. If they are fewer, the orderly stop clears the
   marker before it writes the token, so nobody can claim that lineage again.

A run under another membership need not poll any of these peers. But a change is committed by a majority of the voters
before it, which includes the replica or a confirming peer. All of them must show the same voters, no pending change,
and the same revision, which also reveals a change that was reverted. A recovering peer could have forgotten the change,
so it confirms nothing. A sole voter has no peer, so it has no proof by marker.

The argument needs no marker to be cleared or even present. It needs only that a marker is never rolled back while its
peers keep their memory. So the file is on tmpfs, is named after the boot ID, and is read only from a private directory.

**Assumed.** A replica does not run twice at once, and no machine's memory is restored. A released run polls only a bare
majority. If it is on another machine than its predecessor, and the missing peers are running but cut off, they still
hold the old lineage. The manual therefore asks that the missing replicas are stopped.

## Checks

`TestNoHistoryForgetsPromise` drives the pure state machine through seeded histories of three to five replicas with two
hosts each: crashes, also between a sync and its marker, power losses, orderly stops, moves, snapshots, empty disks,
partitions and releases. It checks the invariant after every step. Its voters are fixed, so the membership conditions
are covered by the scenario files and by `TestMembershipHistories`.
100,000 histories of 150 steps gave no violation in 66 s. They had 3.6 million recoveries by reports, 88,000 by a token
alone and 67,000 by a marker alone. The default run has 4,000.

`test/mutation/rules/recovery.yaml` removes each condition, and names the test that then fails.

## Wrong guesses

Writing the argument found these, before they were built.

- The first design kept the marker at every orderly stop. Step 4 failed: a copy used the token beside one peer, and the
  original then used the marker beside the other. `TestTokenOfBareMajorityEndsLineage` has that history.
- Clearing it at every orderly stop is safe, but makes SIGTERM worse than SIGKILL: the token needs all holders, so a
  replica of three waited if another died during its restart.
- The lineage alone seemed enough to identify a log. But two runs of one lineage can write different records at one
  sequence, if the first was never acknowledged and a snapshot undid it. So the marker names the run too.

Review found that a waiting replica truncated its log once the replayed records had expired. That write replaced the
marker, so after another restart `lengthwise replica release` accepted the old copy
(`TestReleaseSkipsOldLogAfterLongWaitAndRestart`).

## Cost

On real processes, two of three replicas answered a new request 0.23 to 0.54 s after a SIGKILL and the start of the next
process, in eight runs on three cores of a busy machine.

If a member stays down while all others restart, they wait, where 0.4 recovered after 2.2 s. That also applies to a
replica that is no member any more but is still in the file. `lengthwise replica release` ends the wait for all of them.
In 10 of 200 simulation seeds that happened after a forced membership, whose survivors restart together with the lost
replicas in their files. Those histories now require the wait, and then release the replicas.

A replica that cannot open its damaged data is such a member. It discards that data only on the word of recovered peers
(`damaged-data.md`), so one damaged disk in a power loss needs a release too.
