# Reading large results

## Problem

A status holds its text twice. Every read loaded the request twice, merged it and encoded it, all at once. 1,000 concurrent reads of a
128,000-token result took more than a gigabyte and every processor, which delayed heartbeats.

## Options

Three replicas with `GOMAXPROCS=4` on a shared 32-core VM, 1,000 concurrent reads of 1.5 MB each, one run per row. The new rows include
the store's sharing of one loaded copy.

| | CPU | Peak resident memory |
| --- | --- | --- |
| Before, one result | 15.7 s | 1,221 MiB |
| Shared rendering, one result | 3.1 s | 99 MiB |
| Shared rendering, 100 results | 2.7 s | 266 MiB |

Concurrent readers share one rendering. Renderings use a quarter of the processors and 128 MiB until their last byte is sent. A reader
that waits for memory drops its view and reads again, or the waiting views would be the next gigabyte.

Not built: a cache would keep deleted text in memory and gains nothing under concurrency. Streaming the JSON from the stored events works
for plain text, but tool calls, logprobs and several choices must be merged first. Refusing with 503 would fail accepted calls.

The cost: clients that never read can hold the budget for the 30 s write timeout. Only results over 32 KiB wait for it.

## Logprobs in Responses

The four final events each repeat every logprob. For 32,000 tokens with `top_logprobs: 20`, encoding them into one buffer peaked at
1,282 MiB. Splicing the stored JSON in and sending one event at a time peaks at 550 MiB, including the runs before it.
