# Server health

## Problem
A request has a bounded number of attempts, and a failed server looks idle, so least-loaded placement prefers it. Health checks
are slow and pass while generation hangs. But a failure may also be the fault of the prompt or of the replica.

The first design is described down to "Slow start". The commit "Make the cell a pure state machine with one breaker per server"
replaced it; see "One breaker and one limit".

## What each mechanism gains alone
`go test -v -count 3 -run 'Quarter|Crawling|Busy|Invalid' ./internal/cell`, in virtual time, with one mechanism removed at a time,
before the retry rules below were added. In the first four rows, 10 of 40 servers fail at once and 3,000 requests follow in 30 s.

| Mechanism | Figure | With | Without |
| --- | --- | --- | --- |
| Passive ejection, dead servers | attempts on them | 1 to 3 | 23 to 28 |
| Passive ejection, hung servers | attempts on them | 53 to 54 | 669 to 684 |
| Ejection backoff, hung servers | attempts on them | 53 to 54 | 143 to 145 |
| Steering a request to a server on trial | servers readmitted 40 s after recovery | 10 | 0 |
| Comparison with the median speed | requests in 60 s on a server 10 times slower | 3 | 23 to 24 |
| A 429 blocks a slot | refused attempts, 6 of 8 slots taken by another client | 11 | 116 |
| Ejecting at most half on one failure | longest start delay beside one bad prompt, one server | 218 ms | 500 to 503 ms |

Steering has a price: without it the hung servers got 11 to 15 attempts instead of 53, because a pool with spare slots never
tried them again. Each trial on a hung server delays one request by the first-token timeout. A synthetic generation would avoid
that; it was not built, because it needs a valid prompt for every model and endpoint.

## Wrong guesses
- *Three failures in a row show that the server is at fault.* A leader cut off from the servers fails several attempts on each at
  the same moment, and 20 of 20 servers were ejected for everyone. Tokens of other attempts now outweigh failures, and all 20 are
  healthy in the same test.
- *Ejection within a round trip protects retries.* A session on the cell's own replica retries faster than the other replicas
  report, and one request failed three times. A repeated failure now waits 50 to 100 ms, and a retry prefers a server with recent
  tokens. The most was then two in 15 runs. The state machine at first left out that delay, because single runs passed without it.
  Repeating `TestQuarterOfServersFailsAtOnce/dead` gave three or more failures in 4 of 215 runs, and with 50 ms in none of 1,079.
- *Slots blocked by a 429 can each expire after 10 s.* They expired together and were learned again together: 23 refused attempts.
  Expiring them one by one after the last 429 gave 11.
- *The stream watchdog moves requests off a slow server.* A leader whose only stream is slow learns that speed as normal. The cell now
  preempts such requests, and its median includes the last speed of idle servers.

## Slow start
It applies only when most servers have been healthy for 4 s. Otherwise a cluster whose servers start after its gateways would
begin at a quarter of its capacity.

## One breaker and one limit
The first design had six states, two kinds of trial and a rule for each failing seed. It also blamed the server for every
failure, so three prompts that got 500 ejected half of a pool and others got 429.

| Option | Verdict |
| --- | --- |
| Eject on consecutive failures | Cannot tell a bad prompt from a bad server. Three such prompts ejected the only server, and 10 other requests were refused. |
| A synthetic generation after each failure | Not built. It needs a valid prompt and a slot, and passes on a server that cuts or crawls, so passive evidence would be needed too. |
| Eject once the same request succeeds elsewhere | Chosen. No refusal beside bad prompts. A hung quarter of the pool gets 51 attempts instead of 42. |

Each mechanism removed alone, in virtual time (`go test -v -run 'Quarter|Rejects|SlowServerIs|BusyServer' ./internal/scheduling/cellservice`):

| Mechanism | Figure | With | Without |
| --- | --- | --: | --: |
| Breaker | attempts on a server that rejects all, of 300 requests | 5 | 298 |
| Breaker | attempts on 10 hung servers of 40 | 51 | 897 |
| Growing backoff | the same two | 5; 51 | 26; 111 |
| Speed comparison | requests in 60 s on a server 10 times slower | 3 | 23 |
| Concurrency limit | refused attempts, 6 of 8 slots taken by another client | 6 | 230 |

Slow start was deleted: no figure had ever shown a gain. The scenarios in `internal/scheduling/cell/testdata` were checked by
disabling 63 conditions one at a time; rules added later got a scenario but no such check. Fifteen survived at first; two of those rules were deleted and the others got tests.

### Wrong guesses
- *Any token refutes a failure.* A server that cuts every reply after ten tokens refutes itself all the time. The refuting
  attempt must now complete or get twice as far.
- *A failed request only needs to avoid its last server while another has a free slot.* In a full pool the faulty server has the
  only free slots, so the request returned until its attempts were gone and never confirmed the failure (3 of 120 simulation seeds).
  It now preempts elsewhere. With two such servers it then alternated between them, so it avoids every recently failing one.
- *A probe can rely on the leader's first-token timeout.* A leader with few samples waited 20 s on a hung server. The cell now takes
  a probe back after twice its own mean prefill time, and likewise a request that is queued behind a deposed leader's connections.
- *The latency model's mean per server shows a slow server.* That mean is weighted by tokens, so one slow stream needed about
  24 s to move it. The model gives the median; single reports are compared with it.
- *An increase of the limit that survives one second can reset the backoff.* Sporadic demand reached the new slot later than
  that: 21 refused attempts instead of 6.

### Health checks
SGLang answers `/health` between two scheduler steps, so a long prefill marked it down. It is now recognized by `/v1/loads` and asked
for `/ready`. For any engine, a timeout on an established connection is excused while attempts run there. Load reading was
checked on real vLLM 0.36 and SGLang 1.0.1: both reported their configured capacity, and about 200 used tokens during a 200-token reply.
The budget is the capacity less the use that the cell's own count does not explain, which allows for shared prefixes and other clients.
