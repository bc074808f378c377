# A replica trusted a past membership

## How it showed

Model-run tests of the operator's tools and of storage found four cases on real processes, and a model's reading of the
code the fifth.

| Case | Result |
| --- | --- |
| The founder of a cluster that grew from one loses its disk, and its peers go silent | It served alone and empty, and the replicas diverged. |
| Two empty founders meet a third that missed the growth to five | They served as a majority of three. |
| An empty replica stalls while it replays a period in which it was the only member | It elected itself, and never rejoined. |
| The only member has a damaged log, and a removed replica still runs | It discarded its data, and served that replica's old state. |
| An old disk from a period as the only member starts while the others are down | It served alone. |

## Cause

The recovery rule ended once all voters of the most advanced report had answered. That proves something only if those
are the current voters. The founders, a membership in the middle of the log, and that of a lagging or removed replica
all look the same as the current one.

## The rule

A replica acts on a membership only if it has evidence that no successor was committed:

1. Voters that remember intersect each of its majorities, and none has a successor in its log; or
2. every replica that could know a successor has reported, and one of the voters has data. Those replicas are the
   voters, the configured replicas, and the members of the newest membership that this process has seen.

The first holds because a change is committed by a majority of the membership that it replaces. One of that majority
has reported, so the most advanced report has the change. The same test on the latest membership of that report
excludes a further one. A replica that started empty and has not caught up does not remember, and no replica vouches
for itself. A removed or lagging replica does remember, and is a valid witness for the memberships that it was in, but
its *latest* membership must pass too. That was missing from the decision to discard damaged data.

The second holds because a surviving copy of each entry is on a current member, and a configuration that is up to date
lists all of those. The newest membership is kept when its reporter goes silent, and is passed on in reports, which
covers most outdated files too. Only the reported log position is dropped, because an uncommitted entry of a failed
peer must not block elections.

A vote floor is set or lowered only on such evidence, so a replica that replays a past membership cannot campaign in it.

## Rejected

- Storing the reported voters as the base membership covers only the first case.
- Exempting configured replicas that the log knows as removed: replacements reuse those names.

## Cost

The only member of a cluster waits if its file lists other replicas that are down, or if a learner is down. To keep the
routine restart after a removal or a forced membership working, its restart token is valid for 10 s of the wall clock,
and a sole voter promotes nobody in the first 10 s of a run. A copy with a valid token thus cannot have missed a second
voter. An addition right after such a restart takes up to 10 s longer.

Old disks on several replicas at once counted as remembering for each other, until `sync-marker.md`.

## Tests

`test/simulation/membership_history_test.go` has the scripted cases, and `TestMembershipHistories`, of which 5 of the
first 10 seeds fail on 51a94f1. `internal/cluster/replication/outdated_membership_test.go` has the stalled replay, the
outdated file, the removed replica as the best report, and the token.
