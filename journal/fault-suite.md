# The real-process fault suite

## Problem

The in-process simulation replaces sockets, disks and signals with models. The promises must also hold for the shipped
binary on a real kernel, and that check has to run in CI, on one machine, without privileges.

## How faults are injected

| need | options | choice |
| --- | --- | --- |
| Partitions | TCP proxies; network namespaces | Namespaces. Peer addresses are replicated state, so replicas cannot each get their own proxy addresses. A proxy also acknowledges what it drops, which hides TCP's backoff. |
| Slow and failing disks | a switch in the product; FUSE; seccomp user notification | Seccomp. The forking thread installs a filter on `fsync` and `fdatasync`, and the test answers late or with EIO. The binary is unmodified. |
| Full disk | ENOSPC through the same filter; a tmpfs | A tmpfs for one replica, because `statfs` must agree. |
| A kill during a preemption | random timing; watching the attempt logs | The suite starts a burst and kills as soon as a server logs a closed attempt. |
| Load | one run per fault; continuous | Continuous, as overlapping 5-second runs, so a report lives through several faults. |

Only the chosen options were built. Stalls are measured on short replies, because a gap in a long one can be a
preemption. The stall targets are always printed but enforced only with `-enforce-stalls`: the longest stall after a
plain kill and restart was 0.14 s at a load average of about 50 on 32 cores and 1.07 s at about 300 (`data-corrupt`).

## Finding: catch-up fell behind its own probes

The first run, with each fault once, broke no promise, but one replica needed 14 s to recover from an old copy. The wrong
guess was the shared disk. With repeated faults on a tmpfs, recovery took 6, 20 and 38 s, and at fault 45 an intact
replica was not ready after 60 s:

```sh
go test -tags faults -v ./test/faults -seed 3 -servers 4 -faults 'combined|data-|pause-all' -fault-duration 1s -min-faults 60
```

Raft resends a probing append at every heartbeat. The leader queued each 512 KiB copy for its one loader goroutine,
which read every entry with a separate Pebble lookup. Once loading was slower than the heartbeats the queue only grew,
and every follower that needed an entry from disk waited behind it.

Seconds until a wiped replica is ready, after about 45, 90 and 135 s of log. The four variants ran at the same time,
once each, on a busy machine (`-servers 4 -faults data-empty -fault-duration 40s -min-faults 3`, `GOMAXPROCS=2`):

| variant | first | second | third |
| --- | --: | --: | --: |
| Before | 1.5 | 6.3 | 4.4 |
| Drop a probe that is already queued | 1.9 | 2.0 | 2.9 |
| One iterator per append | 1.8 | 1.3 | 2.6 |
| Both (kept) | 1.8 | 1.2 | 2.0 |

The iterator only moves the threshold, and dropping duplicates removes the feedback. With both, the failing command
passes its 61 faults, and the slowest recovery takes 6.4 s.

## Finding: old failures extended the first-token timeout

In a passing run one report had a gap of 190 s, of which 163 s on a hung server while other servers were idle. It showed
only as a slow drain, so the suite now prints the longest gap of any reply. The timeout before an attempt's first token
rose to the silence limit after two failures, to allow for a long prefill, but the count covered the request's whole
life. Failures that output followed no longer count. The last permitted attempt still waits for the silence limit.

## Other observations

- A replica that is cut off from all servers stalled its streams for 2.7 and 3.1 s in two runs. It waited for three
  health checks of 750 ms in a row before it gave up its leadership. With 250 ms for the last, the longest stall in six such faults was 2.6 s.
- The never-healing fault stalled a stream for up to 3.6 s. It silences replicas and hangs servers at the same moment,
  so one stream can wait for an election and then for a stall timeout.
- After a burst of reports, the loss of a quarter of the servers made admission refuse up to 78% of all arrivals, short
  ones included, for `max_slowdown`. The limit on long jobs falls at once, and their number cannot. With admission
  changed to keep short-looking requests, `server-kill` refused 0 of 491 instead of 202 of 496
  (`-seed 6 -faults 'server-|partition-from|preemption' -min-faults 33`).
- In that second run, with the pool saturated by repeated bursts, interrupted short replies waited 2.2 to 5.2 s for
  their next attempt. The cause is not established.

## Long runs

Seven seeds ran on separate 8-core VMs; they accepted 914,835 requests under 481 faults and broke no promise. One ended after 17
faults, because a replica's `fdatasync` returned ENOSYS and the replica exited, as it should after a failed sync. Seccomp returns that once
its listener is closed, and the suite's interceptor closed it on any poll result without POLLIN. It now closes only on POLLHUP. We infer that
a signal caused POLLERR; the failure was not reproduced.

## Reply kinds

With reasoning, tool and schema replies in the load, the first runs passed for a wrong reason: an error was excused if its request
overlapped any outage, and a long reply nearly always does. That hid a SIGTERM that ended a pinned reply. No outage excuses
`server_lost` now. Two figures then needed a narrower scope: a pinned reply rightly waits for a paused server, so it has no stall, and a
terminated replica may wait longer than a minute for its streams.

Repeated runs on four engine profiles, with the cluster simulation beside them, found:

| Symptom | Cause |
| --- | --- |
| `start_timeout` beside idle servers (2 of 120 seeds) | A request returned to the hung server, or was its probe |
| The third gray failure in a row kept its shards | Recovered replicas still counted as pausing, which looked like a CPU shortage |
| A first token after 22 s, a continuation after 67 s | A silent probe was not taken back; offering tools multiplied the timeout |
| 503 from a ready replica (seed 1326) | Readiness flapped behind 5 s syncs |
| `attempts_exhausted` in 0.3 s (seed 1983) | The failing server had the only free slots, and retries had no backoff |
| `server_lost` for a tool reply | After a full restart its reasoning began before the probe had a result, and was pinned |

Most short stalls above 3 s belong to the suite's client, which spends 2 s on each silent replica that it tries.
