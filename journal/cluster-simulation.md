# Whole-cluster simulation

## Problem

The fault suite on real processes injects one fault at a time, in real time. Bugs that need two faults to overlap under
overload are out of its reach. `test/simulation` runs the unmodified replicas in one `testing/synctest` bubble.

## Choices, and what failed

| question | tried | chosen |
| --- | --- | --- |
| Determinism | Not attempted: it would need every component rewritten around one seeded event loop. | Seeded schedules, unseeded goroutines. The preemption collapse below recurred in 3 of 3 reruns of its seed. |
| Load per seed | Up to 64 slots at four times the speed: about 12 s per seed on a shared machine. | At most 32 loaded slots at twice the speed. Small pools saturate, which is where the bugs were. |
| Slow disks | Sleeping in the sync of state tables. Seeds hung: Pebble stalls writes while it holds a mutex, and a goroutine that waits for a mutex stops virtual time. | Sleep only in write-ahead log syncs, outside log rotation. |
| Killing a replica | Goroutines cannot be killed. | Reset its connections, refuse its dials, clone its disk, and let it shut down on the original. |
| Whole-cluster power loss | Some replicas waited for their next sync before they died. A gateway that never syncs its log passed 15 of 15 seeds. | One instant for all. That gateway now fails 2 of seeds 1 to 20. |

A wrong guess: that an idle, repaired cluster returns to full capacity. An ejected server is readmitted only by a request, so the harness sends some.
One schedule was invalid: it kept one of three replicas dead until its removal while a second restarted. The recovery rule then waits
for the dead one, as documented. Outage rounds now remove only running replicas.

## Bugs found

| bug | found by | fix |
| --- | --- | --- |
| A leader committed a start and was cut off before it dispatched. Its successor took the request as started and applied `max_pause`: a wait of 15.9 s against a `max_wait` of 10 s. A dial timeout or a 500 had the same effect. | Promise 5 | A request keeps its start deadline until its first token. |
| One server freed a slot late, and the cell applied the learned delay to all servers. Requests near their deadline then preempted requests that had no token yet, and each preemption blocked a slot. All 12 slots stayed blocked for 10 s; 7 requests failed and 26 waited too long, some for 28 s. The first guess, a partial partition in the same round, was wrong; `-log-cells` showed the cause. | Errors outside an outage | No preemption before the first token. Admission counts the release delay, and a learned delay applies only to servers that released late. |
| With a release delay of 1 s, requests near their deadline cut short replies right after their first token. Each cut blocked a slot for longer than the reply would have run. | Seed 34, 5 of 5 runs | A quantum is cut only after the job has generated for the release delay, and admission allows for that. |
| A deposed leader answered a retry with a result that had been deleted. | Linearizability, 2 of about 150 seeds | A retry reads through a barrier. |
| A stream stayed on a server that was ejected as slow, at 3 s per token, until the clients' 5-minute timeout. | A fault that never heals | The cell preempts such attempts. |
| Log truncation right after a failed sync ended the process with a Pebble panic instead of an error message. | A failing disk | No flush follows a failed write. |
| A replica that had just been cut off returned a deleted result from a status read. | Reading the code, then a script | No fallback to the local copy. |
| A keyless submission that its own repetition overtook skipped the duplicate check, so two jobs could run under one ID. | Reading the code | Commands from peers are always checked. |
| A 429 could follow an unanswered copy of the same command, which the leader might still accept. | Reading the code, then a script | That case is a 503. |

Before the fixes of the start deadline, the first collapse and the retry, 8 of 155 seeds failed. The scheduling fixes were measured only together.
No seed lost an accepted request, corrupted a stream or started a second generation.

## Changes to the harness

Five tests were changed after they had failed. Each change was then examined separately, for whether it hides a defect. Experiments used commit de50af2.

