# Overload on a machine that stalls

## Problem

After [the priorities](overload-priorities.md), four things remained.

- The overload tests failed by chance on a shared virtual machine.
- At [ten times the peak](ten-times-the-peak.md), replicas with 20 to 55% steal time refused 2% of the requests while a
  fifth of their cores' time was idle.
- With long replies, taking half of the core away from full replicas broke 1,125 and 1,431 streams in two runs, and
  changed every leader.
- Behind a front end, three times the capacity left 42% of it, with 3,659 failed calls and a median refusal of 853 ms.

Unless stated, a figure is one run with three replicas on one core of a machine with a load average of 100 to 500.

## The tests

Within one run at a constant offered rate and 100% of the core, completions varied from 296 to 492 a second. The kernel
reported no steal time, so a neighbor on the same physical core is the likely cause. Refusals cost the same whatever is
completed, so a machine that slows down by a factor of 1.5 after the capacity search turns a share of 70% into 35%.

Dividing the result by the CPU time alone would not do: the offered load would still be six times the capacity at half
the speed, and CPU time does not show a busy sibling. So the arrivals follow the speed too, and a probe times a fixed
piece of work on the replicas' core. The probe is noisier than the replicas, and the capacity that one search finds still
varies from 304 to 918 a second. Its result is too low more often than too high.

Recovery had the thinnest margin. Two retries of up to 1 s and three refusals end about 3 s after the overload, and the
tests allow 5 s. Two things used up the rest. `Retry-After` grew to 4 s while calls waited. And the queue stayed short
until a whole second had passed without a refusal, so each small burst was refused and renewed that state. The first is
gone, and the queue is now normal again once it is mostly empty.

A third cause was rarer. If admissions stopped for 2 s, as during a burst of handshakes, the ratio of refusals made the
clients look [persistent](retry-storm.md). They were then told to return in up to 60 s, and 4,798 were still waiting
30 s after one run. The ratio now uses the recent peak of the admissions.

## Stall or shortage

The sample of the scheduling delay has two parts: the lateness of a timer, and a pass through the run queue. On a shared
core the first was the larger one at every load short of a collapse. It shows that one thread did not run, which less work
does not cure, so it now counts divided by the number of cores. The least limit of submissions was 32 on any machine. At
417 requests a second and 200 to 800 ms for each, a replica needs 80 to 330, so it now grows with the cores in use.

- **An empty run queue as the sign of spare time was a wrong guess.** It was empty at 3 to 20% of the samples at three times
  the capacity, because Go reads the network only then.
- The idle time of the machine's cores was not used. A container that is throttled has idle cores around it.

## Losing half of the core

A trace showed rounds of 250 to 500 ms during a collection, with the poll loop running for almost half of the time. Go
cannot put the peers' readers first. So a saturated replica accepts that everything is late, and avoids what adds work.

| Step, cumulative | Runs with `-theft 0.5`, some with `-theft-pause 400ms` |
| --- | --- |
| Before | Two of four broke streams; all four changed leaders. |
| Timeouts for leaders grow with the delay | None of two broke a stream; both had a few 503s after 4 s, and moved leaders. |
| Lookups in one round trip; no transfer to a late replica | One of four passed. Two broke 62 and 273 streams after a silent peer. Two moved leaders 7 to 20 s after the load. |
| Timeouts for operations and for silence grow too; batches of 400 ms; no transfer for a past impairment | Three of four passed. One broke 36 streams after a silent peer, at a loss of 60%. |

The late transfers were a bug of their own. Syncs include the wait for a processor, so all replicas took their disks for
slow. The first whose penalty ended then got every shard.

## A lookup in one round trip

A 429 needs the leader's word that the key is unused, and proof that it was still the leader. The leader's read barrier
was about 70% of a lookup, and each batch also waited for the previous one. After 1 s, every key of a batch fell back to
a command of its own, which multiplied the work just when it was late.

The proof only has to be later than the call's arrival, so the receiving replica now collects it at the same time. Every
20 ms it sends each voter its keys, or none, and each answers with its terms. An answer counts once a majority of the same
voters has reported no later term than the leader's. That is the condition of Raft's ReadIndex, checked by the reader. A
lease would save the remaining confirmation, and was not used, because a closed connection starts an election at once.

Three alternating runs on a quiet 32-core AMD EPYC VM, with `-duration 30s`, the gate's changes included:

| Test | Median refusal, ms, before | After | Last refusal after the overload, s, before | After |
| --- | --- | --- | --- | --- |
| Two cores | 165; 147; 143 | 125; 106; 102 | 2.3; 3.8; 3.4 | 2.4; 3.1; 2.6 |
| HTTP/2 | 310; 276; 218 | 149; 128; 130 | 3.9; 3.5; 2.6 | 2.8; 2.1; 2.9 |
| TLS | 301; 378; 210 | 170; 152; 109 | 2.6; 6.3; 2.1 | 4.7; 3.0; 1.9 |

The completions did not change beyond the noise. Refusals take about 25% of the core over HTTP/2: 6% each for reading
frames and for the screen, 4% for the lookups, and the rest for goroutines and their stacks.

## Front ends

A front end has CPU time to spare, so it passed every call on. The leader decoded it, predicted its length, queued it for
250 ms, and refused it after a read barrier of its own. The front end now limits its submissions to a leader that has
refused one, by multiplicative decrease and additive increase, and looks the other keys up in batches. The same test then
had no failed call, a median refusal of 153 ms, and 506 completions a second instead of 258. Replicas treat the leaders of
other partitions in the same way.

Over HTTP/2, a call that waited for a lookup also held its unread body in the connection's window of 1 MiB, so a few
hundred calls for one slow partition could stop every upload of that connection. Bodies of up to 16 KiB now take no part of
that window.

## What remains

- **One run of three with long replies broke 191 streams on a quiet machine,** 4 s after the last arrival. One replica
  briefly ceased to be current, with no silent peer, no election and no slow disk in any log. The cause is not known. The
  allowance for streams is now three times as long, which no run has confirmed as the cure, and the replica logs which
  timeout expired.
- On six shared cores, three replicas completed 3,202, 4,549 and 3,522 requests a second of 10,500 offered, with no broken
  stream. In the first run the load generator ran out of sockets.
- Two partitions on one core, behind a front end over HTTP/2, passed one run with a median refusal of 223 ms. Before the
  front end's limit, on two cores, that was 6 s. A partition that is slow without refusing has no such limit yet.
- Over HTTP/1.1 with TLS, refusals take 30% of the core and handshakes 9%. The share is too close to 40% for every run.
- Sidecars and servers have no gate. With four of each on a core that lost about 90% of its time for periods of 10 s, they
  missed their health checks, and 8,083 of 8,279 accepted requests ended in an error. A sidecar should report fewer slots
  from its own scheduling delay.
