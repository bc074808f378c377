# Recovery rule

`sync-marker.md` has two later changes: a recovering peer is no witness, and a replica can prove its log after a crash.

## Problem

Raft assumes that a disk never forgets. Ours may come back empty, torn or restored from a copy, with no operator. A replica that has
forgotten can break Raft in four ways:

| Hazard | Countermeasure |
| --- | --- |
| It elects a candidate that lacks a committed entry | No vote for a candidate behind the highest position that N − quorum + 1 peers report |
| It votes twice in one term | It abstains in the highest reported term |
| It acknowledges a leader that it helped to depose | It ignores all Raft messages until it has adopted that term |
| A leader or candidate still counts what it sent before | Incarnation numbers, and expiry after 1.5 s |

`TestOldDiskLosesCommittedEntriesWithoutRecoveryRule` shows the first hazard: with the rule off, replicas apply different entries at an
index that was committed. With the rule on, the same schedule waits for the third replica and loses nothing.

## Options

These were compared by reasoning; only the last was built.

- Remove the member and add it under a new ID. That needs a working majority, and it cannot detect an old disk.
- Apply the rule only after an unclean shutdown. A copy of a cleanly stopped directory carries the clean marker.
- Poll after every start. It costs one round trip when all peers answer, and availability when too few do.

## What polling alone misses

The first design stopped at N − quorum + 1 reports. With five replicas: R acknowledges an entry to leader L, loses its disk, and polls C, D
and E, which do not have the entry yet. C then receives it, and L commits on L, R and C. R, D and E can now elect a leader without it. A vote
held by an unreachable candidate has the same flaw.

Gossiping every replica's incarnation with every acknowledgement would close this without clocks, but incarnations that survive a disk
loss are random and cannot be ordered. We chose expiry. Every message echoes the recipient's incarnation and last timestamp, so a leader
knows on its own clock when a follower was last running. After 1.5 s it discards that follower's uncommitted acknowledgements, and a candidacy
stops counting votes. A replica that cannot hear all peers uses only reports made 2 s after its start. Recovery from a power loss with four
of five replicas takes 2.19 s of virtual time; a single restart with all peers takes 80 ms.

etcd's Raft never lowers a follower's match index, and the next heartbeat then panics the follower. Transferring leadership would reset it,
but would interrupt every generation at every restart. The leader instead removes and re-adds the follower in memory. Removal alone is unsafe:
from four voters to three, the quorum drops to two and Raft commits immediately. A temporary voter that acknowledges nothing prevents that.

## Other decisions

- The floor is not stored or forwarded. A reported entry may be unsynced and vanish with its holder, and a stored floor would then block all
  elections for ever. A replica keeps polling and takes the lowest valid floor.
- N comes from the most advanced report, because an old disk also holds an old membership. A disk from a one-replica cluster needed no
  reports at all, so a start now waits up to 2 s for every configured replica.
- `AssumeIntactLog` counts the replica's own log as a report. It is off because that is exactly the assumption that the test above breaks.
- `ForceMembers` commits a membership entry on the most advanced survivor without a quorum. It is off because it gives up entries that only
  the lost majority held. It changes the cluster ID, so that a returning majority cannot overwrite the survivors.

## An orderly restart with a bare majority

With two of five replicas down, a restarted survivor hears two peers and needs three, so a routine restart stopped the service until an operator
passed `--assume-intact-log`. A marker of a clean stop proves nothing, because a copy carries it too. What is needed is proof that no later run existed.

Before it stops, a replica has its reachable peers note a random token, and it writes the token as its last record. A peer keeps it in memory and confirms it only
to the first incarnation that it meets afterwards. At the next start all holders must confirm it, and they must form a majority with the replica. Any run in
between that could have promised something has met a holder: either it used the token, or it heard N − quorum + 1 peers, which intersect the holders.

| Tempting simplification | Why it is wrong |
| --- | --- |
| Any majority of peers confirms | Of four holders, two pairs could each confirm one copy of the disk. |
| Write the token when the peers have noted it | The replica goes on acknowledging, so a copy from that moment lacks entries. |
| Peers store the token on disk | Their disks may be old copies too. |
| Ignore the membership | After a change, a run can pass the recovery rule without meeting a holder, even if the change is later reverted. |

The token replaces a noted log position, because it is itself the last record. The restart takes 0.05 to 0.3 s of virtual time. A crash, or two survivors that
restart at once, still need a further replica or the operator.

## Which copy a forced membership continues

The survivors compared the index of a checkpoint with the last index of a log, without terms. A deposed leader with 200 uncommitted entries thus beat a replica
that had applied 10 committed ones at the same indexes, and the two continued with different states.

Comparing (term, index) pairs fixes that case but not its kind. An entry of term 2 can be committed in term 4, while another log has term 3 at the same index
(figure 8 of the Raft paper), and Raft excludes that log only through a majority. Survivors therefore report where each term starts in their logs. The
most advanced log that contains the last entry known to be committed wins, and if none does, the state machine that holds it. Independently, a replica now
stops if the log has another term at the index of its checkpoint.
