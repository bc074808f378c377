# The body store

## Problem

Every replica wrote each prompt to the log's write-ahead file, to a log table and, if the request outlived a checkpoint, to the state
and its compactions. Prompts also shared the peer connections with heartbeats. Offered twice the byte rate that they could store, three
replicas held 18 elections, answered 4,599 of 9,834 requests with 503, and took 7.8 s (p99) to say 429.

[The cost of a turn](turn-cost.md) has the later changes: deltas in the log, another chunker and cheaper confirmations.

Timings are from a shared 32-core AMD EPYC VM at a load average of 20 to 115, so counts matter more than times.

## Design

The leader stores a body over 16 KiB on a majority while the server prefills, and then logs its chunk digests. It sends to every voter,
not to 11 of 20: a conversation's turns reach different leaders, and each can then assume that its peers have the chunks that it has.
A peer that lacks one says so, which costs that peer a second round trip. Erasure coding saves little when 9 of 20 may fail.

Nothing counts references. A replica marks the chunks of its live requests and stored Responses, and sweeps the rest. The cases that
needed a rule:

| Case | Rule |
| --- | --- |
| A lagging replica is in the majority of a request that it has not applied | A sweep follows a read barrier on every shard. |
| The commit takes longer than unreferenced chunks are kept | The leader stores the body again before it returns the ID. |
| Disks are replaced one after another | A replica is not ready, and the membership does not change, before the repair. |
| A replica is still indexing its files | It never answers that a chunk does not exist. |
| Forwarded submissions fill the bulk lane while they wait for chunks on the same lane | They may take half of it. |

The first design copied live chunks forward every few minutes. Stored Responses keep their prompt for an hour, which would have meant 20
copies. A file is now rewritten only when less than half of it is in use, and otherwise its unused chunks are overwritten with zeros.

## Bytes written

`scripts/benchmark-local --replicas 3 --workload steady -- --peak 600s --mean-prompt-bytes 100000`, at 83 requests a second. Both
builds ran at the same time, with a file system wrapper that counted the bytes of each write. One replica, one run:

| Build | Log, MB | State, MB | Bodies, MB | Total, MB | Peak memory, MiB |
| --- | --: | --: | --: | --: | --: |
| Bodies in the log | 4,129 | 2,210 | | 6,340 | 675 |
| **Body store, pack files and segment log** | 526 | 234 | 494 | 1,254 | 351 |

The body store's own share is in the log's records, which fell from 2,036 to 172 MB, against the 494 MB that it writes.

The kernel's `write_bytes` fell only from 11.4 to 6.9 GB. It counts whole cached pages at each sync, so at this rate it mostly measures
the number of syncs: the old build showed 14 MB/s with small prompts too. It was not measured at 833 requests a second.

## Chunks

A conversation of 16 turns of 12 KB of prose, with a varying parameter before the messages. Stored bytes as a share of the bytes sent:

| Chunks | Uncompressed | With Zstandard | Digests per request |
| --- | --: | --: | --: |
| Fixed, 8 KiB | 26% | 12% | 13 |
| Content-defined, 4 KiB on average | 15% | 8% | 27 |
| **8 KiB** | 21% | 10% | 15 |
| 16 KiB | 40% | 18% | 8 |
| 32 KiB | 48% | 22% | 4 |

Fixed chunks do better here than we expected, because the parameter's length changed only twice. They lose everything when a client
drops its oldest message. 4 KiB would double the index for 2% of the bytes. Cutting and hashing take 2.7 ms per MiB, on the leader only.

## Files

833 new records of 7 KB a second on ext4; the CPU time includes the generator's. Three alternating runs of 5 s, and one of 45 s for Pebble:

| Option | Cores | Device bytes per byte | Write p50 / p99, ms |
| --- | --- | --: | --- |
| Pebble, synced | 0.42 | 3.97 | 0.9 / 56 |
| Pack files, group commit | 0.47 to 0.52 | 1.57 | 0.8 / 3 to 5 |
| **Those, at most one sync per 5 ms** | 0.30 to 0.32 | 1.12 | 4.4 / 9 to 11 |
| Per 10 ms | 0.26 to 0.27 | 1.07 | 7 / 14 to 16 |

## Refusing by bytes

A configured rate would be wrong on other hardware, and a limit inside the body store would miss the parser's queue. The API therefore
looks at the whole path: it refuses while more than 4 MiB of bodies, apart from the largest, are older than 150 ms. A keyed request first
asks the leader whether its key is in use, without sending the body, because a 429 claims that nothing is stored.

`go test ./test/cluster -run '^$' -bench ByteOverload -benchtime 1x`: three replicas, keyed incompressible prompts of 400 KB at twice the
saturating rate, one run per row. The rows are cumulative, and the saturating rate follows the machine's other load.

| Variant | Processors | Saturating, MB/s | Accepted, MB/s | 429 p99, ms | 503s | Elections |
| --- | --: | --: | --: | --: | --: | --: |
| Bodies in the log, paced by commit time | 4 | 131 | 64 | 7,804 | 4,599 | 18 |
| Body store and refusal | 2 | 90 | 89 | 291 | 0 | 0 |
| The same | 4 | 155 | 126 | 81 | 0 | 0 |
| Chunking on a quarter of the processors; the key lookup does not wait for the local apply | 4 | 210 | 163 | 75 | 0 | 0 |
| **Paced syncs** | 4 | 234 | 164 | 27 | 0 | 0 |

Under overload the cluster accepts 70 to 80% of its saturating rate, probably because the queue drains completely before it admits
again and refused bodies are still read. With two processors, parsing and chunking take both, and a refusal waits for the Go scheduler.

Beside six clients that send 2 MB prompts without a pause (`-bench Beside`), the cluster took 61 of them a second instead of 20. A small
request's first token took 12 ms at p50 instead of 7, and 44 ms at p99 instead of 45.

## Not done

A Response's `instructions` and `tools` are repeated in its events, so they still pass through the log. The index is in memory, at about
100 bytes per chunk, and a start reads all chunk files before the replica is ready. Both grow with an hour of stored Responses.
