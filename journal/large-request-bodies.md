# Large request bodies

## Problem

A 2 MB prompt must pass without delaying other requests. The API validates, parses and fingerprints every body before it is submitted.

The figures below precede [the one-pass parser](request-parsing.md), and `BenchmarkPromptCost` has replaced the benchmark
that took `-prompt-files`.

## Each endpoint alone

```sh
GOMAXPROCS=4 go test ./internal/api -run '^$' -bench Endpoint -benchtime 0.4s -count 3
```

Milliseconds per non-streaming call over loopback, range of three runs. The backend answers at once, so prediction and replication are
excluded. The machine was a shared 32-core AMD EPYC VM with a load average of 40 to 65.

| endpoint | 100 B | 48 KB | 2 MB |
| --- | --- | --- | --- |
| Legacy completions | 0.20–0.23 | 1.5–1.6 | 18–22 |
| Chat, one message | 0.25–0.27 | 1.6–1.8 | 21–23 |
| Chat, messages of 90 bytes | 0.23–0.25 | 2.3–2.4 | 35–39 |
| Responses, one message | 0.31–0.41 | 2.1–2.2 | 32–34 |
| Responses, messages of 90 bytes | 0.31–0.37 | 3.2–3.7 | 59–61 |

The cost is linear in size. Parsing and validation take about three times as long as the fingerprint. Responses costs about 1.5 times as
much as chat, because the translated body goes through the chat parser too. We expected that to be the gap to close, but 60 ms is
negligible beside the 25 s that the reference server needs to prefill 2 MB.

On three real replicas on the same machine, a one-off Python client measured the time until a stream's headers, which includes the commit.
Median milliseconds of 21 calls on warm connections, plain / TLS:

| endpoint | 100 B | 48 KB | 2 MB |
| --- | --- | --- | --- |
| Legacy completions | 4.9 / 4.5 | 7.5 / 7.2 | 43 / 52 |
| Chat | 5.3 / 4.6 | 7.3 / 8.2 | 46 / 49 |
| Responses | 4.1 / 5.9 | 6.6 / 8.4 | 65 / 74 |

## The real gap: other clients

Large bodies occupied every processor, and a small call then waited for the Go scheduler at each of its steps.

```sh
GOMAXPROCS=4 go test ./internal/api -run '^$' -bench SmallCall -benchtime 4s
```

A 100-byte call while eight clients send 2 MB bodies; three alternating runs:

| option | p50, ms | p99, ms | large bodies a second |
| --- | --- | --- | --- |
| No limit | 25, 31, 30 | 87, 86, 95 | 98, 98, 90 |
| **Bodies over 64 KiB parse on a quarter of the processors** | 1.6, 1.4, 1.5 | 6.8, 4.1, 5.1 | 29, 31, 32 |

## Choice

We took the limit. It costs two thirds of the large-body throughput, but 60 MB/s of prompts on a four-core replica is far above the
2.5 MB/s that the whole reference cluster receives. Large bodies wait in arrival order, so a 100 KB body can wait behind 8 MB ones.

Memory follows the same rule. A body reserves memory as its bytes arrive, not by its declared length, and large bodies cannot use the last
quarter of the budget.

## The same gap behind the API

The parse limit did not protect replication. Three real replicas with four processors each, one shared disk and a server that answers at once:

```sh
go test ./test/cluster -run '^$' -bench . -benchtime 200x -prompt-files prose.txt   # 30x for the first table
```

`prose.txt` held distinct real chat prompts. Other work kept the machine's load average at 300 to 500, so only large differences count.
Median milliseconds to the first token, one run:

| endpoint | 100 B | 48 KB | 2 MB |
| --- | --- | --- | --- |
| Legacy completions | 5.2 | 7.0 | 83 |
| Chat | 4.9 | 7.5 | 68 |
| Responses | 6.9 | 8.8 | 87 |

A 100-byte request while six clients send 2 MB prompts without a pause; three alternating runs:

| option | p50, ms | p99, ms | large prompts a second |
| --- | --- | --- | --- |
| No large prompts | 5.5, 5.7, 6.0 | 12, 12, 19 | 0 |
| No pacing | 51, 42, 28 | 264, 135, 92 | 29, 38, 54 |
| One at a time per replica, then a pause of 2 commit times | 24, 18, 15 | 227, 80, 72 | 18, 32, 40 |
| **The same with 8 commit times** | 7.3, 6.9, 6.1 | 125, 42, 42 | 10, 15, 15 |

A large entry occupies each peer connection and the log's one group commit, and a small request needs two commits. Pacing by the
commit time needs no configured rate. It applies to bodies over 512 KiB, and only on a replica that has had a smaller one in the last 5 s.
It costs about two thirds of the large-prompt throughput. The tail remains, because a request that arrives during a large commit still waits for it;
removing that needs bodies split over several entries.

Each of these was tried alone, before pacing, in three alternating runs, and dropped:

| option | result |
| --- | --- |
| s2 compression of the prompt in the log entry | Small requests beside large ones: p50 30 to 39 ms instead of 44 to 58, and no gain on tmpfs. A 2 MB prompt alone: 75 to 91 ms instead of 60 to 84. No change at 48 KB. Loopback hides any saving on a real network. |
| Parsing without two copies of the body, and a vectorized depth check | Parsing was 40% of the CPU time, but no latency changed beyond the noise. |
| `GOGC=600`, because a replica collected over 20 times a second | p50 16 to 18 ms instead of 18 to 34 on tmpfs, with the same p99, for several times the heap. |

The pacing was later replaced by [the body store](body-store.md), in the commit "Refuse large bodies while earlier ones queue".
