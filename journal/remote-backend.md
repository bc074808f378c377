# Reaching a partition from outside

## Problem

A replica answered its clients from its own copy of the log. With partitions, three of four requests are stored in
another partition, and a front end has no copy at all. Both need `api.Backend` over a network, with the same promises,
and at nearly the cost of a local subscription: four partitions must carry 3.6 times the rate of one.

## The connection

| Option | Result |
| --- | --- |
| Make the other processes peers of the transport | Rejected. Majorities, orphan claims and disk reports count every peer, and a peer may send Raft messages. |
| HTTP between the processes, one stream for each request | Rejected on paper. A write for each token on a second hop doubles the largest cost of a replica. |
| A new protocol with its own port, handshake and heartbeat | Rejected. It would be the third handshake and the fifth detector of silence. |
| A second `Transport` on the same port, selected by the preamble | Chosen. It needed about 200 lines, and brought calls, the bulk lane, liveness and the rotation of secrets. |

Rights follow from the structure: each network has its own key and its own handlers, so no handler checks who calls.

A peer's connection survives a silence. A link does not, because a replica's state for a client (feeds, held requests,
the window) then has exactly the lifetime of one connection, and needs no session numbers or reconciliation. The price is
a handshake after each pause of over 0.7 s.

## Submissions

The first design had the replica run `Submit` for the client. That is unsafe: a replica that freezes with the call wakes
up and repeats it in a later term, after the client has passed on another replica's 429. So the client runs the same loop
as a peer, `router.RepeatCommand`, and names the term in each try. A replica forwards a command at most once, in that term.

The length is predicted in the partition that runs the request, because only its replicas learn from that request. The
submission carries the predictor's truncated input, at most 1.5 KiB. A refusal returns the prediction, from which the
client estimates the refused demand.

## Reads

A feed sends the spec once, the summary when it changes, and output by byte offset. Three points were not obvious:

- A view has no version, so a lagging replica could take a subscriber back in time. A feed that continues another waits
  for a read barrier. The first feed needs none, as a local subscription does not.
- Output does not only grow: an unstreamed reply can restart on another profile. The discarded ranges at offset 0 give
  an epoch that is equal on all replicas. Another epoch restarts the output.
- The reader budget counts a large output once for all its readers, so the subscriptions of a process share one mirror.

Flow control is for the link and not for each feed. A mirror holds the whole output anyway, so the link's reader never
waits for a client. Large views are sent one after another. Round robin would have let a thousand `GET`s of a large result
each hold a partial copy before the API's budget sees any.

## Keyless retries

A keyless call on a front end outlives the replica that held its request. The tracker took a failed replica as proof that
its calls had ended, which looked like a danger. It is none: that proof permits only a claim in the log, and the call
checks its claim in every view, wherever that comes from. So losing a hold is always safe, and only *abandoning* needs
care, because a handover needs no claim. A call abandons its request once, on one replica, and the end of a link abandons
nothing. Each new feed holds the request again, so that a retry rarely takes it from a call that still waits.

## Cost

These are runs of `scripts/benchmark-local --workload steady-trace --builtin-sidecars` on three cores of a busy machine.
CPU times moved by half between identical runs, so only neighboring runs compare, and the waits mean nothing.

| Setup | CPU per token, in two alternating pairs |
| --- | --- |
| 3 replicas at 8,600 tokens/s | 43.9 and 40.0 µs |
| 4 partitions of 3 at 34,300 tokens/s | 43.8 and 39.8 µs |

In a profile of such a replica, the sending side took 1.5% of the CPU, and decoding 4%. Each includes its system calls
only in part. The reads and writes count more exactly. With 3 replicas at 51,500 tokens/s and 155 requests/s:

| Variant | Writes per second, in all gateway processes | Added | Reads |
| --- | --: | --: | --: |
| No front end | 13,640 | | 5,800 |
| 2 front ends, a message for each update | 15,950 | 2,310 | 7,970 |
| The same, with a message for each applied entry | 14,680 | 1,040 | 7,480 |
| The same, with at most one each 10 ms (chosen) | 14,520 | 880 | 7,620 |

The remainder is about six writes for each request: the submission, its reply, the opening of the feed, its first view,
the first token and the end. Opening the feed with the submission would save two, or 2% of all writes, and was not built.
The replicas' own writes fell from 13,640 to 4,230, and their CPU by 11 to 33% in four pairs. With the front ends, the
total was between 2% lower and 31% higher.

A wrong guess was that batching would matter most. The transport already merges a burst of frames, and tokens arrive in
batches of 100 ms, so even a message for each update adds only 17% to the writes.

An unstreamed request sends only its first token, each further 64 KiB and its end, because its client gets nothing earlier.

## What is left

- A Response's presentation returns to the process that has just sent it, which for an agent's tools is tens of KiB.
- A refused keyed call costs one call on the link. Only the replica batches the lookups.
- One goroutine for each link writes to the clients. That is far from a limit at 2,000 requests/s for each partition.
