# The last servers of a revision

## Problem

In an unattended rollout, 73 of 11,176 streams ended in `resume_timeout`. A leaving server passed its replies to the
remaining ones of its revision, where they were paused. The last sidecar then refused every attempt, finished its 16
running replies and exited, although it had ten minutes of grace.

## Options

They were compared by reasoning.

| Option | Assessment |
| --- | --- |
| Admit nothing on a superseded profile | One canary server would take the whole pool out of use. Mispredicted reports remain too. |
| A draining sidecar lingers for some seconds, and takes continuations | Every shutdown is slower, and an election outlasts the delay. It also fails its health checks, so no cell grants its slots. |
| **The sidecar gives notice, and drains only once a replica releases it** | Chosen. Until then it is an ordinary server that the catalog marks as leaving, like a terminating pod. |

A replica releases a sidecar once its own catalog has the notice, and the profile has an active server or no unfinished
request. The catalog thus orders simultaneous notices, and the last sidecars stay. Any one release counts, because a
replica that is cut off would ask the sidecar to stay for ever. A notice ends when a replica sees the sidecar restart, or 15 s
after its last repetition.

That alone would leave the last server with the replies of all others. So a superseded profile's replies stay on a leaving
server while the active ones have no slots for them. If the notice is short, such a reply moves when the server stops.

## Wrong guesses

- An unstreamed reply that was evicted in order to start again on the new revision was granted the slot that it had just
  left. It now waits in the cell that grants nothing, until its leader has decided.
- The cells of draining servers advertise no slots, so a paused reply in another cell of the profile never found them.
  That also affected `server drain` in pools of over 300 servers.
- A notice first expired after 1 s. On starved replicas it expired for the last two servers, which entered service again
  in turn, and each was released because the other seemed active. 12 of 23,085 streams ended in `resume_timeout`.
- A sidecar first waited 2 s for a decision. An outage of the catalog of 5 s then stranded every paused stream.

## The benchmark

All runs are of `scripts/benchmark-churn`. Its two revisions used to differ only in their context length, so neither
superseded the other. The first two rows ran alternately on an idle VM with 32 AMD EPYC cores, of which they used 25, with
five replicas and `--time-scale 12 --load-factor 0.04 --rollout-seconds 300`. Their waits are in real time. The others
shared four cores of a machine at a load of 200 to 580, so their waits mean nothing.

| Servers and options | Accepted | Errors | Refused | Sent to a full server | Short p99 wait in the burst |
| --- | --- | --- | --- | --- | --- |
| 2,000, `--fixed` | 64,782 twice | 0 | 0 | 0 | 59 and 58 ms |
| 2,000, `--leader-faults` | 63,837 and 63,727 | 0 | 945 and 1,055 | 0 | 80 and 88 ms |
| 10, `--time-scale 8 --partitions 2 --replicas 2` | 11,188 | 0, and 73 before | 10 | 0 | |
| 10, `--time-scale 8 --leader-faults` | 11,199 | 0 | 12 | 0 | |
| 40, `--time-scale 2 --leader-faults` | 23,085 | 12 | 21,886 | 0 | |
| 40, `--time-scale 2 --fixed` | 21,484 | 0 | 23,487 | 0 | |

The host withheld much CPU time in the first pair of runs on 2,000 servers. The fixed fleet then refused 14,001 requests,
and the changing one had not ended after 150 s instead of 95 s. Its output was lost. A stream that waited for
`resume_timeout` would explain that, and the last two wrong guesses above are such causes. Both were fixed after the runs
on 2,000 servers, whose refusals were not traced. The runs on 40 servers refused for lack of CPU, and in the fixed one a
request waited 17 s for its start. The full load on 2,000 servers takes 22 minutes of about 26 cores, and has not been run.
[A later check](release-check.md#what-was-wrong) found a third such cause, and traced the refusals and the late start.

`--idle` ran with `--groups 40 --group-size 200 --replicas 3` on the busy machine, under a profiler. The replicas used
0.02, 0.08 and 0.16 cores with plain servers, and 0.10, 0.13 and 0.18 with sidecars. No single cost stands in the way:

| Share of the replicas' CPU time | Plain | Sidecars |
| --- | --- | --- |
| Dials of the 100 health checks a second | 15% | 15% |
| The cells' ticks and messages | 22% | 16% |
| The tick of the idle links to sidecars | | 12% |
| Garbage collection | 6% | 13% |
| Polls of the dead servers, without their dials | 4% | 4% |
