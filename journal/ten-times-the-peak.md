# Ten times the peak

## Questions for separate machines

Ten times the peak is 8,333 requests a second and 100,000 streams on 8,000 servers. Its simulated servers alone need 46
cores, so one machine holds a quarter of it. That leaves these questions for 20 replicas of 8 cores in four partitions
and three zones:

1. Do they carry `burst` and `production` at that size without a refusal, and where does the time go?
2. What gives way first, with clients on the replicas and on front ends?
3. What do clients see when a zone is lost with a third of the servers, when it is cut off, and when all replicas lose power?

Short runs of the steady trace come first, because a whole workload holds the machines for a quarter of an hour.

The loss of a zone collapsed one partition. On one busy machine, the simulated servers lacked CPU before the replicas did,
so the question of which change ends that collapse went to one partition's share of the machines, with slowed replicas.

Those runs left further questions, which one machine cannot answer either:

4. How much of the tail belongs to the simulated servers and the clients? Their machines get 8 cores instead of 4.
5. Does promise 3 hold in `production` now that a start has a lease, and what did the fewer claims gain?
6. Do placement by speed and the front ends' new gate shorten the tail and end the refusals?
7. What do the final code and release 0.4 measure on the same machines?

## Method

`scripts/benchmark-machine` ran each machine's part, with the phase trace of [where the time goes](time-breakdown.md#method).
There were 20 replicas of 8 cores in four partitions, 32 machines of 4 cores with 250 servers each, and 20 client machines of
4 cores. Replicas and servers were in three zones, with no added delay between them. The servers had built-in sidecars, and wrote
3 tokens at a time, or 6 after the first 256. Clients used the replicas in turn over HTTP/2. Where a column says front ends,
each client machine ran one, so the hop from the client to its front end was on loopback.

All were AMD EPYC VMs on shared hosts. Each machine's packets pass through one user-space thread, and an idle round trip took
2 to 3 ms, so **the limit of the wait is about 10 ms**: five round trips and two syncs. Each column is a single run.
The steady trace had 101,000 streams.

## Where the time goes

| | Limit | Steady trace, 7c684e6 | The same with front ends | `production`, b624666 and the next change of the processor count |
| --- | --: | --: | --: | --: |
| Measured period, after the warm-up, s | | 30 after 35 | 30 after 35 | 120 after 200 |
| **Added wait of accepted short replies, ms: p50 / p99 (mean of the slowest 1%)** | 10 | **66 / 804** (1,017) | **50 / 555** (767) | **102 / 2,147** (3,849) |
| The load generator sends late | 0 | 0.1 / 6 (2) | 0.2 / 38 (12) | 0.1 / 16 (1) |
| Client to entry process, and back | 2 | 6.5 / 227 (139) | 0.7 / 77 (36) | 8.2 / 277 (134) |
| Read, parse and predict, with any wait for CPU | 0.05 | 0.1 / 168 (197) | 0.1 / 127 (115) | 0.1 / 250 (646) |
| Entry process to leader, and back | 2 | 8.4 / 290 (311) | 6.4 / 153 (181) | 12 / 341 (66) |
| Key lookup and admission | 0 | 0.1 / 9 (14) | 0.1 / 4 (1) | 0.6 / 195 (56) |
| Commit the request | 2.3 | 15 / 144 (113) | 13 / 65 (37) | 38 / 591 (125) |
| Leader to server, and back | 2 | 7.5 / 294 (167) | 7.2 / 288 (348) | 8.1 / 1,548 (2,776) |
| Commit the first token | 2.3 | 14 / 123 (73) | 12 / 59 (37) | 15 / 234 (44) |
| Half, 90% and all of the replicas had finished their short replies, s | 71; 326 | 71.1, 71.2, 71.4 | | 329.0, 330.4, 331.7 |
| **A replica's machine, % of its cores** | | | | |
| Computing; system calls and interrupts, with the tunnel | | 23; 21 | 18; 19 | 32; 27 |
| Waiting for the disk; for the host's CPU (on the worst machine); idle | | 1; 21 (55); 34 | 1; 22 (46); 40 | 2; 8 (39); 33 |
| Packets into one replica, thousands a second: mean (most) | | 16 (22) | 12 (22) | 27 (35) |
| Cores of all replicas; of the front ends | | 49 | 39; 19 | 62 |
| Cores of the servers with their sidecars | | 43 | 43 | 50 |
| Largest replica, GiB | | 1.4 | 1.1 | 4.0 |
| Refused, of all requests | 0 | 2.0% | 2.7% | 0.2% |

