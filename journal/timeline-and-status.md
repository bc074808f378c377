# Timelines from the log, and the cost of a status

## Silences

A hang of 21 s showed as "Generating 26.7 s". Gaps were measured by the replica that wrote a stream, and kept in its
memory from the end of the call. So there were none for an unstreamed reply, during the hang, or after that replica's crash.

| Option | Verdict |
| --- | --- |
| Show all time without that record as unknown | True, but nearly every timeline would be unknown. |
| The leader proposes a record for each gap | It loses the gap that its own crash causes, and shows none while it lasts. |
| Derive gaps from the entries' wall times (chosen) | No new record, and the same answer on every replica. |

A follower's output buffer grows from 24 to 32 bytes for the time of its last fragment, and a checkpoint stores that time
for a running request. A fragment after a gap bypasses the buffer. In return a stream no longer reads the clock for each
update. The log cannot tell a hung server from withheld output or a missing leader, so all three are "No output".

A replica that was frozen for 4 s appeared as client disconnects. The stop now names it. Our first version still showed
one disconnect in some runs: the replica reports its streams once more when it resumes, and then aborts them.

## A status of 8,000 servers

Subtracting an idle cluster's CPU time from that of 20 polled processes gave nothing on the shared machine: the idle
figure itself went from 9.1 to 3.2 cores between two rounds. `BenchmarkStatusOf8000Servers` runs the same steps without
sockets. JSON was 65% of its time. Three alternating runs:

| One status, on all replicas together | Before | After |
| --- | --- | --- |
| CPU | 151, 151 and 186 ms | 111, 141 and 135 ms |
| Allocated | 29.6 MB | 22.4 MB |
| Between the replicas; to the browser | 2.0 MB; 42 KB | 1.9 MB; 42 KB |

A partition's report had been nested in a JSON reply, the local one had been encoded too, and the merge built three maps.

The larger cost needed no reader. Every scrape of every replica gathered and compressed the status, for one gauge. With 20
replicas and scrapes every 15 s that is 80 gatherings a minute, by calculation 0.2 cores and 2.7 MB/s. With partitions,
two replicas now gather it for all, at most 12 times a minute. An open dashboard still costs about 0.13 cores. Most of that
is the JSON of the replicas' reports, which a columnar encoding would remove.
