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

## The collection of a peer

One run of three with long replies broke 191 streams on a quiet machine, 4 s after the last arrival. One replica briefly ceased
to be current, with no silent peer, no election and no slow disk. Tripling the allowance for streams was a guess.

A log of each replica's ages showed a cause that fits, although that run itself never recurred. A collection on a full replica
makes its rounds last 400 to 800 ms for up to 3 s, and its heartbeats arrived up to 1.35 s apart. The time since the last contact
with a leader reached 1.64 s on a quiet machine, against a timeout of 1.5 s. The allowance covered that only by chance:

- **It followed a replica's own delay,** which does not rise while a peer collects.
- **It ended with the replica's own saturation,** 4 to 5 s after the last arrival. The end of a shortage also lowers the heap's
  growth from 384 to 96 MiB, so all three replicas collect at about that time.
- With one follower that still had an allowance, there was no election either, and the other aborted its streams.

Replicas now report a shortage of CPU time in their envelopes. For 10 s after any voter's report, the allowance is at least 2 s,
and 6 s for streams, as long as the transport hears the leader and a majority. The rule for a congested leader needed the allowance too:
without that, it replaced a silent leader after 1 s in half of the runs of the new test.

One of the next two runs moved every shard off a replica. Its syncs had waited for a processor during a
collection, and 2 s of them made a slow disk. A sync now counts without a fifth of the replica's own allowance. Late ticks
count for nothing while most voters report a shortage, which starts before their saturation and outlasts it.

Three alternating runs on a quiet 32-core AMD EPYC VM, with four tests at once and all changes of this section and the next two:

| Value | Limit | Before | After |
| --- | --- | --- | --- |
| Long replies: longest time without contact, s | 1.5 and the allowance | 0.65; 1.64; 0.77 | 0.86; 0.72; 1.36 |
| The highest share of that limit | 1 | 0.20; 0.49; 0.25 | 0.20 in each, which an idle replica has too |
| Long replies: completed share | 80% | 134; 139; 117% | 160; 122; 129% |
| Two cores: completed share | 40% | 95; 96; 65% | 68; 85; 72% |
| The same in requests a second, not divided by the speed | | 1,070; 1,470; 1,080 | 1,100; 1,300; 1,220 |
| HTTP/2: completed share | 40% | 102; 89; 100% | 95; 86; 128% |
| Front end: completed share | 40% | 119; 106; 104% | 100; 114; 97% |
| Two cores: last refusal after the overload, s | 5 | 2.3; 2.3; 2.6 | 3.2; 2.4; 3.2 |
| HTTP/2: the same | 5 | 2.4; 2.5; 2.0 | 2.7; 2.9; 1.9 |
| Front end: the same | 5 | 3.0; 2.6; 2.6 | 4.6; 2.3; 3.5 |
| p99 first token after the recovery, ms | 500 | 66 to 115 | 93 to 125, and once 285 |
| Open calls of the load generator on two cores | 20,000 descriptors | 3,100 to 4,800 | 5,200 to 5,900 |

No stream broke and no leader changed. **The recovery is no better in these runs, and may be worse.** The probe reported a higher
speed in six of the nine later runs with short replies, which raises the offered load, so three runs do not decide that.
Six alternating pairs with a fixed capacity and overloads of 6 to 8 s, on a busy machine, showed no difference: the last refusal
came after 2.3 to 3.8 s before, and after 2.3 to 3.4 s now.

## An idle process admits

At ten times the peak, front ends still refused 0.14% of the requests. To imitate the host, SIGSTOP stopped a front end and its load
generator on two cores, at 417 requests a second and 5,400 streams. It used 0.4 cores. Each stall cut the limit of submissions to 32, or to
8 after 150 ms. The limit then regrew by about one for each sample, while the calls spent hundreds of milliseconds in other processes. So the queue
stood although the process was idle for about a third of the time.

