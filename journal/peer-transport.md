# Peer transport

## Problem
Twenty shards on twenty replicas exchange many small messages. System calls dominate their cost, and failover time depends on
telling a dead peer from a silent one.

## Options
| Option | Verdict |
| --- | --- |
| gRPC | Not built. It has no send that never blocks, and it hides whether a connection was refused. |
| One connection per direction | Not built. It needs no tie-break, but TCP acknowledgements cannot share packets with data. |
| One framed TCP connection per pair | Chosen. Either end dials, because a lagging replica may not know a new member. The lower name wins a simultaneous dial. |

The writer sends all that was queued during its previous write, with no timer.
`GOMAXPROCS=4 go test -run '^$' -bench . -count 3 ./internal/transport` on a busy shared AMD EPYC VM:

| Benchmark | Plain | TLS |
| --- | --- | --- |
| 200-byte messages, 256 in flight | 0.72 to 0.76 µs, 233 per write | 1.1 to 1.3 µs, 221 per write |
| 3 kB call and reply, one at a time | 53 to 59 µs | 71 to 76 µs |

## Liveness
- A closed connection does not mean `down`: a peer also closes one that it has replaced. Cells free a down peer's slots, so only a
  refused dial counts. The redial is immediate, and a crash shows within 10 ms at a round trip of 2 to 4 ms.
- Silence is counted in executed 100 ms ticks. With elapsed time, a process that resumes from a pause would find every peer silent.
- A ping says whether its sender receives anything, so both ends see a one-way partition within a second.
- After 1.5 s of silence a second connection is dialed, because TCP's retransmission backoff can outlast a partition.
- The dialer confirms the handshake. Otherwise a resumed process would install each abandoned connection in its listen backlog.

## Authentication
Every replica derives the same Ed25519 key from the secret and accepts only that key, so there are no certificates to distribute,
and clock skew cannot expire one. The cost is that the public key permits offline guessing of a weak secret; PBKDF2 only slows that.

## Inline writes, deferred messages and bulk calls
- A sender now writes to an idle socket itself, without blocking, and leaves bursts to the writer goroutine. That saved 8% of the wake-ups
  ([replication-batching.md](replication-batching.md)).
- A 20 MB body ahead of a heartbeat delays it by 160 ms at 1 Gbit/s. Splitting frames and sending by priority was not built, because the
  kernel's send buffer would still hold megabytes ahead of it. Each bulk call takes a pooled connection instead, which needs no multiplexer or flow control of its own.
