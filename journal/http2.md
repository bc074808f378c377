# HTTP/2 toward clients

## Problem

A load balancer needs one HTTP/1.1 connection per stream, and each token is a packet. HTTP/2 can put the tokens of many streams in one write.
net/http flushes whenever its frame queue is empty, so it does that only by chance.

## First design: a buffer below net/http

`go test ./internal/api -run '^$' -bench HTTP2Stream -cpu 4 -count 3`: one cleartext connection, one token for every stream per round,
on a shared 32-core VM. Ranges of three runs; the variants ran one after another.

| Below net/http | Writes per token, 25 streams | 500 streams | Round with 1 stream |
| --- | --- | --- | --- |
| Nothing | 0.27 to 0.36 | 0.074 to 0.085 | 55 to 58 µs |
| Hold every write for 1 ms | 0.040 | 0.006 to 0.007 | 1,370 to 1,460 µs |
| Hold while announced streams have not written (chosen then) | 0.041 | 0.007 to 0.008 | 47 to 61 µs |

The floor for 25 streams is 0.040. The goroutine that applies the log counts the streams that it wakes on each connection, and the last
one flushes. A 1 ms timer covers a stream without flow-control credit.

### Wrong guesses

- Fewer writes were expected to save CPU. Client and server together use 25 to 32 µs per token either way: the goroutine handoffs inside
  net/http dominate. The gain is in packets, and HTTP/1.1 with its inline write stays the cheaper path for the replica.
- Closing the connections was expected to end all calls. An HTTP/2 handler outlives its connection, so `Close` waits for those separately.
- An HTTP/2 write deadline resets the stream even if no write is blocked, so a stream renews it as it writes.

## Second design: our own connection layer

At ten times the peak most of the short wait was between the commit and the client. One replica with 5,000 streams on 8
connections showed why. A quarter of its CPU time was in one function: net/http's write scheduler scans all streams of
the connection for each frame, and again when it finds none. Another quarter was in the hand-offs, since each write
passes from the applier to the stream's goroutine, to the connection's, to a writer, and back. A first token waited in
the same queues as all other tokens.

The floor is one append to a buffer for each update, and one system call for each connection and tick.

All runs use `scripts/benchmark-local --sidecars --replicas 1` with the steady trace and `bench --http2`, on a 32-core
AMD EPYC VM that ran other work. The same build varied by a third from one minute to the next, so **two clusters ran at
once on the same cores**, and only figures in the same position compare. On separate cores even simultaneous runs
differed by 29%. The data directories were on tmpfs. These pairs have 2,500 streams and 3 tokens per chunk:

| Pair | µs of CPU per token | Short wait p99, ms |
| --- | --- | --- |
| `golang.org/x/net/http2` with its random write scheduler, one connection | 19.4, 17.9, 14.3 | 87, 82, 19 |
| **Our own layer, alone** | 13.6, 12.3, 9.3 | 16, 18, 16 |
| 51a94f1 with 8 connections | 18.6, 20.3, 22.8 | 33, 23, 46 |
| Our own layer and [the other changes](update-cost.md), 8 connections | 9.8, 11.0, 11.9 | 14, 18, 21 |

The other ways to keep a library's server:

- **More connections** shorten the scan and add packets. In single runs with 5,000 streams and 6 tokens per chunk,
  51a94f1 took 12.1 µs and 3,000 writes a second with one connection, and 13.6 µs and 6,700 writes with eight. The p99
  fell from 49 to 12 ms. A gateway cannot choose how many connections its clients open.
- **A buffering `net.Conn`** is the first design. It saves packets and no CPU time.
- **Another write scheduler** is the first row. It removes the scan and keeps the hand-offs. In a single run beside the
  two above it took 9.8 µs at a p99 of 10 ms, and our layer took 9.9 µs a minute later, while the simulated servers'
  own cost had risen by 19%. That is what made us run pairs. The option is also deprecated, and from Go 1.27 on the
  package wraps net/http.
- **Writing DATA frames past net/http**, as the HTTP/1.1 path writes chunks, was set aside by reasoning. It would have
  to hide flow-control credit from net/http, by rewriting the client's frames.

`internal/base/multiplex` therefore does what gRPC's Go transport does: the library's framer and HPACK code parse and
validate everything, and about 1,100 lines of ours hold the stream states and the windows. A stream's update then takes
the same inline path as over HTTP/1.1. On a connection with eight or more streams it waits up to 2 ms for the others.
That was 10 ms at first, but the updates of one flush arrive together, and any delay counts against
[the limit on the time between chunks](token-budget.md).

The layer was removed once, with the rest of a commit that failed a fault test, and later restored alone. One pair of
runs then had five replicas, 2,500 streams and writes of 3 and 6 tokens. The replicas' CPU time fell from 28.9 to 24.1 µs
per token, and the short p99 wait, on three nearly saturated cores, from 128 to 41 ms.

h2spec 2.2.1 passes 144 of its 145 cases, and CI runs it. The other expects an invalid preface to close the connection
silently, whereas this port answers it as HTTP/1.1. Before the removal, Go's client, curl 7.88, Node 20 and Python's httpx were run by hand,
the last two with 60 concurrent calls and bodies of up to 800 KB.

### Wrong guesses

- That a connection should stop reading while its client does not, to bound the acknowledgements that it holds. Go's
  client takes its write lock for each DATA frame that it reads, so a blocked upload then deadlocks both ends. A test
  with large headers hung in some of its runs. The connection is now closed at 1 MiB of such frames.
- That a reset may follow an early response at once, as the protocol allows. curl lost the 413, and httpx failed. Both
  also happened with net/http, curl only in some runs. The upload is now discarded for up to 5 s.
- That a limit on each connection's streams bounds their memory. Six connections with 9,000 unauthenticated uploads
  each took a replica to 1.3 GiB, through the discarding above, and clients that gave no credit for their refusals to
  667 MiB. Handlers and discarded uploads now have limits for the whole replica.
- That the replica's writes were most of the packets. Go's client sends a window update for each 4 KiB that it reads,
  each in a packet. `bench` now batches them.

## Holding the headers

A server's 400 arrived as an error event in a 200 stream, which the SDKs raise without a status. Waiting for the server's own status would
need a committed record, or a message from the leader, before each first token. Waiting for the first output needs neither, and saves a
write: headers, role chunk and first token leave together. The hold ends after 0.5 s and does not apply to a queued request, so the ID
stays prompt; a later rejection is still an event.
