# Where the stall after a kill goes

## Problem

In the burst on separate machines, killing a replica stalled a short reply for 0.69 s, and killing 5% of the servers for 0.60 s. The target is 0.5 s.

## Breakdown

The gateway's part is from virtual time, with no cost per packet: 10 replicas, a full pool of 1,600 slots, round trip 8 to 16 ms.

| Step, ms | Replica killed | Servers killed |
| --- | --: | --: |
| The kernel closes the process's sockets (below) | 120 to 260 | not measured |
| Peers find the port closed | 16 | |
| Pre-vote, vote and first commit | 50 | |
| Stop, grant, start and connection; for servers also the poll and a preemption | 45 to 60 | 75 to 155 |
| Prefill and a token, for the longest of about 180 prompts (4,000 tokens, from the workload's distribution) | 330 | 330 |
| Commit and delivery | 35 | 30 |
| Sum | 600 to 750 | 435 to 515 |

The gateway takes about 150 ms, or 12 round trips. The prefill alone is two thirds of the target.

## The kernel

Linux frees a killed process's memory before it closes its descriptors. Time from `SIGKILL` until a loopback peer reads the end of the oldest
connection, for a process that only touches memory and opens sockets, on a busy 32-vCPU VM:

| Process | 4 KiB pages, ms | Huge pages, ms |
| --- | --- | --- |
| 10 MB | 3, 4, 3 | 2, 3 |
| 700 MB | 121, 177, 120 | 9, 9 |
| 700 MB, 3,000 sockets | 260, 209, 168 | 56, 75 |
| 1,900 MB, 3,000 sockets | 389, 521, 608 | 104, 77 |

That explains why the fault suite's small processes fail over in 70 to 180 ms. Go does not request huge pages, so it gets them only where the system's setting
is `always`. The manual now recommends that.

## The burst of resumptions

At scale 10 a kill stalled short replies for 3.4 s, and new requests of that shard for up to 2.4 s. The successor had resumed 2,600 requests at once. Three quarters
were long replies, each with a disk read and a prefix of about 25 KB to send, and the short ones queued among them.

A replica now resumes its inherited requests in order of length, and only a few of those past their first quantum per commit. The commit latency sets the rate,
so it falls when the replica's network is congested. In virtual time, with 530 inherited requests and a temporary model of the
replicas' network that charged 20 µs per write and 20 ns per byte, one run each:

| Long replies per commit | Longest stall of a short reply, ms | New requests' wait p90, ms | Median long reply reaches its server after, ms |
| --- | --: | --: | --: |
| All | 554 | 169 | 240 |
| 64 | 409 | 95 | 259 |
| 24, as built | 353 | 56 | 284 |

At scale 10 the successors' commits then took hundreds of milliseconds, and the last long reply stalled for 7.7 s. The wait now ends after 2.5 to 5 s, which keeps it far below `max_pause`.

## Options that we dropped

- **Commit notices to every replica** for an inherited request, whose reader is unknown. Built and measured: the stalls ended 309 to 325 ms after the kill without
  and 310 to 328 ms with them. Other urgent entries already carry the commit index.
- **A shorter silence timeout**, or closing the peer sockets first through a duplicate with a high descriptor number. The dead leader's connections to the
  servers would still hold their slots, so the new attempts would meet full servers. A timeout under 200 ms would also replace leaders whose machine only pauses.
- **Dispatching a continuation before its start commits** saves one commit, which the handshake already overlaps. Two leaders could then run
  the same attempt number, which [the handover](handover.md) rules out.
