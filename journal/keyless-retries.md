# Retries and disconnects without a key

## Problem

The official SDKs retry a timeout, a 503 and a broken connection twice, with no `Idempotency-Key`. Each retry was a second generation.
A reply that took longer than the client's timeout would be generated three times and never delivered. The SDKs do number their tries in
`X-Stainless-Retry-Count`, but nothing links a retry to its first try. The body is not enough: a sampler sends identical bodies on
purpose, and the most common retry follows a 429, which stored nothing.

A closed stream without a key also kept its slot for 30 s.

## Options for retries

Only the last was built. The others failed on reasoning.

| Option | Why not |
| --- | --- |
| Derive a key from caller and body | Merges deliberate identical calls. |
| Route every try to the shard of its body's hash | A first try loses its local leader and gains a round trip. Identical bodies all meet in one shard. |
| Ask the shard leader whether the request was delivered | The leader is usually the replica that received the request, so it dies together with the knowledge. |
| Log deliveries and claims | Exact, but a new record for every SDK request, and a delivery is safe from a crash only if the response waits for its commit. |
| Index from the log, deliveries as soft state | Chosen. |

Every replica already applies every acceptance, so the index costs no message. A retry without a local candidate, such as one after a 429,
sends none either. With a candidate it asks all connected peers twice: once to filter, and once after holding its pick, so that two
replicas cannot both take it.

Three cases, found by reasoning, changed the first design:

- A periodic broadcast of deliveries was not enough. A client that loops over one prompt gets reply X, the replica crashes before the
  broadcast, the next call is refused by the dead port, and its retry gets X again. Two peers are now told at once, from another goroutine.
- A replica that replays its log, or that was cut off, indexes requests whose delivery it never heard of. It ignores those from before its
  start, and the peers' vote overrules the rest.
- After a crash, the last acceptances commit only with the new leader. A read barrier on every shard for every retry would multiply the
  load of an overloaded cluster, so there is one per shard and term.

`TestKeylessRetriesAfterCrashGetTheirOwnRequests` kills the replica of eight identical waiting calls 2 ms after it delivered a ninth. The
eight retries, on two replicas at once, get the eight requests. With the Python SDK, a 3 s reply arrives through a 1 s timeout.

## Attaching only on proof

The design above took a request unless some replica objected, and a replica that is paused or has just crashed cannot object. Two
deliberate, identical calls with one API key shared one request 12 times in 6 pauses of 3 s. Calling that case rare was a wrong guess:
one application usually has one key for all its users. A wrong reply is worse than a second generation, so the burden of proof is now
reversed. There are two proofs:

- The replica whose call ended without a response says so, and hands the request over exactly once. This covers client timeouts and
  disconnects, whatever the state of the other replicas.
- Every replica either answers that it has no such call or refuses connections, so its process is gone. The request is not streamed, and
  a linearizable read afterwards finds it unfinished. Nothing can have been sent for it.

Neither needs to know of deliveries, so the witnesses, the broadcast, the vote and the two generations of delivered IDs were deleted, and
a first try now sends no message at all. The price is a second generation in three cases that used to attach: the first try's host is
silent, its replica crashed before the headers of a stream, or the reply ended between the crash and the retry.

| Option | Why not |
| --- | --- |
| Also attach if the local log applied the end after the peer went down | Survivors apply a crashed leader's last commits only after the election, so a delivered reply looks later than the crash. |
| Wait for a peer's acknowledgement before each delivery | It adds a round trip to every SDK request, for the sake of a rare retry. |
| Only the handover | It is simpler, but every call that waits on a crashed replica would generate twice, and those are the long replies. |

## Closed streams

Cancelling after 3 s would free the slot but break resumption after a slow failover. Low priority alone frees nothing on an idle pool.
So the request gives up its reservation, keeps its committed text, and is queued again when a client returns. Reports went from every
second to every 0.5 s, and four missed reports suspend: at most 2.5 s.

- A status call must not count like an open stream. A client that polls every 10 s would get 2 s of generation per poll.
- A request without a token is not suspended, because its start within `max_wait` is promised.
- A reply that cannot be paused runs on. Stopping it would make it impossible to resume.

In the simulation, a read reply of 45 s beside an unread one takes 50 s without the priority flag when a short request arrives, and under 46 s with it.

## Transports

The transports send no key. A key would disable the suspension above, and an SDK's own retry would get a new one. They resume by ID with
a GET, which also avoids uploading the prompt again.
