# Admitting long replies by the CPU of their whole life

## Problem

The [gate](overload.md) bounded only the submissions in progress. A long reply is cheap to submit and takes its CPU time over the next
half minute. Three replicas on one core therefore accepted everything until 2,200 to 2,700 streams ran, lost their peers, and aborted
the streams, without any fault.

All figures are from three replicas on one core of a virtual machine whose speed changed by up to a factor of two with other load, also
within a run. An open-loop client sent streams of 33 tokens a second and retried twice. Only large differences mean anything.

## The signal

One run at 60 requests a second, without any limit:

| Streams | Share of the core in use | Mean scheduling delay | First token, p50 |
| --: | --: | --: | --: |
| 550 | 75% | 3 to 10 ms | 156 ms |
| 920 | 94% | 8 to 17 ms | 193 ms |
| 1,280 | 97% | 8 to 24 ms | 204 ms |
| 2,040 | 98% | 25 to 70 ms | 391 ms |
| 2,500 | 98% | Over 300 ms on one replica, and attempts restart | 381 ms, p99 1.8 s |

- **A budget of CPU time per stream was the wrong guess.** Batches grow under load, so the core is full at 40% of what it can carry.
- **A probe through the network poller was another.** It was meant to see sockets that wait in `epoll`, and read the same as the yield.
- The delay is convex in the load, and a garbage collection multiplies it for 1 to 3 s. The limit must leave room for that.

## Designs

Both use the mean delay of 3 s, and neither acts below 512 streams.

- **Threshold:** refuse while the mean exceeds the target. Commit b1f39c8 has it.
- **Forecast:** allow the mean count of streams that produce tokens, plus 2,000 for each core in use times (target / delay − 1). The room
  shrinks before the target is reached, and prefills take room before they cost anything.

220 requests a second with 500 to 700 tokens are about three times the capacity. Completions are those of the second 18 s.

| Build | Broken of the accepted streams | Completed a second | Times that a peer fell silent |
| --- | --- | --- | --- |
| 0.4 | 1,347 of 3,975; 3,838 of 5,651; 3,099 of 3,902 | 62; 4; 3 | 10; 29; 32 |
| Threshold, 30 ms | 34 of 3,305; 0 of 4,133; 0 of 3,978 | 92; 114; 128 | 3; 4; 3 |
| Forecast, 40 ms | 0 of 2,918; 19 of 3,857; 0 of 3,073 (at 300 a second) | 81; 97; 77 | 1; 4; 3 |
| Forecast, 30 ms (chosen) | 0 of 2,999; 0 of 4,198; 0 of 3,345 | 88; 115; 101 | 0; 0; 0 |
| Forecast, 25 ms | 0 of 2,766 (at 300 a second) | 78 | 0 |

The builds ran in turn, but two of the three runs of the chosen one came afterwards. The threshold completes more, because it overshoots,
and each overshoot cost a peer. With 40 ms, and samples that counted up to 120 ms, two of four runs of `test/overload` broke 58 and 276
streams. With 25 ms, a steady 1,200 streams saw 253 refusals in one run, which 0.4 would probably have carried.

A steady 920 streams saw no refusal with the chosen build or with 0.4, in one run each. The workload `burst` at scale 0.1 ran once, at a
low priority on a machine with a load average of 176 on 32 cores. Its peak saw no refusal. Later 633 requests were refused for CPU within
35 s, while the p99 wait of short replies was 1 to 7 s. 0.4 was not run under those conditions.

## Not refusing falsely

- A delay counts in proportion to the CPU time that the process used meanwhile, in full from a fifth of a core. The first version
  bounded it by five times that CPU time instead, which let 100 ms on a busy machine count for a replica that used 4% of a core.
- A sample counts as at most twice the target. At three times, one spike at half the capacity left room for only 18 streams.
- Long idle periods [weigh more](overload-stalls.md#an-idle-process-admits), so that a stall of the host is soon forgotten.
- A submission without room waits in the gate's queue, so nothing is refused in the first second.

## Other replicas

Every replica stores every token. Letting any overloaded replica stop admissions would turn one slow machine into an outage, so the others
refuse only if they are no majority. Reporting from the target on made all three stop half of the time; reports now begin at 1.5 times it.

## What remains

- This limit alone still failed in one run of three, with 95 broken streams. [Priorities](overload-priorities.md) has the causes and the fix.
- Accepted streams cannot be returned, so a replica that loses most of its CPU while it is full still falls behind.
- The constants were not measured on replicas with several cores of their own, which the load generator could not fill.
