# A shorter and more reliable CI

## Problem

A full run took 45 minutes on 32 cores, and two runs in a row failed in one or two tests by chance. The end of the
output held replicas' logs instead of the failed assertions.

## Where the time went

| Phase | Seconds | What ended last |
| --- | --: | --- |
| CPU-bound | 1,080 | The race step ran the simulation's tests after all others. The test step ran them on one core, for 15 minutes. |
| Real time | 1,100 | vLLM started eleventh, and then spent about 3 of its 14 minutes on its installation. |
| Capacity | 500 | It must run alone. |

| Change | Effect |
| --- | --- |
| The longest steps of a phase start first. | vLLM starts at once instead of after about 4 minutes. |
| A step installs its software in the first phase. | The engines and SDKs start without that wait, and the fault suites no longer run beside `pip` and `npm`. |
| The simulation's tests are two steps of their own, which start at once. | Neither waits for other tests, and the one on a single core may outlast its phase. |
| Safety rules share their unmutated binary and run. | About 35 links instead of 261. |
| **Not kept:** a higher `GOGC` for the simulation | None: 15.0 against 14.8 s of CPU for one test. Its profile is flat. |
| **Not tried:** the engines beside the CPU-bound steps | Their tests depend on stall timeouts of 2 s. |

## Chance failures

**A partition was never founded.** The development cluster called `init` 2 ms after the first replica's start, before
that had a link to the other partition. The call founded the local partition and failed. The harness repeated it only
while `/readyz` asked for `init`, and that now said that it waited for the other partition. The command itself did
repeat the call, so the first guess, that a successful `init` had missed a partition, was wrong. An operator whose
`init` had timed out would have been misled by the same message. Now every replica names a partition that is not founded.

Letting a founded partition found the others was rejected: a new partition would then refound one that has lost its disks.

**Two budgets of 2% added up.** The polling for a reply's end and the deferral of its result were each designed to cost
2%, and both reached that at an age of 3 s. With 1% for the start, the p99 slowdown of short replies was 1.031 to 1.052
against a limit of 1.05. A table of the delay by reply length showed a step of 50 ms at 96 tokens. Results are now
deferred from 4 s on, which costs an urgent record for each reply of 3 to 4 s.

## Finding tests near their limits

Repetition alone finds a failure rate of 1% only after hundreds of runs. So a temporary overlay logged every value
that `testutil.ExpectInRange` checks, and ranked the checks by their distance from the limit in standard deviations.
Twelve runs suffice for that.

The p99 later gap looked worst, because it often equals its limit of 250 ms. It has a structural bound there: in 72 runs,
at most 2 of about 880 gaps were longer, and a failure needs 9.

The fault suites need about 7 cores on average. Confined to 8 cores beside other work, they break promises 4 and 5,
because a stall of all replicas is an outage that the harness has not recorded. In their first two minutes they use
12 to 16 cores. Beside the start of vLLM and SGLang, a quiet machine then had 120 to 210 runnable threads and a fifth of its time
idle, which leaves a slower machine no margin. So the suites run alone, at a cost of under five minutes.

## The simulation's tests

| Test | Symptom | Cause |
| --- | --- | --- |
| `TestOwnDeadlineEndsAtAcceptance` | 429 `no_servers` beside 6 healthy servers, in 4 of 152 runs | The test. After failed starts on two servers a cell admits nothing until a token arrives, and a deadline of 1 ms ends first. |
| `TestNeededServerCountFollowsOfferedLoadInSlowdown` | No failure, but a ratio of 5.82 to 5.98 against a limit of 6 | The test divided two estimates with different biases, 0.92 and 1.36 times the true load. It now checks each against that load. |
| `TestFaultSchedules` | No failure, but an estimated 220 s of a seed's 300 s of real time | A seed needs 50 s of CPU time under the race detector, and gets a third of a core or less. The timeout only ends a deadlock, and is now 15 minutes. |

The race detector makes a run about 10 times as expensive. Its order of goroutines is available without that cost, through
`go test -overlay` with a copy of `runtime/proc.go` that sets `randomizeScheduler`. A `forcePreemptNS` of 100 µs, with a
sleep of `sysmon` of at most 200 µs, also imitates a starved process. **Wrong guess:** that these orders would expose
further tests. They found none, and the one real failure was no more frequent in them.

The ranking by standard deviations found the second row after 6 runs. It overrates values with a structural bound:
the p99 later gap was 210 to 250 ms in all of 153 runs, and `TestZoneLoss` stayed below 80% of each limit.
