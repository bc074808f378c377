# Leadership under gray failures and uneven load

## Resumed replicas caused a second failover

With 20 replicas on 8 cores, 4 were stopped for 8 s. After they resumed, healthy pairs declared each other silent, and replicas refused calls for up to 5 s.

We first suspected stale leaders, abandoned handshakes and packet loss. The kernel's counters showed no loss. The sockets showed the cause: up
to 7.5 MB waited on one connection, more than the whole log of those 8 s. A resumed follower answers about 80 queued heartbeats, and for each
answer Raft sends its probe of up to 512 KiB again. That saturated the CPUs.

A leader now repeats a probe only once the follower has echoed a later packet. In the same run the largest backlog was 238 kB, and no healthy
replica was declared silent.

## A replica that runs 100 ms of every 500 ms

It answers within every timeout, so no peer suspects it. Shorter timeouts would cause elections whenever a machine is busy. The replica can see
the cause itself, as late timers, and it can still transfer in good order. It lost its shards after 2.4 s.

If most replicas pause, the cluster lacks CPU, and transfers would only concentrate the load. The first version counted peers in their 30 s
penalty for that, so the third of three successive failures kept its shards. It now counts peers that have paused within a second.

## Elections after urgent entries

Only the fastest followers have the last entry, so the preferred successors often cannot win, and each cost a stagger of 80 ms. A candidate that
crashed after getting votes cost 300 ms. Letting a follower campaign as soon as it sees a candidate behind it risks split votes. Instead a candidate
announces when it cannot win. Virtual time from two crashes until three new entries are applied, 60 ms of which is the test's pace, over 100 or 150 seeds:

| | 5 replicas, p50 / maximum | 20 replicas |
| --- | --- | --- |
| Before | 85 / 340 ms | 85 / 455 ms |
| When Raft reports the pre-vote lost; no wait for a crashed candidate | 85 / 240 ms | 75 / 100 ms |
| Unreachable voters count as refusals too | 80 / 135 ms | 75 / 100 ms |

## Replicas that are busy or slow

We first measured load in client streams, which leadership does not change, so a transfer cannot cause the next one. The first version moved every shard
from a replica with twice the mean. On the VMs, the busiest replica's clients then cost it 4,000 packets a second, and a second shard would
cost the receiver 28,000. A shard then moved only if the receiver ends 15% below where the sender was, with a client stream weighted as a quarter of a
generation. With Zipf clients that moved a shard at 5 replicas and none at 20 (commit "Prepare planned transfers, and move a shard for load only if that lowers the maximum").

Both versions guessed the wrong cause. In a full-size burst one leader set the p99, 230 ms against 60 to 100 ms elsewhere. Its machine lost CPU time to
other tenants, and its round trip was 40 ms at the median while the others had 4 to 11 ms. It had few clients and no long pause. Placement now acts on that
symptom. Commit latency would measure only leaders, and the acknowledgement latency only the fastest followers, so each envelope states how long it held
its echo, which gives a round-trip time for every peer at no extra packet.

Unlike the client count, latency depends on leadership, so it can oscillate. A replica that has shed a shard takes none for 5 minutes, doubled at each
relapse. A receiver passes on the extra shard before its own, and shedding stops once a fifth of the replicas, or two, are on hold. Each rule has a test in virtual
time, where the transfer follows within 3 s.

That hold outlived its reason at ten times the peak. In `production`, two of the five replicas of each partition shed shards in the first minute, 25 in all, and 14 of
them before the first request. For the next five minutes the other leaders used 3 to 3.7 cores and 30,000 packets a second, and
filled their memory budgets, while a replica on a quiet host was 72% idle. A hold now ends once the leaders' median has for 10 s been slow, by the same
measure, against the median at the time of the shed. A shorter first hold was rejected, because a shard that slows every receiver would then move ten times as often.

## A cell that moves across a failed link

One fault schedule (seed 2940, not on reruns) cut the link between two of three replicas for good, and requests got 503 for 5 minutes. A shard leader that
cannot reach the cell should transfer its shard, but it checked only the last host it knew. The cell had moved to the silent peer just after the cut, in the
rebalancing that follows a restart, so that host was the connected predecessor. In a directed test, cuts 4.4 and 4.8 s after the restart failed, and one after 6 s passed.

An unknown host now counts as silent if any peer is silent and the replica leads a shard. The second condition keeps a start or a lost majority from making
replicas ineligible. We rejected two designs without building them. Relaying the host's name needs a new peer message. Making every replica that misses a shard's
leader ineligible would oscillate: both ends of the link transfer their shards, catch up, and get them back.

## Planned stops

A stop used to wait 4 s for generations that cannot be continued, and a removal not at all. Handing a server connection to another process is
impossible, so both now wait up to 10 minutes, shard by shard. The price is that such a shard refuses new requests of that kind meanwhile.

## A congested leader

In a whole `burst` on 80 VMs, one leader's machine lost packets for about five seconds. Its messages kept arriving, ever later, so no follower's
election timeout expired, and Raft's quorum check counted the late responses. After 1.5 s without a timely confirmation all 19 healthy replicas failed
`/readyz` for three seconds, and their clients needed 6,365 retries and resumptions. Shedding a slow replica needs 2 s of evidence and a transfer, which such a leader cannot complete.

A delay that grows to 0.9 or 3 s each way reproduces it in the simulation: every replica was unready, and the new leader came 6 and 8 s after the start of the ramp.

| Option | Assessment |
| --- | --- |
| The leader steps down on late confirmations | Its heartbeats in flight hold off the election for as long as the delay. Not built. |
| Followers that hear a majority stay ready for longer | It delays the release of clients when only their link to the leader fails. Not built. |
| A follower ignores a leader whose confirmations are 1 s old while a majority's are fresh | A new leader after 2.1 s of the ramp, and no other replica is unready. **Chosen.** |

The first version ignored the leader for 3 s and did not count its late messages as contact. A follower whose own link to the leader had a round trip of 1.1 s
was then unready for 3.5 s, since nobody else wanted an election. The rule now lapses after 1 s, and the ignored messages count as contact.
It has run with real processes behind a delaying proxy, but not on separate machines.
