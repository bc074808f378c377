# Paced replication

[replication-rounds.md](replication-rounds.md) describes what has since replaced this design.

## Problem

At scale 10 a replica used under half of its cores, yet short requests waited 82 / 433 ms at p50 / p99 and 0.9% were refused because commits
were late. It sent and received 28,000 packets a second, at a round trip of 20 ms.

| Suspect | Finding |
| --- | --- |
| The event loop | 31% of one core in the profile, half of it socket writes |
| In-flight windows | 4 MiB and 1,024 messages per follower, against about 30 KB and 6 per round trip |
| Syncs, applying | 15% and 75% of a core, the latter spread over 20 shards |
| The limit of 2,000 urgent entries a second | Not a limit on commits, nor on packets: each of a leader's four poll loops also proposed 50 times a second, nearly always with an urgent record |
| The refusal | Its 512 KiB are 210 ms of one shard's records, so any pause of that length refused requests that had 10 s to start |

An urgent entry costs 13 appends, 13 acknowledgements, 13 more to its first reader and a commit notice for each other reader. At up to 300
entries a second per leader, that is over a third of all packets, before TCP's own acknowledgements.

## Roofline

One packet per peer and interval T carries everything: 19 / T packets a second, or 1,900 at 10 ms. Traffic then alternates in direction, so TCP needs
few pure acknowledgements. A record waits T / 2 for the leader's packet and about T / 2 for the quorum's. Forwarded requests and cell messages add about 1,200.

## Options

Whole cluster in virtual time, 20 replicas, round trip 4 to 8 ms, replies of 8 tokens. The first 1.2 s of each 3 s run precede the pacing.
The network has no cost per packet, so the waits show the price of pacing and not its gain. Few streams also mean one poll loop, which favours "immediate".

`go test ./test/simulation -v -run MeasurePeerTraffic -request-rate 8333 -shards 40`

| Requests a second, shards | Variant | Peer writes a second per replica | Added wait p50 / p99, ms |
| --- | --- | --: | --- |
| 8,333, 20 | Immediate | 8,972 | 29.8 / 43.7 |
| 8,333, 20 | Paced | 3,139 | 32.0 / 46.1 |
| 8,333, 40 | Immediate | 10,107 | 29.9 / 44.2 |
| 8,333, 40 | Paced | 3,487 | 32.6 / 46.4 |
| 833, 20 | Immediate, as built | 4,579 | 23.2 / 34.9 |

Pacing at scale 1 would save about 2,400 of a replica's 30,000 to 40,000 packets, and add up to 9 ms. So it starts at three times the urgent limit.

Rejected by calculation:

- **Deferring every entry**, with the existing flush at 10 ms. The flush syncs before it sends, and the reader needs a commit notice: 20 ms and three
  network delays, against 10 ms and two. Paced acknowledgements go to every reader, because those packets leave anyway.
- **Pacing in the transport.** It would also delay the forwarded request and the cell's round trip, by 15 ms in all, to save 1,200 packets.

## Refusing only a sustained backlog

A higher threshold would leave a standing queue of that length under real overload. The proposer instead sums the time for which commits have been late,
and refuses once that reaches a tenth of `max_wait`, at most 1 s. Timely commits reduce the sum at a quarter of the rate, because under
overload the refusals themselves produce them. At twice the commit rate the delay then settles under 450 ms, which a test checks.

## On separate machines

Two runs of about 80 s at scale 10, with 40 shards and a kill, refused nothing. The short wait was 67 ms at p50 and 400 to 600 ms at p99, at a round trip of 13 ms in the first.
The tail belongs to single leaders for seconds at a time, on machines that lost up to 2.6 cores to other tenants, and to some survivors that led three shards.
It does not depend on the reader's replica or the server. Peer packets are now a small part; half of a replica's bytes are still the log, at 28 MB/s each way.

## Shards per replica

A survivor that takes a whole replica's load needs more than 15,000 sockets. With two shards per replica it takes half. Their second choices already differed,
but one's third choice was the other's second, so a lost election put both on one replica. The third choices now follow all second choices.