Now the second consecutive sample within 2 ms shows an idle process. Each such sample raises the limit to what is in progress, plus
four for each core. The empty run queue that was a wrong guess above is harmless in this form, because it admits only a few
calls. At saturation, 5% of the time was in such samples.

| Single runs | Refusals before | With that rule | With the next paragraph too |
| --- | --: | --: | --: |
| The front end loses 35 to 60%, in stalls of 15 to 400 ms on average | About 3,700 in 44 s | 0 in 44 s | 0 in 24 s |
| The only replica, at half of its two cores, loses 35% in stalls of 100 ms | About 2,600 in 10 s | 727 in 10 s | 0 in 27 s |

The replica's refusals came from its limit of streams, whose mean delay stayed high for 5 s after a real shortage of 2 s. Idle
samples now have four times the weight in that mean. With that weight from the second sample on, full replicas rose to 4,000 streams
each in one run, so it starts at the eighth. The burst that may wait is 512 for each core, because a pause of 1.3 s leaves that many.

## Waves of retries

One run refused a call 4.5 s after the overload. A gap in the arrivals had made the queue normal again. The next wave of retries
then waited for a second, was refused together, and returned together. These are 200 runs of the gate before a modelled processor, in
virtual time, with two retries after 1 s, and with gaps or long tasks of up to 500 ms every 3 s:

| Design | Last refusal after the overload, s: p50 | p90 | p95 |
| --- | --: | --: | --: |
| Before | 3.0 | 4.2 | 4.7 |
| 256 waiters are a standing queue within 5 s of a refusal (100 runs) | 3.0 | 4.2 | 4.9 |
| A shrinking queue does not age (100 runs; p99 waits of up to 1.1 s) | 2.8 | 3.4 | 4.1 |
| Both | 2.9 | 3.4 | 3.7 |
| Both, with 128 waiters | 3.3 | 4.2 | 4.7 |
| Both, but a shrinking queue ages at a third of the rate, which bounds its wait (chosen) | 2.8 | 3.4 | 3.7 |

For a front end's limit, no change helped in that model. Ending it once less than a quarter, a half or two thirds of the calls are
refused left the p95 at 4.3 s. Ending it 1 s after the leader's last refusal gave 6.0 s, and cost 11% of the completions.

## What remains

- **Recovery still has the thinnest margins.** Two retries of 1 s leave the load near the capacity until about 3.5 s after
  the overload, and one run behind a front end refused a call after 4.6 s, against a limit of 5 s. One run over HTTP/2, on a
  machine with a load average of 100, failed with a p99 first token of 523 ms against 500 ms, during a collection.
- In ten times the peak, one client with a single HTTP/2 connection fell 70 s behind. **That did not reproduce.** One
  connection to a front end carried 8,800 streams and 270,000 tokens a second with 0.50 cores there and 0.57 in `bench`, also while both
  were stopped for 35% of the time. At 6,000 streams, one connection and eight cost the same at both ends. net/http's client
  takes one mutex of the connection for each frame and each read, so a withheld core that holds it remains the suspect.
- On six shared cores, three replicas completed 3,202, 4,549 and 3,522 requests a second of 10,500 offered, with no broken
  stream. In the first run the load generator ran out of sockets.
- Two partitions on one core, behind a front end over HTTP/2, passed one run with a median refusal of 223 ms. Before the
  front end's limit, on two cores, that was 6 s. A partition that is slow without refusing has no such limit yet. Its
  calls no longer fill the gate of a front end with idle cores, but they still hold connections until their timeout.
- Over HTTP/1.1 with TLS, refusals take 30% of the core and handshakes 9%. The share is too close to 40% for every run.
- Sidecars and servers have no gate. With four of each on a core that lost about 90% of its time for periods of 10 s, they
  missed their health checks, and 8,083 of 8,279 accepted requests ended in an error. A sidecar should report fewer slots
  from its own scheduling delay.