- **CPU is no longer the limit.** Twenty voters needed 101 cores for the steady trace. No machine was short of cores.
- **The refusals of the steady trace were a wrong diagnosis.** All had the cause `cpu`, at processes whose hosts withheld 20 to 55% of
  their time while a fifth of it was idle. The gate now tells such stalls from a shortage.
- **The slowest 1% of the steady trace waited for slower machines.** Four entry replicas, whose hosts withheld 20 to 55%, had 20% of the
  requests and 52% of the slowest.
- **`production` is limited by the network.** Each replica received 40 MB a second and sent as much. Its links to the sidecars were
  then late by seconds, so that servers were ejected 977 times. Only 64% of the input was cached, and 7.8% of the servers' time
  went into repeated prefill. Most guards failed. Its long replies were abandoned 20 s after the last arrival.
- **Promise 3 failed** for 1 request in the first run and for 4 of 2.7 million in `production`. In the four cases that we traced, the
  first attempt reached its server 0.4 to 0.6 s after the second had started elsewhere. The client got one reply.

## The main job, before placement by speed

This is all of `burst` at scale 10 with seed 42, through front ends, with eight HTTP/2 connections from each client machine.

| | Limit | Measured |
| --- | --: | --: |
| **Added wait of accepted short replies, ms: p50 / p99 (mean of the slowest 1%)** | 8 | **38 / 579** (893) |
| The load generator sends late | 0 | 0.1 / 36 (34) |
| Client to its front end on the same machine, and back | 0.1 | 0.8 / 166 (221) |
| Read, parse and predict | 0.05 | 0.1 / 4 (44) |
| Front end to leader, and back | 2 | 4.7 / 69 (94) |
| Key lookup and admission | 0 | 0.2 / 6 (4) |
| Commit the request | 2.3 | 9.3 / 55 (23) |
| Leader to server, and back | 2 | 7.5 / 361 (453) |
| Commit the first token | 2.3 | 8.7 / 42 (20) |
| The last short reply, and the last report, s | 486; 720 | 486.8; 782.5 |
| A replica's machine, %: computing; system calls and interrupts; disk; withheld by the host (worst); idle | | 23; 22; 2; 13 (35); 40 |
| A server's machine, likewise | | 34; 20; 0; 13 (37); 33 |
| Cores of the replicas; of the front ends; of the servers with their sidecars | | 47; 17; 51 |
| Largest replica, GiB | | 2.7 |

The five promises held for all 3,995,863 accepted requests. The front ends refused 5,560, or 0.14%, with the cause `cpu`, which
makes the short p99 wait 627 ms. Nine guards failed, among them the short p99 slowdown at 1.32, 516 preempted short replies and 21
requests to a full server. The times for half and 90% of the machines are missing, because all front ends had the same URL.

- **The median is five times its limit,** and 80% of it is four round trips through the tunnel.
- **The slowest 1% are mostly not the replicas'.** In 52% the longest phase is the server's, and in 31% the client's, on its own machine. The simulated
  servers were 55 ms late at p99 and 1.6 s at most, and were ejected 394 times. The two commits add only 43 ms to those requests.
- **What stands in the way** is that a new request cannot leave a machine that has just become slow. The sidecars of one machine are judged one by one,
  and only after 0.8 s of silence. Placing short replies by each server's recent time to its first token is untried. So is a run with more cores for the
  servers and clients, which would show how much of the tail is the tools'.

**A failed run.** Before this one, three of the 20 generators exited because their front ends did not listen yet, so `check` rejected the run.
Each of the others had one HTTP/2 connection. One fell behind from 5,400 streams on, waited up to 70 s and failed 3,416 requests, although
its front end refused and logged nothing. Another waited 37 s at p99. We suspect that single connection, but have no profile of either end.

