# Where the time goes

## Question for separate machines

At the reference load, 20 replicas, 800 servers and their sidecars do not fit on 32 cores, and one machine has no network.
Which phases make up the short wait there, what are the machines doing meanwhile, and why are the slowest 1% slowest?
What differs with five replicas, which is one partition, and what gives way first when their load grows?

## Method

`scripts/benchmark-machine` ran each machine's part. The replicas were built with `-tags phasetrace`, which records nine points
of each request, and `go run ./internal/tools/summarizephases DIRECTORY` joined those with the clients' histories. Each phase is
the difference of two intervals that are each timed on one machine, so the clocks need not agree. The machines' shares come from
`/proc`, sampled every 5 s.

The machines were AMD EPYC VMs on shared hosts. Their traffic passes through a user-space tunnel on their own cores, and
a TCP handshake between idle ones took 1.2 to 1.5 ms. **The hosts were busy:** they withheld 11 to 22% of the replicas' CPU time,
and up to 57% of one machine's. Each column is a single run, so it locates the time and is no comparison of builds.

| Run | Workload | Replicas | 20 server machines of 2 cores | Client machines of 2 cores |
| --- | --- | --- | --- | --- |
| A, the main job | All of `burst` at scale 1, seed 31, public prompts | 20 of 4 cores | Separate sidecars, a write per token | 8 |
| B | The same | 5 of 8 cores | Built-in sidecars, writes of 3 and 6 tokens | 16 |
| C, past the limit | 55 s of the steady trace at scale 2.5, HTTP/2 | As in B | As in B | 16 |

## Before the work on the token path: commit 1ac0d5f

**The limit of the wait is 7 ms.** A first token needs five round trips of 1.3 ms: to the client, between its replica and the
leader, to the server, and one in each of the two commits. Each commit also needs a sync of about 0.3 ms.
**The limit of the whole job** follows from its arrivals, which last 480 s. The longest short reply then takes 6.1 s on an idle
server, and the longest report 240 s.

| | Limit | A | B | C |
| --- | --: | --: | --: | --: |
| **Added wait of short replies, ms: p50 / p99 (mean of the slowest 1%)** | 7 | **51 / 410** (588) | **47 / 146** (201) | **124 / 963** (1,118) |
| The load generator sends late | 0 | 0.6 / 94 (52) | 0.1 / 4 (1) | 0.1 / 7 (0) |
| Client to entry replica, and back | 1.3 | 6.3 / 137 (80) | 5.2 / 23 (11) | 13 / 150 (51) |
| Read, parse and predict, with any wait for CPU | 0.05 | 0.3 / 3 (0) | 0.2 / 1 (0) | 0.3 / 237 (238) |
| Entry replica to leader, and back | 1.2 | 3.9 / 38 (12) | 6.6 / 27 (17) | 17 / 333 (270) |
| Key lookup and admission | 0 | 0.3 / 5 (6) | 0.2 / 9 (2) | 0.2 / 86 (58) |
| Commit the request | 1.6 | 9.2 / 53 (30) | 12.3 / 33 (24) | 30 / 269 (163) |
| Wait for a slot | 0 | 0 / 0.3 (1) | 0 / 0.1 (0) | 0 / 4 (1) |
| Leader to server, and back | 1.3 | 9.1 / 293 (384) | 7.4 / 88 (124) | 12 / 229 (174) |
| Commit the first token | 1.6 | 8.9 / 47 (22) | 11.6 / 30 (21) | 27 / 255 (162) |
| **Time at which half, 90% and all of the replicas had finished, s** | | | | |
| Short replies | 486 | 485.7, 486.0, 486.1 | 486.1, 486.1, 486.1 | |
| Reports | 720 | 773, 779, 780 | 790, 795, 795 | |
| **A replica's machine after the warm-up, % of its cores** | | | | |
| Computing, in the replica's own code | | 17 | 16 | 35 |
| In the replica's system calls, mostly sending | | 8 | 7 | 8 |
| Sending and receiving outside the process: the tunnel and interrupts | | 20 | 18 | 13 |
| Waiting for the disk | | 2 | 1 | 1 |
| Waiting for the host's CPU (on the worst machine) | | 13 (40) | 11 (18) | 22 (54) |
| Idle, waiting for a message or a timer | | 39 | 47 | 21 |
| Cores of all replicas | 1.6; 1.0; 2.5 | 20.2 | 9.0 | 16.8 |
| Packets into one replica, thousands a second | | 4 to 17 | 24 to 41 | 23 to 37 |
| Refused after the warm-up | 0 | 0 | 0 | 3.5% |
| **The slowest 1%: their longest phase** | | The server's, in 69% | The server's, in 78% | A wait at a replica, in 60% |

The five promises held in all three runs, and all three failed guards, as described below.

### What the table says

- **The job has no long tail.** From 90% of the replicas to the last takes 0.1 s for short replies and 1 s for reports. The
  reports end 60 to 75 s after their limit because they wait for slots, which were 98% busy in A while work waited.
- **The typical request waits for packets.** All but 0.6 ms of the median is in the five phases with a round trip, and each
  takes three to eight times its limit. No replica's machine was short of cores in A or B, but one thread of the tunnel carries all of its
  packets. That thread used 0.6 to 0.75 of a core in B. The busiest replica there received 17,000 packets a second more than the
  one with the fewest clients. So the way to the limit is fewer packets on a replica's machine: fewer writes to clients and fewer
  rounds, and clients on front ends or on shared connections.
- **A commit costs about two loaded round trips,** not one. A busy leader starts one round per commit latency, and a follower's sync queues behind
  those for other leaders.
