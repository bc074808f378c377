# Replies that outlive their leader's term

The mechanism below was later replaced by attaching to the old leader's runner; see [runner.md](runner.md).

## Problem

In the whole `burst` at scale 1, six shards moved away from slow machines. Each move closed the shard's attempts, which stopped 377 short
replies and failed two guards. Every rolling restart did the same, twice per shard.

## Options

Only the last was built. The others cannot reach zero.

| Design | Why not |
| --- | --- |
| Move less often | Moves are what removes the slow leader that sets the p99, and a stop must move. |
| Stop taking work, then wait for the young replies | A key fixes its shard, so 42 requests a second would wait up to 7 s. A pausing replica would also keep its shard for over 5 s. |
| Run new requests on the successor before the move | It needs the same forwarding as the next row, in the other direction, and delays the move by 7 s. |
| The old leader keeps its attempts, and the successor proposes their output | |

## Design

The successor treats the old leader as a server that continues the open attempt. The log gets no new record, and only the leader of a term proposes.

- **No gap.** Recording starts before the transfer, the proposer flushes, and the transfer is queued behind that flush. A token is proposed first and
  recorded second, so it is in the log, in the record, or in both.
- **No duplicate.** Each update carries its byte and token offset, and the successor skips what is committed. Any other mismatch ends the attempt.
- **One generation.** A committed attempt number is run by the leader that proposed it and by no other. An attempt whose acceptance is uncommitted is not kept.
- **Slots.** The old session leaves them to the successor, whose snapshot lists them as running. Cells used to free the slots of a session that held most of them.
- **Failures.** The successor fetches with one long poll per shard. A failed call or a timeout leads to the path of a crash. Pushed messages
  would have needed their own detection of loss.

A kept reply that passes its quantum is preempted, so that a slow or stopping replica is free after about 8 s. Longer replies are closed at
the transfer, as before: keeping them would leave 70% of the load where it was. The recording costs nothing outside a transfer but an atomic load per read.

## Results

In virtual time, with keyed requests and about 60 running replies, every request has exactly one attempt across a restart, a rebalancing, a move for latency
and two transfers in a row (`TestPlannedTransfersInterruptNoShortReply`). In a full pool of 1,600 slots on 10 replicas, moving a shard or a cell's host
restarted no short reply and sent no request to a full server. A replica that is stopped 400 ms of every 500 ms still leads nothing after 2.5 s.

## Wrong guess

That the old leader could supervise a kept attempt as before. The cell's evidence about the server goes to the successor, so the old leader waited out its longest
timeout, and a reply with tools stalled for 7.2 s in the fault suite. The successor now ends a continuable attempt after 2 s of silence, and
an isolated replica ends its handover. A prefill or a buffered tool call that long is therefore still repeated after a move.

That a failed handover frees its slots. A replica that is cut off from the servers leaves its connections open there, and in a full pool a fifth of the runs
queued a new attempt behind them for a stall of over 3 s. The cell now withholds those slots as it does a partitioned leader's. The longest of 47 runs then took 2.9 s.

## Replaced
A successor now attaches to the runner of each open attempt, after a planned transfer and after a failure alike, and the handover is deleted.
See [request-lifecycle.md](request-lifecycle.md).