## More cores for the servers and clients

With 8 cores on their machines too, the steady trace had no refusal, and 58 / 359 ms. But the hosts then withheld 17 to 27% of the CPU time,
so that each commit took 16 ms. With 4 cores on quieter hosts, the same build had 20 to 24 / 65 to 200 ms in six runs.
**The hosts' load decides the tail, and more cores do not shorten it.**

`production` on those busy hosts had 145 ms / 5.0 s and 0.4% refusals. Promise 3 held. It showed two faults of ours:

- Two replicas of each partition had [shed their shards](leadership.md#replicas-that-are-busy-or-slow) early, so the others filled their memory
  budgets, which caused 96% of the refusals. That is fixed.
- One reply of 6,651 tokens ended in `attempts_exhausted`, which broke promise 4. Its servers' hosts had frozen again and again, and each freeze counts as a
  crash that the reply may have caused. Not counting silent losses would let a prompt that does hang its host pass through the whole pool.
  The fix needs the sidecar's return as evidence, and is not built.

## Release 0.5

These runs have 4 cores for each server and client machine, front ends, [placement by speed](placement-by-speed.md), and
[a gate that admits while its process is idle](overload-stalls.md#an-idle-process-admits). They are single runs with new seeds or on other hosts, so they do not divide the gain among those changes.

| | Limit | All of `burst`, seed 43 | `production`, 120 s after 200 |
| --- | --: | --: | --: |
| **Added wait of accepted short replies, ms: p50 / p99 (mean of the slowest 1%)** | 8 | **29 / 209** (424) | **79 / 676** (1,559) |
| The load generator sends late | 0 | 0.1 / 5 (2) | 0.1 / 41 (50) |
| Client to its front end on the same machine, and back | 0.1 | 0.7 / 14 (6) | 0.9 / 166 (187) |
| Read, parse and predict | 0.05 | 0.1 / 1 (0) | 0.1 / 19 (63) |
| Front end to leader, and back | 2 | 3.4 / 30 (78) | 7.5 / 103 (124) |
| Key lookup and admission | 0 | 0.2 / 5 (22) | 1.2 / 163 (59) |
| Commit the request | 2.3 | 8.6 / 68 (127) | 34 / 248 (100) |
| Leader to server, and back | 2 | 4.6 / 71 (99) | 7.4 / 205 (933) |
| Commit the first token | 2.3 | 8.1 / 51 (87) | 17 / 115 (41) |
| The last short reply, and the last report, s | 486; 720 | 486.3; 787.2 | 331.5; abandoned |
| A replica's machine, %: computing; system calls and interrupts; disk; withheld by the host (worst); idle | | 21; 24; 4; 9 (29); 42 | 25; 27; 4; 11 (36); 32 |
| A server's machine, likewise | | 31; 21; 0; 4 (14); 44 | 35; 26; 0; 7 (29); 32 |
| Packets into one replica, thousands a second: mean (most) | | 16 (24) | 25 (32) |
| Cores of the replicas; of the front ends; of the servers with their sidecars | | 43; 15; 45 | 51; 17; 50 |
| Refused | 0 | 0 | 0.06% |

The five promises held in both. The times for half and 90% of the machines are still missing, because all front ends had the same URL.

- **The median of `burst` is 3.6 times its limit.** Without the burst, the steady trace has 20 to 26 ms. Each of the four round trips takes about twice its idle time.
- **The tail has moved to the replicas.** In 60% of the slowest 1% the longest phase is a commit, and in 24% the server's, which was 52%. Three leaders of one
  partition had 65% of them, with 16% of the requests, and two periods of 20 s had 61%. We have no trace of that partition's machines in those periods.
- **What stands in the way** is that a new request goes to its partition even while that partition's commits are slow. Moving leaders inside it, as happened 81 times, cannot help
  if its majority is slow. A request without a key and without a cached prefix could choose its partition by commit latency. That is untried.
- **`production` waits for the tunnel and for full servers.** A replica receives 29 MB a second and writes 50. 77% of the input was cached, against 59 to 64% before and 79% in `simulate`.

With a zone killed, the next minute had a p99 of 860 ms and a longest stall of 3.1 s, and 97% of the slowest 1% arrived within 2 s of the loss. For 55% of them the longest
phase was admission. With a zone cut off for 30 s it was 610 ms and 4.5 s. Neither run had a refusal, an error or a broken promise.

Release 0.4 ran the steady trace once on the same machines, with 20 voters, separate sidecars and no front ends. It refused 2.2%, had a median of 291 ms, and used 77 cores against 38.

At scale 1, five replicas had 32 / 125 ms in the whole `burst`, where 20 of release 0.3 once had 25 / 46 on other hosts. The server's leg was the longest phase
for 56% of the slowest 1%, on machines of 2 cores that each ran 40 servers and sidecars. The two releases have not run on the same hosts, so a regression is not ruled out.

## Losing a zone

These runs of the steady trace used front ends, and lost 6 or 7 replicas and 31 or 34% of the servers after 42 to 44 s. The
remaining servers then had more requests than slots, so long replies were still paused when the run ended, and were abandoned.

| | Killed, 7c684e6 | Killed, the build of `production` | Cut off for 30 s, the same build |
| --- | --- | --- | --- |
| CPU time that the replicas' hosts withheld, mean (worst) | 15% (45%) | 5% (22%) | 6% (23%) |
| Promises | 1, 4 and 5 failed | All held | All held |
| Refusals; streams that their clients had to resume | 8,725; many | 0; 0 | 0; 0 |
| Short wait in the next minute, p50 / p99 | 2.1 s / failed | 27 / 818 ms | 39 / 1,030 ms |
| Longest stall, short replies / others | 58 / 59 s | 2.7 / 2.9 s | 4.7 / 27 s |
| Requests sent to a full server | 11 | 11 | 15 |

The first run is the collapse of [a takeover that caused the next one](takeover-feedback.md). The later runs were on quieter hosts, so
they do not show how much of the difference is due to its fix. Before their faults, one client machine's p99 over periods of 2 s was 39 to 85 ms.

In both later runs, all of the slowest 1% arrived within 4 s of the fault. In that time each partition adopts up to 10,000 replies, and
continues 8,000 others by pausing as many. The time is spread over admission, the two commits and the server's link, and no
function stands out in the profile. When the zone returned, the p99 stayed at 0.2 to 0.8 s for the remaining 30 s, while its replicas
caught up and took their shards back. That is not traced.

## Losing power

This needs separate disks but no size, so it ran on commit f3729b7 with two partitions of three replicas of 2 cores, one front
end and 3,000 streams. One zone lost power for 5 s, and then all six replicas twice for 3 s. Each loss dropped the unsynced writes,
and the sync markers were deleted before each start. The five promises held for all 23,286 accepted requests, with 3,692
duplicate clients and 7,048 status reads. The zone's loss cost no request and no throughput. The two outages cost 281 refusals, one request
to a full server, and a longest stall of 11.6 s.

## Twenty-five times the peak, on paper

That is 20,800 requests a second and 250,000 streams on 20,000 servers.

| Resource | At ten times | At 25 times | Limit |
| --- | --- | --- | --- |
| A partition's share | 2,080 requests a second, 2.5 cores a replica | The same with ten partitions, which are 50 replicas | An ID has 256 partition numbers. |
| Packets between partitions | Each replica sends batches to 15 others, at most every 10 ms, and first tokens at once | To 45 others. The batches alone rise from 1,500 to 4,500 a second, and shrink to a third. | This grows with the number of replicas or front ends, until each batch holds one update. It is the first cost that partitions do not divide. |
| A pool's division | 64 of 256 buckets for each partition | 25 or 26 | Shares differ by 4%, which is below the 10% at which balancing starts. |
| Sources of servers | Every partition lists 8,000 servers | 20,000 | It grows with partitions times servers, but only when the list changes. |
| Prompts of `production` | 40 MB a second into each replica | The same | A network that is faster than this tunnel |
| A lost zone | Each survivor takes over two thirds of a replica's shards | The same | It depends only on a partition's share. |
| A key's home that is down | A quarter of the clients' keys | A tenth | |

Nothing in the table is global except the layout, which changes rarely. None of it has been measured.
