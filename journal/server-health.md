# Server health

## Problem
A request has a bounded number of attempts, and a failed server looks idle, so least-loaded placement prefers it. Health checks
are slow and pass while generation hangs. But a failure may also be the fault of the prompt or of the replica.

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
  tokens. The most was then two in 15 runs.
- *Slots blocked by a 429 can each expire after 10 s.* They expired together and were learned again together: 23 refused attempts.
  Expiring them one by one after the last 429 gave 11.
- *The stream watchdog moves requests off a slow server.* A leader whose only stream is slow learns that speed as normal. The cell now
  preempts such requests, and its median includes the last speed of idle servers.

## Slow start
It applies only when most servers have been healthy for 4 s. Otherwise a cluster whose servers start after its gateways would
begin at a quarter of its capacity.