| change | Was the test wrong? | Is it as strict? | Is a product bug hidden? |
| --- | --- | --- | --- |
| Outage rounds remove only running replicas | Yes. With one of three replicas dead and a second restarted, the recovery rule must wait; `--assume-intact-log` is the documented step. | Every assertion remains, and other rounds still remove dead replicas. The exclusion is wider than necessary: it also covers rolling rounds and larger clusters. Without it, all 17 seeds up to 320 that remove a member in such a round passed. | No. |
| Silently queueing engines get `release_delay` | No. It ran the default configuration against a supported engine, although the manual recommends the setting. | No: the default configuration lost its only coverage with such an engine. | Not any more. All 41 affected seeds up to 320 passed both with and without the setting, so the harness does not need it. |
| Recovery waits send trial requests | Yes. Only a generation shows that an ejected server works, so an idle cluster cannot readmit it. | Yes. Every server must still return within 90 s, and all slots must be free. A trial's own error is reported only at that timeout; `checkServesAgain` requires success afterwards. | No. Such a server offers one slot until a request arrives. |
| Slow and failing disks affect only the write-ahead log | Yes. The hang came from virtual time, and a failed manifest write ends the whole test process. | No. The state database has no write-ahead log, so its syncs are never slow or failing here. Torn writes and corruption still reach it, and `disk-slow`, `disk-stalled` and `disk-io-error` in `test/faults` intercept every sync. | One weakness, without data loss: see below. |
| One-minute timeouts in `test/engine/generate_test.go` | Yes. It compared text but ended at the first stall, which a gateway retries. That was an implicit timing assertion. | Yes. No assertion changed, and `gateway_test.go` runs the same engine with adaptive timeouts, though with `max_attempts: 20`. | No. A starved engine costs an attempt, as designed. |

With EIO injected into only the state database's table syncs, Pebble retried 16,403 times in 3 s, and the store reported
no failure. A [failed flush](bugs/failing-flush-spins.md) now stops the replica, and failing disks include those syncs.

## Remaining limits

Seed 73 failed intermittently, once with 78 `start_timeout` errors. [Admission](admission.md#slack-for-failures) has the fix and what remains.

The gateway cannot know whether an attempt without output ever had a slot. Such a request keeps the priority of its start deadline,
but does not end in `start_timeout`, because that would also fail a long prefill whose server crashed. If no server is left, it waits for one.

## Pebble's table statistics

Seed 191 once stopped virtual time for five minutes. Its only runnable goroutines were Pebble's collection of table statistics, which had been restarted
hundreds of thousands of times. We infer a table that the schedule had damaged; the run did not repeat. The collection is now off. It only makes compactions
reclaim tombstones sooner, and the database holds little but an index. The effect on its size was not measured.

## A failure that was the simulated server's

Seed 6 failed 23 of 192 runs with "continued from a corrupt prefix". A leader had committed all 336 tokens of a schema reply and lost
its majority before the result. The next attempt sent the complete object as its prefix, and the simulated llama.cpp rejected the closing
brace. Real llama.cpp accepts that prefix and ends with `stop` and no output, as the last attempt of the "streamed schema" case in
`test/engine` shows. The simulated server now does the same, and still rejects an object that is closed early: 0 failures in 96 runs.

One pass over 2,000 seeds had missed it, because a seed does not fix goroutine order. Repeating the same 200 seeds finds other failures than
adding seeds does.

## Two rare failures

Seed 72010 broke promise 3. A leader wrote a request to a server at the moment its host fell silent, stepped down and closed the connection.
An orderly close keeps retransmitting, so the request reached the server 5.6 s after another leader had completed the reply. A connection that is
closed before the response header is now reset. A partition that ends before the leader steps down still delivers the request. `check` already
permitted one such attempt if it generated tokens, but called it a second generation if it was closed before the first. It now counts both alike.

Seed 1569 left a client unfinished after five minutes. Its schema reply of 469 tokens was pinned to a server that stayed 100 times slower, which
takes 12 minutes, and the gateway is right not to abort it. The clients now wait that long, and the five minutes are checked for every other reply.

Seed 2445 ended a healthy reply in `attempts_exhausted`. Over 23 s in a pool of 12 slots it met three faulty servers and five failures, in 14 attempts
of which seven were preempted. The limit exists to stop a prompt that crashes every server, so an attempt that adds output and ends without a
failure now excuses the earlier ones. Counting only distinct servers, or no attempt with output, would let such a prompt crash a small pool for as long as it makes progress.
