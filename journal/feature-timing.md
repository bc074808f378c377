# Timing every feature at ten times its size

**Problem.** The benchmarks cover the main job. Nobody had timed the other features as a user meets them, so a cost
that grows faster than its input could have gone unnoticed.

**Method.** Three replicas, the simulated servers and a Python client shared two cores of a busy AMD EPYC virtual
machine, over loopback. The servers ran 1,000 to 100,000 times faster than real ones, except for
the fleets and the validations.
Each feature ran at a size and at ten times that size. A time is the client's, and "CPU" is the sum of the three
replicas, which was used to judge the growth. Figures are single runs unless several are listed, and repetitions differed
by up to a factor of two.

## What was changed

Old and new builds ran alternately, and each change affects only its own rows.

| Feature | Size | Before | After |
| --- | --- | --- | --- |
| Validating a batch | 50,000 lines, 186 MB | 4.4, 5.9, 5.9 s | 2.7, 2.8, 2.7 s |
| The same under an alias with a fallback | 30,000 lines of 6 KB, for a context of 4,096 tokens | 15.4, 13.2, 13.8 s | 2.6, 2.6, 2.9 s |
| Listing all files in pages of 100 | 30,000 files | 6.6, 4.4, 3.6 s | 3.5, 2.2, 2.2 s |
| `BenchmarkSelectPage` | 10,000 and 100,000 objects | 1.1 and 25 ms | 0.2 and 7 ms |
| From the start until all servers serve | 8,000 plain servers | 10.7, 16.8, 14.1 s | 12.8, 10.0, 9.5 s |
| The same | 8,000 sidecars | 60, 34 s | 35, 47, 33 s |
| `BenchmarkDiffServersWithChangeInEveryCell` | 8,000 servers | 3.6 ms | 0.05 ms |

- **Validation** built a whole request for each line, although a plan needs only the pool and the prefix hashes. The
  length prediction took 58% of its time. Under an alias with fallbacks it also asked a server to count each prompt that
  might not fit, one after the other, while every other new batch of the replica waited. Both happen again at the
  submission. A plan now groups a line by its first pool, even if the line later overflows.
- **A page** sorted all later objects. It now keeps only the best two pages of candidates. Each page still visits every
  object of the shard, so a whole listing remains quadratic. A sorted index would end that, but is not worth a change
  of the store while `limits.max_stored_file_bytes` admits 131,072 objects by default.
- **A comparison of two catalogs** looked up each server of a changed cell in two trees, once for every led shard. That was a
  quarter of the CPU profile of a starting fleet, and has left it. The gain in the whole start is smaller than the noise
  of these runs. Two earlier runs of the old build, which were not alternated, were much worse. Plain servers took 41 s. With
  sidecars, health checks timed out for lack of CPU time, and only 2,261 servers were in service after 115 s. Nothing
  shows that this change prevents that on so few cores.

## Generation

| Feature | Sizes | Times |
| --- | --- | --- |
| Tiny messages, parts, system blocks or tool calls, in chat, Responses and Messages | 10,000 and 100,000 | 0.02 to 0.09 s, and 0.10 to 0.44 s |
| Tools in chat or Messages | 10,000 and 100,000 | 0.06 to 0.07 s, and 0.35 to 0.60 s |
| Tools in Responses, whose events repeat them | 10,000 and 100,000 | 0.13 and 1.5 s |
| Schemas of 27 nested objects | 0.27 and 2.7 MB | 0.01 to 0.02 s, and 0.09 to 0.14 s |
| A reply in any of the four APIs, streamed or not, directly or through the proxy or a front end | 1, 10,000 and 100,000 tokens | 3 to 10 ms, 0.05 to 0.09 s, and 0.5 to 0.7 s |
| A background Response, polled every 20 ms | The same | 0.03, 0.08 and 0.65 s |
| A replay, and a resumption near the end | 100,000 tokens | 30 to 80 ms, and 7 to 34 ms |
| A tool call that arrives whole | 10,000 and 100,000 tokens | 0.14 to 0.18 s, and 1.4 to 1.8 s |
| A streamed tool call | The same | 0.12 to 0.28 s, and 5.5 s with 2 s of CPU |
| Eight choices | 5,000 and 50,000 tokens each | 0.7 s, and 12.6 s with 3.4 s of CPU |
| A turn with `previous_response_id` | 20, 100, 1,000 and 2,000 earlier turns | 10, 12, 46 and 96 ms |
| The same through a front end | The same | 13, 17, 79 and 149 ms |
| `item_reference` | 1,000 | 0.16 s |
| What a fallback adds to a prompt that exceeds the first context | 0.15, 1.5 and 15 MB | 3, 34 and 240 ms |
| What the gateway adds to embeddings of 1,024 dimensions | 1, 32, 320 and 3,200 inputs | 1.4, 5, 14 and 280 ms |
| What it adds to a rerank call | 10, 1,000 and 10,000 documents | 0.7, 1 and 6 ms |

