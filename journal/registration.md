# Self-registration of sidecars

Outside Kubernetes, an autoscaled fleet needed a program that keeps a file or a DNS name current. A sidecar knows that it
exists, but it must not hold the cluster secret, and every partition's catalog leader needs the whole list.

## Where the leases live

The options were compared by counting, for 8,000 sidecars, 20 replicas in four partitions and a renewal every 10 s.

| Option | Cost a second | Why not |
| --- | --- | --- |
| Commit each renewal in every partition | 3,200 replicated changes | The catalog already stores the servers, and a lease is worthless after 45 s. |
| Each sidecar renews at every partition | 3,200 calls | A sidecar would need the layout, and one load balancer's address would not do. |
| **Renew at any replica, which relays to all** | 800 calls, and at most 1,520 messages | Chosen. |

Renewals go to the admin address, because the client address refuses calls in an overload, which must not shrink the
fleet. They use no keep-alive, so a replica holds no descriptor for them, at the cost of a TLS handshake each.

## Silence is not expiry

With a wall clock, a wrong network policy or an expired certificate on the admin address would remove every healthy
server within 45 s. So the leases' clock advances only when a renewal arrives, by at most 10 s each time, and not while a
partition is unreachable. An outage of any length then ages a lease by at most 30 s. The cost is that the last sidecars
of a cluster, if they die without a release, stay listed as `down` until another registers.

The first design had the receiving replica wait for acknowledgements and answer 503, so that a sidecar would try
another partition. With one partition down, every sidecar would then have tried every replica every 10 s.

A new leader may have missed renewals. Seeding its leases from the catalog fails with partitions, because each catalog
has only its own servers, and a low count makes partitions give up the pool. So a source can report a *partial* list,
which adds servers and deletes none.

A lease carries no UID. With one, a restart would end `server remove`, which must keep a bad host out, and identification
already detects a new engine.

## Rehearsal on a changing fleet

`scripts/benchmark-churn` ran with two partitions on three cores of a busy machine, with `--groups 10 --replace-percent 10`
and scaled time, once in each row. The waits of such runs mean nothing. [Later runs](leaving-servers.md#the-benchmark) had 2,000 servers.

| Servers, replicas, time scale | Revision from | Replies of two revisions | Accepted, not completed | Sent to a full server | From ready to work: median, maximum |
| --- | --- | --- | --- | --- | --- |
| 20, 6, 4 | A label in the lease | Not counted | 66 of 22,491, still waiting when the run was stopped | 0 | Not measured |
| 20, 2, 4 | A label in the lease | **112** | 0 of 22,407 | 0 | 0.21 s, 2.18 s |
| 10, 2, 8 | The engine's context length | 0 | 73 of 11,176, in `resume_timeout` | 0 | 0.21 s, 2.43 s |

**A revision label in the lease was wrong.** The controller polls a server that is down, and described the new process
under the old label up to a second before the new lease arrived. The label was removed. The same race is open for any
source that labels an address while its process changes. To close it, the label must be part of the server's identity,
which [it now is](revision-labels.md).

**An unattended rollout of a busy pool strands paused streams.** In the first row, all 66 had last run on the last
servers of the old revision. A leaving sidecar refuses new attempts, so it finishes only the replies that are running.
It would have to keep resuming its profile's paused streams, as a drained server does. [It now does](leaving-servers.md).
