# The cost of a turn

## Problem

An agent's turn of 100 KB, with 2 KB of new text, cost three replicas 12 ms of CPU time and about 1,000 system calls.
The SGLang router needed 3 ms on the same machine. A profile had the body store at a quarter, parsing at 11% and the learner,
which loads and parses bodies again, at 5%. [Parsing](request-parsing.md) has its own entry.

The body store's path was serial: cut and hash, sync on a majority, commit, confirm again, start. In both rounds every
replica opened, read and closed a file for each chunk.

## The floor

| Work for 100 KB on three replicas | µs |
| --- | --: |
| Sockets: from the client, to the leader for two of three requests, and to the server | 130 |
| Validation, the fingerprint's SHA-256 and the prefix hashes | 170 |
| Recognizing the known chunks, and reading them on a majority | 50 |
| Compressing the new chunks | 50 |
| Two round trips to one peer | 180 |
| **Total, beyond a small request** | **580** |

## Changes

The first five are cumulative builds on a busy Intel Xeon VM, with three replicas on three cores and 100 turns a
second, each with a reply of 20 tokens. They ran alternately. The machine became faster from run to run, so compare
within a column.

| Build | CPU per turn in three runs, ms | Added to the first token, median p50, ms |
| --- | --- | --: |
| Before | 14.6, 12.2, 11.1 | 12.1 |
| One-pass parsing; the prompt is skipped when reading a parameter | 11.9, 11.0, 10.2 | 9.9 |
| Gear chunker; one open for each file and one read for each run of chunks | 10.4, 9.9, 8.4 | 9.8 |
| Only one majority is asked, and reads once | 10.9, 9.9, 7.6 | 8.4 |
| The attempt starts before the second confirmation | 10.3, 10.2, 7.9 | 8.7 |
| **Deltas in the log** | 9.2, 9.9, 8.2 | 5.9 |

The others remove one change each from the final code, in `BenchmarkPromptCost` on a quiet AMD EPYC VM. The variants ran
side by side, three times. Differences of 0.4 ms are noise.

| Build | 100 KB: CPU, ms | p50, ms | 1 MB: CPU, ms | p50, ms |
| --- | --- | --- | --- | --- |
| **Final** | 9.6–10.3 | 5.1–5.4 | 19.2–21.0 | 12.4–13.3 |
| Without deltas | 10.7–11.3 | 5.6–6.0 | 20.0–21.8 | 12.6–13.4 |
| Asking every voter | 9.8–10.8 | 4.7–5.3 | 20.1–21.6 | 12.2–13.2 |
| Without recognition by GMAC | 9.5–10.1 | 5.0–5.3 | 20.4–22.5 | 13.2–14.5 |
| Without reading known chunks, which is unsafe | 9.1–9.9 | 4.7–5.1 | 18.1–20.4 | 11.9–13.0 |

### Deltas

A turn's new chunks compress to about 3 KB, and cost every replica a sync of a growing file. Those syncs are paced at 5 ms,
so under load they were most of the added wait. Up to 16 KiB of new chunks now travel in the log record.

The first design made the log the chunks' storage until a checkpoint had moved them to the body store. That tied the log's
truncation and the snapshots to the body store. Instead, the delta simply is the request's body for the state store, which
already checkpoints, repairs and erases small bodies. The copy in the body store is only a cache for the next turn, which
must have it confirmed like any other chunk. No new rule of durability was needed.

The price is that those bytes are written twice, or three times if the request outlives a checkpoint. The last chunk of a
body is not copied, because no longer turn has it. 120 random fault schedules passed with chunks of 32 bytes, with which
small prompts too refer to stored chunks.

### Confirmations

The only way to know that a copy is intact is to read it. A cache of verifications, even of 30 s, would confirm a chunk
that was damaged meanwhile, and a file's modification time says nothing while the replica appends to it. So a majority
still reads each known chunk, once, which costs about 0.2 ms per 100 KB in a profile. Open descriptors would halve that,
but would go on reading a file that has been removed.

We tried to prove the second confirmation unnecessary. A replica that has lost its disk needs a read barrier through the
leader before it is ready, so a leader that has seen no new connection could trust the first one. That fails if the leader
is suspended for longer than unused chunks are kept. The confirmation therefore stays, as a lookup that overlaps the prefill.
On loopback that gains nothing measurable; between zones it is a round trip.

