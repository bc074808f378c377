# Elections at long link delays

## Problem

With five replicas 110 ms apart and two of them killed, shards stayed without a leader until the two returned. Candidates campaign in an agreed order,
80 ms apart. Above 80 ms one way, the second candidate starts before the first one's vote request can reach it, so both win their pre-votes and vote
for themselves. Three survivors need all three votes. The order and the delays are the same in the next term, so the split repeats for ever.

We first suspected the announcements of lost candidacies. They play no part: idle followers have equal logs, and nobody announces anything.

## Options

`TestElectionEndsAtEveryLinkDelay` kills two of five replicas, with equal or random link delays up to the one shown. The table gives the median and the
longest virtual time until all five shards have leaders, over 6 seeds (24 for the first row). "Never" means not within 60 s.

| One way | 40 ms | 110 ms | 200 ms | 300 ms |
| --- | --- | --- | --- | --- |
| Before | 0.34 / 0.75 s | 4.9 s / never (10 of 24) | 2.5 s / never (7 of 24) | 4.5 / 7.8 s |
| Vote timeout follows the round trip, with a random delay after each term | 0.34 / 0.91 | 5.0 / 10.5 | 18 / 23 | 13 / 30 |
| A replica that grants a pre-vote suspends its candidacy, with the random delay | 0.34 / 0.34 | 0.95 / 0.95 | 2.5 / 2.5 | 13 / 40 |
| Both, without the random delay | 0.34 / 0.35 | 0.94 / 0.96 | 1.7 / 1.7 | 2.4 / 2.4 |
| **All three, as built** | 0.34 / 0.35 | 0.93 / 0.94 | 1.7 / 1.7 | 2.4 / 2.4 |

As built, an election takes about eight one-way delays: three to find the port closed, and five for the pre-vote, the vote and the first heartbeat.
At 400 ms it takes 3.0 s.

Suspending the candidacy does not depend on the delay. Two pre-votes that cross arrive before either has succeeded, and the later candidate in the
order gives way. A replica gives way to each candidate once per election, so one that cannot win blocks nobody. We did not build a stagger that grows
with the round trip: every candidate whose log is behind would then cost a round trip, where now their pre-votes overlap.

The random delay gains nothing in this test. It stays because the tie-break needs an agreed order, which replicas lack while their configurations or
builds differ. The second row shows that chance alone then ends an election.

## Found on the way

- At 400 ms the elections ended, but no follower became current again. Its read barrier takes two round trips, which counted as lag.
- A leader that stepped down for lack of a majority could not be elected again for a second, because its followers still counted it as their leader and
  ignored its pre-votes. Its pre-vote now ends that. The restart of one of a bare majority took up to 1.02 s before.

Above about 450 ms one way, a dial and Raft's quorum check exceed their limits of one second, and the cluster does not work at all.
