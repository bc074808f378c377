# One replicated catalog of servers

## Problem

Each replica discovered the servers alone and knew them only by address. Five protocols reconciled the results: peers'
lists, peers' probe results, unlisted servers, the cell count and the context lengths. Three failures followed on a
fleet like one on Kubernetes:

- A pod of another model got a listed address, and answered under the requested name with status 200.
- A rolling update spliced two versions of a model into one reply.
- A drain passed to the next pod at its address.

Every replica also polled every dead server and parsed the whole list every second.

## Storage

| Option | Result |
| --- | --- |
| One document, like the live settings | Not built. 8,000 entries take a few MB, for each of about 5 changes a second. |
| Instructions in the log, such as "add this server", with the cell computed at apply | Not built. Two releases would have to compute the same cells forever. |
| **Rows with results** | The store knows only keys and values, so checkpoints, snapshots and backups needed no knowledge of servers. A replacement writes 2 rows. |

A snapshot shares every unchanged pool, cell and server with its predecessor, and readers compare pointers. That needs
no queue of deltas, and a snapshot from a peer is just a larger difference. Among 200 pools, building and applying a
replacement takes 22 µs in a pool of 200 servers and 43 µs in one of 8,000 (`BenchmarkReplaceServer`).

Cells are assigned once, to the smallest. Their number changes only when their mean size leaves 100 to 300 servers.
Hashing moved servers at every crossing of one threshold.

## One writer

The controller runs on the leader of shard 0, and proposes only in its own term, so Raft fences it without a lease.
Operators' commands are forwarded to it. A compare-and-swap from any replica would compete with the controller's own
commits, and ending a drain must be atomic with the new identity.

The cost is that one replica's configuration decides. In a rolling change to servers with a new key, the replicas with
the other key then count as isolated, and at first they failed readiness, which would block the rollout. The catalog
now holds a digest of the sources, and a replica with another digest stays ready.

## Identity

- **The model name.** Requiring the pool's name breaks SGLang and llama.cpp pools that list another. Taking the first
  answer lets one outdated address decide. So a new pool waits up to 500 ms, and takes the most frequent name.
- **Outages.** The cell reports one only when the server holds no attempt, and goes on checking by itself, so serving
  does not depend on a write. The description is omitted if the engine reveals the same process.
- **A drain** ends only on evidence of a new process: another identity, or a refused connection. Silence is none,
  because a network failure must not return a server that an operator is about to stop. At first only the cell's checks
  could see the refusal, and a restart within 2 s could keep the drain. The controller now polls drained servers.
- **A slot for the description.** The controller counts the open attempts in the log, and describes a server only below
  its slots. The same count lets it withhold the slots of [a reassigned engine](bugs/reassigned-slots.md).

`TestChangingFleet` failed in all of 3 seeds with the catalog alone: a process that is replaced at once passes the next
health check, and replies were continued on the other revision. It passed once replies were bound to profiles and each
new connection verified its server.

## The cost of an idle fleet

Three replicas have 8,000 plain servers in a file, of which 4,000 refuse connections. The figures are each replica's
cores over 30 s, from 70 s after the start. Replicas and servers shared 3 cores of a machine that was overloaded by other
work, so they vary much. The first four rows are single runs, and each adds to the one before.

| Build | Cores of the three replicas |
| --- | --- |
| Catalog, while every replica still identified servers | 0.07, 0.38, 0.60 |
| Without that | 0.18, 0.19, 0.31 |
| 100 checks a second in an idle pool, 100 polls instead of 150, and no tick for a dead server | 0.08, 0.08, 0.17 |
| Rare polls aligned to whole seconds | 0.05, 0.05, 0.10 |
| Final, three runs | 0.02, 0.09, 0.09; 0.02, 0.09, 0.13; 0.09, 0.09, 0.15 |
| Release 0.4, alternating with those | 0.08, 0.88, 1.09; 0.30, 0.62, 1.26; 0.66, 0.68, 0.82 |

The target was 0.1 cores. The busiest replica missed it in two runs of three. In the earlier profiles that was the
controller's, whose polls each open a connection.

Behind sidecars, single runs gave 0.29, 0.31 and 0.38 cores, and then 0.06, 0.20 and 0.29 once the tick no longer looked
up each listed link. The servers took 47 and 56 s to enter service there, against 8 to 16 s without sidecars, so those
figures include the frequent polls of servers that have just gone down. Neither cost was followed further.

The wrong guess was that the dead servers were the whole cost. With the pool-wide prober gone, most of it was the health
checks of the live ones, which exceed the limit of idle connections and so dial every time. For the same reason, a new
connection is no usable sign of a new process, and the cell identifies a server in every 16th check instead.

A fixed budget of polls would take 40 s to notice that 4,000 servers have returned. So a server that has been down only
briefly is polled sooner, and each one that returns wakes four others. In virtual time all 4,000 are then in service
within 5.5 s, nearly all of which the descriptions take. The price is that a single server among 4,000 long-dead ones can
wait 50 s.
