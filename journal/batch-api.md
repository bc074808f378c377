# The Batch API

**Problem.** A pool is 20% idle at its peak and far more at night. The durable queue of low priority holds eight requests
for each slot, and keeps a result for an hour. A batch has 50,000 lines, a window of a day, and files that last a month
and can be listed.

The options below were compared on paper, except where a figure is given.

## Storage

| Option | Result |
| --- | --- |
| A file's parts as finished requests with a kept body | Repair and erasure come free. But one part holds a whole pack file of other results for 30 days, and nothing lists or updates a request. |
| Rows of the catalog | One version for all rows, only in shard 0, and erased by nothing. |
| **Objects: a row with a version, and its content as chunks of the body store** | One record type and one table. Majority, repair, snapshots, backup and erasure are the body store's. |

All objects of a caller in a partition share a shard. A listing is then one read for each partition, and one transaction
can change a batch with both of its files. A version is a random number and not a counter, so that a writer whose reply
was lost recognizes its own write. Any replica uploads the chunks itself, and sends the leader only their digests.

The price is that the body store indexes every chunk in memory, at 1.2% of its size, and reads all of them at a start.
`limits.max_stored_file_bytes` bounds both.

## One result for each line

| Option | Result |
| --- | --- |
| Submit all lines, and build the output from their requests at the end | 50,000 live requests on every replica, and results that must last a day. |
| **A driver that submits a few at a time, and appends their results** | The transaction that appends a result also sets the line's bit, on the condition of the batch's version. Two drivers therefore cannot store two results, and the driver needs no lease. |

A line's key is the batch, its index and a generation, so a new driver finds the requests of the old one. The key's home
is the batch's own partition, because otherwise any partition that is down would block a share of the lines, and those
would fill the backlog.

A line's request is transient. Deleting each after its collection would cost a command and a range deletion for each
line, and a crash between the two steps would leave a copy. The price is a second generation if a reply is not
collected within 2 minutes. Nobody has seen the first.

## Order

Sorting by the scheduler's prefix hashes is a walk of the prefix tree. It needs random access to the file.

| Option | Bytes read for a file of 200 MB |
| --- | --: |
| Read the 1 MiB part of each line | 50 GB |
| One pass for each 16 MiB of sorted lines | 2.6 GB |
| **Store each chunk's size, and read the one or two chunks of a line** | About 1 GB, of which 0.2 for the validation |

No index is stored. Each driver reads the file again, which [takes 3 s](feature-timing.md) for 50,000 lines.

## Aging

The scheduler could have raised a waiting job's priority, but the lines that are late have mostly not been submitted. So
the driver compares its progress with a straight line from 25% to 90% of the window, and submits the shortfall at
normal priority. Those lines pass ordinary admission, which is what "where the capacity exists" means. Starting at 0%
would make a batch from the morning peak compete with chat although the night is idle. Starting at 50% would fail a batch
that needs more than half of its window.

## What was wrong at first

Lines waited at the replica's CPU gate like clients, and so kept their share of a saturated replica. They now stay back
while the gate is saturated. Each upload had one part in flight, so a hundred uploads would have put 100 MiB ahead of a
large prompt; a process now has two.

## Not done

One replica drives all batches of a caller in a partition, and holds the output of their running lines outside
`limits.max_reader_bytes`. Batches share the idle slots without regard to their deadlines until they age.

## Open

docs/benchmarks.md has the figures. Two runs of `burst` with a batch each sent one request to a full server, and one run
without sent none. In the run whose logs were kept, the slot was that of a preempted report, and a server that lacked CPU
time saw the disconnect 89 ms after the next arrival. Whether the batch makes that more likely is not known.

Two pairs of runs with and without an upload of 200 MB had the same time between chunks, but shared their cores with other
runs. Their p99 waits were 96 and 91 ms, and 168 and 32 ms, which shows only noise.
