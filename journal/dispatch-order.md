# Dispatch follows the commit

## Problem
To hide the acceptance behind the prefill, a leader sent a request to its server while the request was being stored, under a lease of 200 ms
([first-token-path.md](first-token-path.md)). A lease cannot fence a plain server. When a leader was paused or cut off and a client sent one key to two
replicas, two generations ran under two IDs, 81 times in 689 faults, and a request that got 429 could have begun. That breaks the third promise.

## Options
| Option | Verdict |
| --- | --- |
| Check the lease again just before the last byte | Not built. A pause can follow any check. |
| Dispatch only keyless requests early | Not built. It keeps the held output and the holds on a deposed leader's leases, for the clients that have the weakest guarantees. |
| Let a sidecar start early, and a successor adopt that generation | Not built. The successor would have to fence and ask every sidecar before it accepts a key, so one silent sidecar would block a shard. |
| Commit, then dispatch. The handshake overlaps the commit. | Chosen. |

The lease, the successor's delay of 250 ms and the held early output are deleted, and `check` counts any attempt of a request that was not accepted as a violation.

## Cost
One more commit is on the path to the first token. These runs have plain servers at scale 1 on 80 VMs, the steady trace and a token per chunk. Each pair
ran on the same VMs, once. The new build also lacks the commit at the reader, which affects only the last column.

| Build | Short wait p50 / p99, ms | Client to server, p50 | Server to client, p50 |
| --- | --- | --: | --: |
| f307751 | 24.5 / 54 | 10.2 | 13.6 |
| 71d794c | 41.7 / 93 | 21.5 | 18.7 |
| f307751, slower VMs | 36.6 / 81 | 15.2 | 20.9 |
| efe546e, the same VMs | 54.7 / 130 | 28.8 | 25.4 |

The order costs 11 to 14 ms at the median there, because a packet per token raises the round trip of those VMs to 6 to 9 ms. With sidecars the whole
way to the server takes 12 to 14 ms, which is what it took before with plain servers ([sidecar-latency.md](sidecar-latency.md)).