## Files and batches

| Feature | Sizes | Times |
| --- | --- | --- |
| Upload | 1 line, 20 MB and 205 MB | 0.01, 0.4 and 3.2 s |
| Download | The same | 0.002, 0.13 and 0.9 s |
| Upload and download through a front end | 200 MB | 2.9 and 0.7 s |
| Refusal of an upload | 50,001 lines, and 220 MB | 0.09 and 0.6 s |
| A whole batch of tiny replies | 1, 500 and 5,000 lines | 0.3 to 1.0, 1.7 and 6.2 s |
| Its rate | 50,000 lines of 0.2 or 4 KB | 970 or 610 lines a second, limited by the two cores |
| Cancellation | 5,000 and 50,000 lines | 1.2 s, and 1.3 to 2.6 s |
| Creating and completing batches of one line | 300 and 3,000 | 2.4 and 24 s |
| The default listing, of up to 10,000 files, before the change | 3,000 and 30,000 files | 0.03 and 0.12 s |

A replica's resident memory stayed below 340 MB in all of these.

## Fleets

These plain servers were timed before the changes. A command's own process takes 0.02 s of each time.

| Feature | 80 servers | 800 | 8,000 |
| --- | --: | --: | --: |
| From the start until `/readyz`, with the founding | 0.8 s | 1.4 s | 3.4 s |
| `config validate` | 0.06 s | 0.08 s | 0.11 s |
| `status` | 0.03 s | 0.04 s | 0.12 s |
| `server list` | 0.04 s | 0.07 s | 0.44 s |
| `server add`, `drain` or `remove` of one server | 0.04 s | 0.08 s | 0.4 s |
| `server drain` of half of them | 0.05 s | 0.17 s | 2.5 to 4.8 s |
| `reload` | 0.06 s | 0.07 s | 0.15 s |
| The dashboard's status, uncached | 4 ms | 9 ms | 66 ms |
| `/metrics` | 3 ms | 4 ms | 15 ms |
| Idle cores of the three replicas | 0.06 | 0.13 | 0.18 |

With 20 and 200 pools of one server, the status took 8 and 46 ms, `/metrics` 4 and 46 ms, and idling 0.1 and 0.4 cores.
`config validate` took 1.0 s for 80,000 servers, 3.6 s for 10,000 pools, and 0.3 s for 80,000 keys or adapters.

## Other commands

| Feature | Sizes | Times |
| --- | --- | --- |
| `backup` | 4,000 and 44,000 requests | 0.7 and 7.3 s |
| `restore` | The same | 0.3 and 2.5 s |
| A restart of all replicas | The same | 1.3 s for both |
| `backup`, `restore` and a restart | 466 MB, mostly files | 14, 3.8 and 3.2 s |
| `check` | 4,000 and 40,000 requests | 0.14 and 1.1 s |
| `usage` | 144,000 and 1,450,000 lines | 0.65 and 6.1 s |
| `train` | 5,000 and 50,000 lines | 1.2 and 13 s |
| `simulate` | Scales 0.01, 0.1 and 1 | 0.4, 4.1 and 84 s |
| `simulate --compare` | Scales 0.01 and 0.1 | 1.9 and 33 s |

Not timed were the dashboard's rendering in a browser, a founding by `init` off loopback, and clusters with partitions.

## What remains

| Gap | Cause, and why it stays |
| --- | --- |
| `simulate` takes 20 times as long at ten times the scale, and `--compare` needs about nine such runs. | Half of the time is the production cell's handling of progress reports. No single function dominates, so the growth is probably from cache misses. Ending a trial at its first refusal would shorten only two of the seven trials of `burst`, and was not built. |
| A turn of a stored conversation costs 45 µs for each earlier turn. | It checks that none of them was deleted, with a read barrier and a read from disk for each. One check for each shard needs a new call between front ends and replicas. |
| `backup` copies about 6,000 to 10,000 requests a second. | A third of the source's time goes to opening a pack file again for each record. |
| A new batch or a cancellation waits up to 1 s, and a replica starts at most 128 batches a second. | The driver polls once a second, which is small beside a window of hours. |
| `server drain` of thousands of servers grows faster than their number. | The profile is flat. Each drained server is polled at once, which takes a core for some seconds. |
| Streams with several choices, logprobs or streamed tool calls took three to four times their CPU time at about 20,000 tokens a second. | The wait was not traced. No engine sends one stream at that rate. |

A wrong guess: calls of one token seemed to slow from 4 to 9 ms as a cluster aged. Four series of 1,000 calls showed no
trend, so that was probably the machine's load.

## Files as people save them

A configuration, a server list in YAML and in JSON, and a batch file were rewritten in 130 ways, such as with other
encodings, line endings, indentation and pasted characters. None was silently misread. Each gave the result that its
content implies, or a message with the cause, so nothing was changed.
