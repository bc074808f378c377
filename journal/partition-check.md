# A check of partitions and front ends

**Problem.** Partitions, key claims, the remote backend, front ends, waiting before acceptance, prompts as deltas, batched
tokens and the HTTP/2 layer arrived together. Their tests were written with them, and mostly run in virtual time. A model that
had written none of that code listed the promises, read the code, and checked a record of real processes against the list.

## The promises

| Promise | How the record was checked |
| --- | --- |
| An accepted request is durable, and has one result. | Every ID is read again at random entries during the faults, and at the end. Any 404, early 410, second result or unfinished request counts. |
| Tokens have no gap or duplicate. | A token names its call, attempt and index. It must come from an attempt whose prefix is exactly the text before it. |
| Events are equal in every replay. | Numbers must be consecutive, and the bytes equal, across entries and resumptions. A third of the streams are dropped on purpose. |
| A key starts once, and another body gets 422. | Each POST has its own trace ID, which reaches the server. Two of them under one key count, whatever the clients were told. |
| A 429 stores nothing, and no retry of a stored request gets one. | The trace ID of a refused POST must reach no server. |
| A request starts within `max_wait`. | The timings of its status. |
| Two calls never share a reply. | Three keyless calls with one body time out and retry like an SDK. No two may get the same ID. |
| Callers are isolated, and a deletion is final. | The other caller uses the same keys and prefixes, and asks for every ID. A deleted request is read while its stream is open. |
| A server gets the prompt that was sent. | The last message has a hash of the others, which the server verifies, also for `previous_response_id`. |
| A server has one owner. | Each replica has its own source address. Attempts of two partitions may not overlap for 300 ms. A sidecar hides the source, so there only the slot count is checked. |
| A partition that is down gives 503, and affects only its own. | Any other status counts. In one run, the keyless and proxied calls of an outage were also tallied. |

## Method

The client and the 36 recording servers share no code with the product. One pool was divided, and one stayed whole.
Partitions had three replicas and four shards, beside two front ends, a proxy of each release, and in some runs 24 sidecars,
of which a third or all were of release 0.4. Half of the direct calls used HTTP/2, and five runs used TLS. Links were cut silently,
by routing rules in a network namespace. Everything shared three cores, and the data was in memory.

| Scenario | Runs | Accepted | Random faults | Result |
| --- | --: | --: | --: | --- |
| One fault at a time | 5 | 13,935 | 108 | Only the documented limits below |
| Faults in all partitions at once | 2 | 7,747 | 168 | The same |
| Adding and draining partitions, once with replies that cannot move | 5 | 14,509 | 55 | No violation |
| Naming and dividing a running cluster, twice after an upgrade from 0.4 | 3 | 4,845 | 8 | No violation |
| Fencing, once of a partition that still ran | 4 | 3,666 | | Bugs 1 and 3 |
| Restoring all partitions from backups of different times | 1 | 1,576 | | A limit |
| Wrong files, and a partition restarted on empty directories | 2 | 1,182 | | Bug 2 |
| Continuing Responses after 7 idle minutes and the wiping of each replica in turn | 1 | 346 | | No violation |

The faults killed, stopped, paused, cut off and wiped replicas, gave them old disks, and damaged their chunks. They killed,
paused and cut off whole partitions and front ends, also in one direction, and hit sidecars and servers. The record has 2.0
million events, 15,585 resumptions, 33,893 keys, 34,875 answers of 422, 10,803 of 429, and 1,332 lines of batches.

After the fixes below, three further runs on commit 72ec1d40 repeated the overlapping faults, the upgrade and a fence. They found no
violation in 3,874 accepted requests under 53 faults, other than the loss of the fenced partition's own requests.

## What was wrong

1. **After a fence, keys of surviving requests started twice.** Their claims had been in the fenced partition. It hit 12 keys of
   the first run. The manual said that a fence gives up "its keys", but nobody can tell which those are. Copying the claims to
   new homes would move a day of keys, so such keys are now [searched in all partitions](key-routing.md#joining-and-draining)
   until the older ones have expired. That costs a read in each, and needs all of them.
2. **A replica chose its backend from its file, and not from the stored layout.** Without a partition's name it took itself for
   number 0, and denied a key that was stored there. Following that up showed the likelier case: after shrinking to one
   partition and deleting its name, every new key got 503.
3. **The keyed retry of a Response needed its previous response.** If that was lost, the retry got a 410 that asked for a new
   key, although its own result was stored.

Reading had suggested only the first. Its other suspicions were wrong: a refusal from a deposed
leader, a late claim over a void one, and a deleted result that a front end still mirrors.

## Limits that the record shows

- **A restore forgets claims.** With backups 40 s apart, 36 keys started again although their requests were restored, because
  their home's backup was older. Keys hold only up to the oldest backup.
- **A wrong `--assume-stopped` gives servers two owners,** 26 times in 10 s. That run also shows that the check detects it.
- **Orphans overfill plain servers.** It happened 47 times, with one slot a server, each time beside an attempt of a replica
  that was paused or cut off.
- One request started after 10.6 s, of which its partition had no majority for 8. In an overload with faults, proxies answered
  16 calls with 503, because an earlier try might still have been stored.

Not covered: separate machines, the loss of unsynced writes, partitions of five, real engines and real SDKs.

## A collapse that was not the partitions'

`scripts/benchmark-local --builtin-sidecars --replicas 12 --workload steady-trace` had failed accepted requests on three cores.
Each row is one run on a busy machine.

| Short of CPU | Partitions | `--scale` | Accepted | Failed | Refused | Servers late at p99 |
| --- | --: | --: | --: | --: | --: | --: |
| Everything | 4 | 0.3 | 5,298 | 1,007 | 6,729 | 3.7 s |
| Everything | None | 0.3 | 4,318 | 1,394 | 7,709 | 4.1 s |
| Only the replicas, all on one core | 4 | 0.2 | 5,272 | 0 | 2,842 | 0.08 s |

Starved sidecars miss their handshakes and health checks, and are ejected as dead, which is a fault of the whole fleet. They
also started one or two attempts after their successors, which `lengthwise check` counts against the third promise. Starved
replicas alone refuse what they cannot carry, and kept all five promises.
