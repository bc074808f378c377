# The checks excused failures that the promises forbid

**Found by** a model's reading of the tests.

**Symptom.** `lengthwise check --faults` passed any explicit error. The simulation excused every error but `prompt_lost`
for a whole round with too many faults or slow links, ignored all continuations for seconds around a forced membership,
and never used the default checkpoint interval. Both skipped late attempts.

**Cause.** Each exception was tied to a kind of run, and not to the error and the period that the promises exclude.

**Fix.** With faults, the checker permits `server_lost` after a token, and the three errors for a lack of servers only in
an outage. It counts late attempts, and judges them like any other in a run without faults. In the simulation an outage
begins with the fault that exceeds a minority of the replicas or a quarter of the servers, and ends when the cluster has
recovered. It excuses `start_timeout`, and `attempts_exhausted` only if servers were faulty or unreachable. An attempt is
omitted only if the survivors of a lost majority have evidently forgotten it. A quarter of the seeds use the default
checkpoint interval. Seeds 1 to 200 then passed twice each.

A model that had not written those checks then read them, and narrowed them further.

| Check | Before | Now |
| --- | --- | --- |
| Overlapping outages | Each was subtracted from a wait, so their overlap counted twice. | The checker subtracts their union. |
| The simulation's API streams | An outage excused any error. | It excuses the same errors as for the load generator. |
| Links of 300 ms | A replica's fault was an outage until the cluster had recovered. | It is one while no majority is ready, or once a server has had a fault too. |
| Late attempts | They were only counted. | One that arrives over 2.5 s after its successor fails the simulation and the fault suite, unless a fault could hold its bytes. |
| Removal of a dead member in an outage | It was never scheduled. | It is scheduled. The harness starts the member after 16 s, and only if the recovery rule can need it. |
| The fault suite | An outage excused `attempts_exhausted` and `resume_timeout`, and a sidecar's SIGTERM the loss of long pinned replies. | Neither does, except for the sidecars of an earlier release. |

**Stricter checks that failed.** With links of 300 ms in every round and no excuse for them, 7 of 160 seeds missed
`max_wait`. A failover then leaves no working majority for about 5 s. With only that time excused, 1 of 150 runs missed
it, after the loss of a replica and a server, which is an [open bug](failover-drops-full-queue.md) that the
check therefore excuses.

A third pass narrowed these.

| Check | Before | Now |
| --- | --- | --- |
| `start_timeout` | Any overlap with an outage excused it. | The outage must last until the request's deadline. One function decides that for the checker, the simulation and the fault suite. |
| Repeated faults in the simulation | A target stayed faulty until the whole cluster had recovered, so successive faults of a minority added up to an outage. | Each target is faulty until its own recovery, and an outage lasts while too many are faulty at once. |
| Repeated faults in the fault suite | They were an outage throughout. | They are one while no majority is ready. |
| Late attempts | 2.5 s were allowed, and any lateness for 1.5 s after a fault that holds bytes. | The simulation allows none, and the fault suite 1 s. Such a fault excuses them for 100 ms. This needed [two fixes](sidecar-starts-replaced-attempt.md). |

The first three found no bug. Nor did 24 scripted runs in which a queue, full in half of them, met an outage of 1 to 6 s.

A fourth pass narrowed `attempts_exhausted` and `resume_timeout`, which any overlap with an outage had still excused. The
outage must now last until the last attempt for the first, because a stall is detected later, and until the error for the
second. Seeds 61400 to 61599 passed with that. Of 130 further seeds, none ended a request in `attempts_exhausted`.

**What remains.** `lengthwise check --faults` only counts late attempts, because it does not know the faults. The
simulation cannot tell a start that a paused sidecar reads late from one whose bytes the pause held, so only a scripted
test covers that. `--outage` does not say whether replicas or servers were missing, so `lengthwise check` lets either excuse
`attempts_exhausted`. Nor does it know the pool's `resume_timeout`.

The overload test still requires 40% of the measured capacity and not 90%, and its variant without retries, which has the
90% limit, is not in CI. On an otherwise idle machine with 32 cores, three alternating runs of that variant
(`-refusal-retries 0 -duration 15s`) gave these figures, with no answer but 200 and 429.

| Commit | Measured capacity | Completed a second | Share |
| --- | --- | --- | --- |
| 51a94f1 | 1,872, 1,872, 2,152 | 1,929, 1,868, 1,866 | 103%, 100%, 87% |
| 1367318 | 1,872, 1,872, 1,627 | 1,322, 1,723, 1,621 | 71%, 92%, 100% |

The capacity is measured in steps of 15%, and the host withheld more CPU in the first and third runs of 1367318. A limit
of 90% therefore neither passes nor fails dependably, and can be neither a test nor an expected failure on real processes.
`TestRetryingClientsLeaveNineTenthsOfTheCapacity` instead puts the real gate before a modelled processor, on which a refusal
costs a twentieth of a request, as measured. With two retries it completed 66% in each of 20 runs, and is expected to fail.
It shows the cause, but would not notice a cheaper or dearer refusal. [No refusal over a socket](../overload.md) reaches 90%.

**Tests.** `TestFaultsExcuseOnlyDocumentedErrors`, `TestLateAttemptIsCountedAndRequiresFault`,
`TestOutageExcusesErrorOnlyUntilItEnds`, `TestOutageThatEndsBeforeLastAttemptExcusesNoError`,
`TestOverlappingOutagesShortenAWaitOnce`, `TestSuccessiveMinorityFaultsAreNoOutage` and
`TestOnlyADelayedOrRecentAttemptMayFollowItsSuccessor`.