Asking one majority saves a call and a read for each further voter. It costs about 0.2 ms at p50, because the faster of
two peers no longer decides, and 2 ms once if a preferred peer fails.

### Chunks

| Step for each MiB | ms |
| --- | --: |
| Boundaries by a Gear hash | 0.73 |
| SHA-256 | 0.85 |
| Recognizing a remembered chunk by its GMAC, in place of both | 0.17 |
| Compressing | 7.6 |
| Decompressing and verifying | 4.4 |

These are from `go test ./internal/cluster/bodystore -bench Chunk` on the Xeon. Recognition gains little at 100 KB, and
less the more leaders there are, because each must have seen the chunk itself.

### Sending only what the recipient lacks

Peers get only new chunks. We expected the same to pay on the way to the leader and to a sidecar, and it does not.

- The leader needs the whole body for the server. Restoring it from its chunks takes 0.44 ms per 100 KB, and receiving it
  about 0.13 ms at both ends together. At 205 MB of prompts a second, each of 20 replicas forwards 8 MB a second.
- A sidecar would have to keep prompts in memory after their requests have ended, which erasure would have to reach, to
  save at most 0.2 ms. A profile showed that buffers cost more than the socket: the sidecar allocated five times the prompt.
  Those of the connection are now reused, without a change to the protocol.

## What stands in the way

At 200 turns a second, a turn took 7.4 ms of CPU time, and the same request with a prompt of 2 KB took 5.9 ms. So the
prompt now costs 1.5 ms, or 2.6 times its floor, and the rest is the fixed cost of two commits and of 20 tokens. No work
on prompts can reach the router's 3 ms. At 120 turns a second the final code took 9.9 ms against 7.9, and release
0.4 took 12.9 against 8.3. The 1.5 ms are spread evenly:

| Part | µs |
| --- | --: |
| Parsing and the fingerprint | 290 |
| Allocation and collection | 280 |
| Cutting and hashing, before recognition | 260 |
| Compression, including the first turns of new conversations | 230 |
| Reading known chunks | 150 |
| Sockets and building the server's request | 240 |
| The learner, whose rate is bounded | 100 |

A new prompt is bound by Zstandard, which is a quarter of its cost. A faster codec would be a further storage format.

## A second pass

These are shares of three replicas' CPU time in `perf` profiles on a busy Xeon VM. No single item is large, so wall times do not resolve them.

| Part | 100 KB turn, 20 tokens | 260 KB turn, 2 tokens | One token |
| --- | --: | --: | --: |
| Parsing, fingerprint and prediction | 5.9% | 6.8% | 3.4% |
| Cutting and compressing | 4.3% | 8.3% | |
| Reading known chunks; the part that opens files | 3.0%; 1.2% | 6.0%; 1.7% | |
| Writing and syncing new chunks | 1.9% | 7.9% | |
| The learner | 2.6% | 2.1% | |
| Growing stacks | 1.4% | 2.0% | 3.8% |

So the prompt's own work is about a fifth of a 100 KB turn. Without any of it, the turn would still cost twice the router's CPU time.

| Change | Gain |
| --- | --- |
| Four goroutines of a request get a stack of 16 KiB in one step. | Growing stacks fell from 3.7–4.4% to 1.7–2.0% of a one-token request. |
| Uploads and chunk payloads are allocated at their final size. | It removes most of a sixth of the bytes allocated for 260 KB turns, by the allocation profile. The CPU time was not resolved. |
| A repeated server profile is encoded and decoded once. | Each decoding was 0.4% of a one-token request. |

**Profile-guided optimization was rejected.** It appeared to save 9% locally. On a quiet VM the token path took 16.7 to 17.6 µs a token with it
and the first two changes, against 16.6 to 17.7. A cold build with it took 8 minutes of CPU time on the Xeon. **A trap:** in that benchmark the last target
of each run was 1 to 16% cheaper than the one before it, also where both were the same binary, because a neighboring load had ended by then.

**Not built.** The first confirmation could overlap the commit, which would save a round trip. A leader that failed in between would then leave a
request in the log whose body no majority has, and a retry with its key would get `prompt_lost`. It needs a record that a successor may withdraw.
Between machines, bytes matter more than this journal assumed: at scale 10 the bodies are half of a replica's traffic, on their way to the leader and
to the sidecar.