- **The slowest 1% in A and B are mostly not the replicas'.** They wait in the server's phase. In A the server machines were 60% busy on two cores, and
  the load generator was itself 94 ms late at p99. Those machines were too small, so A's p99 overstates the gateway's. In B one server machine
  lost 57% of its CPU time to its host.
- **In C the slowest 1% have one cause, a slower machine.** One replica lost 54% of its CPU time to its host. It led 18% of the
  requests and 73% of the slowest. On the busiest replica, the HTTP/2 server's loop of `net/http` alone took 25% of the CPU time.
  The refusals in C had the cause `cpu`.

### What the runs found

| Finding | Cause |
| --- | --- |
| In A, one report had no token for 88 s, against a `max_pause` of 60 s. | Its cell moved while its continuation was in prefill. The new cell preempted it before its first token, and restarted its pause. |
| In A, 3 of 448,637 attempts reached a full server. | Not traced. Leaders changed 34 times after the start, because replicas were slow, and cells moved with them. |
| 7% of a replica's CPU time in A went to one health check. | It locked and read every live request five times a second, to list their models. The store now counts them. |
| In B, 5,095 attempts failed at once, servers were ejected, and 1,816 short replies restarted. | Most likely a race in the deadlines of the built-in sidecars' connections, which a test reproduces and which is fixed. It inflates B's server phase. A had no restart. |

**A wrong guess.** We expected five replicas to commit faster than 20, because a round involves 3 followers instead of 11. They
were slower, at 12 against 9 ms, because each machine then has four times the clients' packets.

## An idle first token on one machine

Three replicas at 100 chat requests a second, on four cores of a busy Xeon VM with raised priority, add these medians in ms:

| Data directory | Client | Parse | To the leader | Admission | Commit the request | Server, with its own lateness | Commit the token | Total |
| --- | --: | --: | --: | --: | --: | --: | --: | --: |
| On the disk | 0.33 | 0.23 | 0.26 | 0.41 | 1.24 | 1.44 | 1.23 | 5.9 |
| In memory | 0.32 | 0.23 | 0.27 | 0.41 | 0.75 | 1.49 | 0.77 | 5.7 |

A trace of all three processes' system calls for one median request (`perf record -e raw_syscalls:*`) shows no single hand-off to remove.
The log writer and the applier usually run on the thread that woke them. What remains is many steps of 0.1 to 0.3 ms, each on cold caches:

| Step | µs |
| --- | --: |
| From admission to the first append on the wire | 120 |
| From there to a follower's write of its log | 150 |
| That write, before its sync | 100 |
| From the end of the sync to the leader's read of the acknowledgement | 150 |
| From that read until the request counts as stored | 200 |
| From there to the write of the server's request | 330 |

The three replicas' syncs share one disk. When other programs wrote to it, both commits took about 200 ms at p99, at only 20 requests a second.

## After partitions and the work on the token path: commit 7df6ed8

The question for separate machines: where does the main job's time go once its 20 replicas are four partitions, so that a
request's replica, its key's home and its leader are usually in different ones?

Run D is all of `burst` at scale 1 with seed 31, on 20 replicas of 4 cores in four partitions, with the servers and clients of B.
It ran on other VMs than A, and with larger margins for the tools, so the two differ in more than the build.

| | Limit | D |
| --- | --: | --: |
| **Added wait of short replies, ms: p50 / p99 (mean of the slowest 1%)** | 7 | **21 / 157** (315) |
| The load generator sends late | 0 | 0.2 / 15 (37) |
| Client to entry replica, and back | 1.3 | 3.0 / 58 (96) |
| Read, parse and predict | 0.05 | 0.1 / 1 (4) |
| Entry replica to leader, and back, with any claim of the key | 1.2 | 3.0 / 40 (70) |
| Key lookup and admission, with any wait for a slot | 0 | 0.2 / 3 (15) |
| Commit the request | 1.6 | 3.5 / 34 (35) |
| Leader to server, and back | 1.3 | 4.0 / 31 (32) |
| Commit the first token | 1.6 | 3.3 / 28 (26) |
| **Time at which half, 90% and all of the replicas had finished, s** | | |
| Short replies | 486 | 485.8, 486.0, 486.1 |
| Reports | 720 | 770, 777, 780 |
| **A replica's machine after the warm-up, % of its cores** | | |
| Computing; system calls; the tunnel and interrupts | | 10; 6; 18 |
| Waiting for the disk; for the host's CPU (on the worst machine); idle | | 1; 11 (24); 53 |
| Cores of all replicas | | 12.6 |
| Packets into one replica, thousands a second | | 5 to 15 |

All 400,603 requests completed, none was refused, and the five promises held. Two guards failed: the short p99 slowdown was 1.09,
and seven replies were silent for 1 s in their first quantum. The five of those that `check` lists stopped within the same half second.
The report slowdown (1.499) and both times between chunks were at their limits.

- **The median is three times its limit,** where it was seven times. Each commit now takes about twice its limit, because a
  machine handles only its partition's rounds. On the busiest replica, 75% of the submissions went to another partition, and 5% needed a claim.
- **The slowest 1% wait for slower machines.** In 43% of them the longest phase is the client's or its generator's, and one client machine
  lost 59% of its CPU time to its host. One of the 20 replicas led 8% of all requests and 28% of the slowest, and another, which lost 24% of its CPU time,
  led 12% of them. Leaders changed about 25 times in each partition, as slow replicas shed their shards.
- **What stands in the way.** Five round trips through the tunnel, at 3 to 4 ms each under load, are the median. A client's connection cannot leave
  a slow machine, and shedding needs 2 s of evidence, so shorter stalls of a host set the p99. Whether the p99 of 30 ms is reachable needs a run
  on hosts that do not withhold CPU time.
