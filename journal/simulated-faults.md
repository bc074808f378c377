# Faults that the simulation could not inject, and tests that could not fail

## Problem

The simulation passed hundreds of seeds on a release in which outside checks found second generations, elections that
never ended, and data loss from three damaged bytes. No process paused, links had at most 5 ms, reads took no time, damage
hit only a minority, nothing expired, and every request was a chat completion. Separately, nine of eleven mutations of
safety rules survived `go test`.

## Pausing a process in virtual time

| Option | Result |
| --- | --- |
| Stop the process's goroutines | Go has no such operation. It would need a patched runtime, and default tests need only Go. |
| Block every network and disk call until the resume | Not built. A goroutine that waits for a mutex is not idle for `synctest`, so one call that blocks under a mutex stops virtual time for good. |
| Hold the traffic in the network, and block only the log syncs, which could already sleep (chosen) | A write that a leader makes after its last check arrives after the resume, and dials to the paused host succeed, which a partition does not reproduce. The process's timers still fire on time. |

A CPU quota is that pause, repeated in each period. It exercises a replica that answers late, but not the replica's own
saturation signal, because computation takes no virtual time. The overload test with real processes covers that.

## What the new schedules found

- With three clients sending one key to three replicas, 2 of the first 30 seeds started a key under two IDs. That was the
  dispatch before the commit. It has not occurred since that was removed.
- At 300 ms each way, removing a replica through a follower answered 504 forever. Its read barrier takes two round trips
  and had a fixed timeout of 1 s. The first guess was the harness's own call timeout of 10 s; 35 s changed nothing. The
  timeout now doubles.
- One seed in 200 got a 503 from a restarted replica half a second after it was ready, and did so again in 12 of 40 runs.
  A scripted restart under traffic did not reproduce it. The leader retried a snapshot that had failed while the replica
  started, although the replica had caught up from its own log, and a replica is not current while it installs one. The
  leader now probes first: 0 of 40 runs.

## Expectations of the harness that were wrong

- With 300 ms on all links, the loss of two of five replicas and a failing server together, two requests ended in
  `start_timeout`. That is a fault of every replica, so such a round now counts as an outage for `max_wait`. Up to 110 ms
  the bound must hold.
- A damaged result on the only survivor of a lost majority cannot be repaired. Reading every result first did not help,
  because the replica answered from memory. The two faults are no longer combined.
- After the loss of a majority, an unread request that was still live ran its fourth attempt twice, in 16 of 16 runs of
  one seed. The first of the two had started while the only survivor lagged, so its record was lost, as the manual says it
  can be. Continuations from that period are now left out of the check.
- A sidecar's SIGTERM ended a pinned reply of 6,733 tokens after the 25 s of its grace period. Only short replies must
  survive it.

## The table of safety rules

Running every test against every mutant would take hours, and a mutant that some random seed kills now and then is no
protection. Each rule therefore names one scripted test, and the run builds one mutant per rule and runs only that test,
first without the mutation. The entries are data files, one per area, and a test that builds nothing checks that they
still match the source.

A scripted test can still depend on chance. Two of about 110 entries had been verified once and later let their mutant
survive; one did so in 23 of 30 runs. Both tests now force the order of events that needs the rule. All 116 mutants were
then run up to five times each, and none passed. One complete run takes about 4 minutes on a busy machine.
