# A takeover that caused the next one

## Problem

At [ten times the peak](ten-times-the-peak.md), the loss of a zone left one partition with three of its five replicas, and
their hosts withheld 33 and 40% of the CPU time of two of them. Its 20 shards changed leaders about 210 times in 67 s. It
completed a fifth of its usual requests, streams stalled for up to 81 s, and 169 requests missed `max_wait`.
The calls that waited for it filled the front ends, so the other partitions' clients suffered too.

Nothing logged why a leader changed. A build that printed the reason showed that most changes were no elections:

1. The replica that had just taken over shards had a long run queue. Its sample of servers timed out after 0.8 s.
2. It asked a peer, which led no shard and was idle. That peer reached the servers.
3. So the replica was *isolated*, and gave up all its shards at once.
4. The peer reloaded 25,000 requests and rebuilt ten cells, and was now the one with a long run queue.

The check that was meant to rule out dead servers, a comparison with a peer, selected exactly the busiest replica.

## Decision

A timeout is evidence against another process only if this one was able to see the answer.

| Change | Reason |
| --- | --- |
| Samples and health checks expire after their time *and* 20 passes through the run queue. Pings and the silence of a sidecar's link yield before each count. | Go runs a timer's goroutine ahead of those that the network has woken, so a timeout overtakes its own answer. |
| A late answer does not count against a sidecar whose replies are arriving. | A saturated network device delays the answer without any run queue. A rejected key still counts. |
| Slow syncs, pauses and latency move a shard only to a replica that is not late itself, and only if a majority exists without the slow one. | Otherwise the slow replica delays every commit anyway, and the move adds its own cost. |
| A cell's message starts a search for better cells only if one can exist. | After a third of the servers was lost, every cell was overloaded. Each message made its session search for each waiting request, which took 10% of the CPU time in the first 5 s, on the readers of the peers' connections. |
| Dials to a sidecar that refuses connections back off, unless a reply still waits for it. | Each replica dialed each of 666 crashed sidecars ten times a second for 5 s, which took 8% of the CPU time. |

## What failed

- **The peer's answer first used the arriving replies too.** With slow servers, the idle replica then timed out where the
  busy one did not, and stayed isolated. A peer now vouches only for what it has checked.
- **A longer second check,** 0.8 instead of 0.2 s, let a replica that really was cut off start one more attempt. It is short again.
- **A wrong guess:** we expected election timeouts and unbounded reloads. The reloads already had a bound.
- **One partition alone did not collapse.** Five replicas of 8 cores at scale 2.5 lost two replicas and a third of their
  servers, while a real-time process took 35% of each core of two survivors, or 45% of all three, in bursts of 8 ms. Neither
  the old build nor one with the first three changes lost a leader to isolation. Their longest stalls of short replies were
  7.4 and 7.1 s, and 4.5 and 11.6 s, in single runs, so those runs show no gain. They did show the last two costs.
- On one overloaded machine, with one core for each replica, the old build had 90 to 241 leader changes in each of two
  runs, and the first three changes had 34 in one. The simulated servers were starved there as well.
