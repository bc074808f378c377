# Retry storms, and what a refusal may cost

## Problem

`Retry-After` was 0.5 to 1 s whatever the backlog. After an outage, 8,000 clients that retry until they succeed made 10,000 calls a
second, and refusing them left too little CPU to shrink the backlog. Separately, clients that retry twice left 51 to 75% of the capacity.

The figures are from three replicas on one core of a busy virtual machine, with replies of five tokens. Builds ran two at a time on
different cores, because the machine's speed changed by a factor of two within minutes.

## The limit

A profile put a keyed refusal over plain HTTP/1.1 at 48 µs, of which 26 are system calls, and a request at 900. Over HTTP/2 a refusal
took about 130 µs, nearly all in net/http; the gateway's own avoidable part was an eighth. A TLS handshake took about 900 µs.

Clients that give up after three calls cause over six refusals for each completion at three times the capacity, **at any delay**. 90%
would need a refusal of 14 µs, which is less than its write. A long delay only postpones those refusals, by at most two minutes.

## Designs

| Design | Two retries, 2,700 arrivals a second: completed a second | Waiting clients after 17 s |
| --- | --- | --- |
| 0.4 | 334; 930; 1,161 | 20,374; 4,764; 4,216 |
| Every refusal assigns a turn (commit b1f39c8) | 904; 898; 1,697 | 29,198; 29,130; 17,531 |
| For comparison, beside those runs: no retries | 853; 822; 1,527 | 197; 188; 176 |

Turns for everybody reach the throughput without retries. But the postponed calls prolong the overload for up to two minutes, during
which new requests are refused too, and `test/overload` expects normal operation after 5 s. **The chosen design assigns turns only once
clients are seen to persist:** over 5% of the refusals are the fourth or later of their body, or there are 32 for each admission.
So with two retries it completes no more than 0.4 did, and the target of 90% is missed there.

- The body identifies a client, because the early refusal has it without reading another header.
- A delay for each client by its own count was not built. Each replica sees only some of a client's calls, so it would react too late.
- `X-Should-Retry: false` would spare the SDKs' retries, and fail the agents that are configured to outlast an overload. Not built.

With clients that retry until they succeed, and an outage and a peak that leave about 15,000 waiting on top of 800 arrivals a second:

| Build | Completed a second, 7 to 17 s after the peak | Refusals a second |
| --- | --- | --- |
| 0.4 | 553; 209; 428 | 8,651; 9,380; 12,462 |
| Chosen | 1,127; 844; 1,408 | 593; 731; 680 |

At 700 arrivals a second and an outage of 10 s the machine was fast enough for 0.4 to recover, and it did so sooner than turns at half the
rate of admissions, which left 47, 1,520 and 3,961 clients waiting against 9, 22 and 168. Turns now come at 0.8 times that rate.

## Connections

Each call that awaits its refusal holds a connection, and a keyed one waits for several hops between saturated replicas. The p99 of that
wait is 0.8 to 1.5 s, so 12,000 calls a second held 9,000 to 16,000 descriptors in the load generator, which has 20,000. It also
connected 200 ms before each retry, and kept each replica's peak of connections although the peaks differ in time. It now connects when a
retry is due, and closes an idle connection when it needs a descriptor.

**Fewer submissions in progress were the wrong guess.** A floor of 16 instead of 64 shortened the queues, but completed 709, 753, 763 and
592 a second against 836, 776, 956 and 696, and 0.4 completed 923, 744, 785 and 929. Lowering it only at a high mean delay was no better:
1,263, 1,612, 1,585 and 1,068 against 1,452, 1,455, 2,006 and 1,416 for 0.4. It now applies only while handshakes queue.

Over TLS, slow refusals cause handshakes, which slow the refusals further. Calls on open connections now go first, a handshake whose client
has left is skipped, and one that has waited for 8 s is closed. With four handshakes between two samples, 259 timed out in one run.
Clients that allow only 2 s to connect, and close all idle connections after a failure, still did not recover in three runs, and 0.4 did
not either. With clients like the SDKs the results were mixed, on a very busy machine. Over TLS, four handshakes between two samples
gave one clean run, with the low floor throughout, and the one above; sixteen collapsed to 17% at three times the capacity, and to 30% at
twice. Over HTTP/2, three times the capacity completed 63% with 3,353 failed calls and new leaders, and twice the capacity 84% with a late
recovery. [Priorities](overload-priorities.md) continues from there.
