# Writing tokens to clients

## Problem

A replica writes one small event every 30 ms to each of 5,000 or more streams. The target is half of HAProxy's CPU per token for the
whole relay, so the write path must cost as little as possible above its one system call.

## Method

```sh
GOMAXPROCS=4 go test ./internal/api -run '^$' -bench StreamWrite -benchtime 3x
```

5,000 streams over loopback TCP; user plus system CPU of the process, the test backend included. Clients read outside the measured
interval, so waking a reader is not counted. The machine was a shared 32-core AMD EPYC VM with a load average of 30 to 65, so compare
rows, not absolute values. Variants ran alternately, three times each. HAProxy was not run in this comparison.

## Options

Microseconds of CPU per token, by tokens per write:

| option | 1 | 3 | 8 | 1, TLS |
| --- | --- | --- | --- | --- |
| `ResponseWriter.Write` and `Flush` | 28.3, 28.4, 27.5 | 9.2, 10.2, 10.1 | 4.2, 4.1, 3.9 | 31.3, 31.7, 31.8 |
| Hijacked connection | 24.6, 24.2, 24.4 | 8.6, 8.5, 8.6 | 3.4, 3.5, 3.3 | 29.5, 30.6, 26.0 |
| **Chunks written to the connection, not hijacked** | 26.7, 25.1, 24.7 | 8.7, 8.6, 9.1 | 3.7, 3.4, 3.3 | 29.3, 30.3, 26.1 |
| The same with `RawSyscall` and no descriptor lock | 23.3, 24.2, 23.1 | 8.1, 8.5, 8.4 | 3.4, 3.3, 3.3 | 27.0, 28.3, 28.8 |

`ResponseWriter` copies through two buffers, and took three writes for a batch of 200 events. Hijacking avoids that, but takes the
connection from net/http, so keep-alive and disconnect detection would have to be written again. The chosen path lets net/http send the
headers and the end of the body, and writes the chunks between them itself. Its per-token code is the same as the hijacked variant's, so
the difference between those two rows shows the noise.

A second series asked what the goroutine per stream costs, at one token per write:

| option | CPU | user part |
| --- | --- | --- |
| Goroutine per stream | 26.9, 22.0, 26.6 | 11.3, 9.6, 11.2 |
| Callback into a pool of four writers, non-blocking writes | 23.0, 22.5, 24.5 | 7.2, 7.1, 7.8 |
| The pool with `RawSyscall` | 19.8, 21.2, 22.2 | 6.0, 7.1, 7.0 |
| Floor: four goroutines write a constant 225 bytes to 5,000 sockets | 13.4, 13.7, 14.2 | 0.8, 1.1, 0.9 |

The pool is in the commit "Prototype a writer pool for streams", which the next commit removes.

## Wrong guesses

- We expected user time near 2 µs once nothing allocated. It is about 10 µs. The profile is flat, with its samples on the first access to
  each mutex, channel, stack and buffer, which suggests cache misses across 5,000 streams. Rendering is 5% of the profile.
- We expected the pool to approach the floor. It removed a third of the user time, and about a tenth of the total.

## Choice

Direct chunks from a goroutine per stream: 11% less CPU than `ResponseWriter`, with connection reuse intact. The pool with `RawSyscall`
would save a further fifth, but needs a second path for TLS and full sockets, and cannot run on the simulated network.

Even the floor is more than half of the chosen path's cost, while three tokens per write cut it to a third. The CPU target therefore
depends on coalescing long streams, and this path's job is to send each batch in one write. Batches are capped at 64 KiB, so a client that
never reads holds little memory.

Timers stay off the path. One tick per half keep-alive interval sends the ping and extends the write deadline. A goroutine that is
blocked in a write handles no tick, so its deadline expires with no per-token call. This was not measured alone.
