# Waiting before the acceptance

**Problem.** A request without a slot was accepted on a forecast, and every forecast has a slowdown that breaks it. Slower
prefills, replies that became pinned, slow links during a failover, orphans and reassigned slots each ended accepted
requests in `start_timeout`. Each fix had added a margin, and the margins refused requests that would have started.

## Options

| Design | Forecast errors | Idle proxy of 2 s | Bursts |
| --- | --- | --- | --- |
| Durable queue, as before | Fail accepted requests | Holds | Margins refuse some |
| Every request waits for its slot before its acceptance | Only delay a 429 | Cuts any stream that queues | Best |
| The same, but a stream is refused after 1.5 s | The same | Holds | A stream can wait for half a turn only |
| The same, with `102 Processing` as a keep-alive | The same | Holds | Not built: nginx and Python's `http.client` are known to take a 102 for the final status |
| **Chosen:** wait, but accept a stream after 1 s if it has a victim of its own | See below | Holds for one request per slot | As good as waiting |

A victim is a running reply that has a token and can be preempted. One preemption needs no forecast of prefills, turns or
links beyond the start margin. A second round would, because a prefill cannot be preempted.

No design has all three properties for a stream behind pinned replies: it must be silent, refused or accepted on a
forecast. With the default `max_wait` it is refused after 1.5 s unless replies are ending. A `max_wait` above 11 s keeps the
forecast, because `fcfs` with 24 h cannot keep a connection silent for minutes.

## Figures

`lengthwise simulate --scale 0.1 --seed 1,2` gives the same waits from the send, slowdowns and refusals before and after
in `steady`, `burst`, `mispredict`, `mixed`, `herd`, `trace`, `production`, `overload` and `overload-all`, because an arrival
there waits for a preemption at most. `agents` and `shared-prefix` at 1.5 conversations per slot stay within 0.5% in
tokens a second. Their p99 waits rise from 2.1 to 2.2 s and from 1.5 to 1.6 s.

The designs differ when short replies alone queue. These are Poisson traces of 20 to 200 tokens on 32 slots at half load,
with five seeds. A spike arrives at once. Each cell has the share refused, and the p99 wait of the served from the send.

| | Durable queue | Waiting (`--unstreamed`) | Chosen |
| --- | --- | --- | --- |
| A spike of twice the slots | 4.5%, 5.1 s | 0, 6.1 s | 0, 6.1 s |
| Three times the slots | 11.3%, 6.0 s | 0.2%, 9.2 s | 2.5%, 8.3 s |
| Twice the slots, all pinned | 15.7%, 0 | | 0, 6.1 s |
| 16 pinned slots at 90% load | 11.9%, 0 | | 0.7%, 3.3 s |

The price is a late 429: in the larger spike the last refusals come after 9 s, instead of 2 s.

## What else it needed

- **Timeouts.** A submission had 4 s on every hop. Raising that to `max_wait` plus 4 s would have delayed every 503. The
  cell's notice of the wait now travels back through the calls' contexts, extends their timeouts, and frees their permits
  in the CPU gate.
- **Copies of a key** queued on its lock, so each would have waited in turn. They now take the holder's refusal.
- **A free slot assures nothing if the servers fail every start.** After failed starts on two servers, or an overdue first
  token, arrivals wait until any token arrives or the cell's own prompt gets one. Suspecting after one failure delayed
  arrivals in a quiet pool with one dead server by 29 ms.
- **Demand.** A queue refuses many requests at once, which inflated the needed server count by a third. Refusals and
  acceptances now count in the second of their arrival.

## Wrong guesses

- An accepted stream first kept its deadline from the send. One that was accepted late then lost its slack at once, and a
  spike of three times the slots cut 18 first quanta. Its deadline now starts anew, and only its position stays.
- Counting only accepted requests against the victims let streams pass older unstreamed requests for good.
- Counting a whole spike as demand made `max_pause` refuse 200 replies of one token. Requests behind the first round now
  count only once they are accepted.

## What was deleted

`ShouldDefer` and its first-token evidence, the prior bound on prefills, the observed fraction and the safety factor of a
turn, the margin of a brief overload, the probability that an unproven job pins in the test for `max_wait`, and the
admission on a subset of servers: 320 lines of the scheduler. The queue of arrivals added 300, and the doubt 80.

## What remains

- An accepted stream fails if all of its victims become pinned without warning.
- With 2 or 2.5 conversations per slot, `agents` thrashes the caches under both designs, and the longer queue makes that
  worse: 2,400 instead of 3,100 tokens a second, and 780 instead of 1,450.
