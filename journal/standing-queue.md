# No standing queue

**Problem.** When short requests alone overloaded a pool, the served ones waited for 5.6 s at p99, although a lasting queue
serves nobody more. The targets were 1 s after the first 10 s, 97% of the slots busy, 99% of the refusals within 250 ms,
and that a burst is still absorbed.

## How long a queue must be

For 16 slots at 190% load, the M/M/c formulas give:

| Rule | Slots busy | p99 wait | Refusals |
| --- | --: | --: | --- |
| One request may queue | 97.2% | 0.9 s | At once |
| Two may | 98.6% | 1.25 s | At once |
| Any may wait for 0.24 s (chosen) | 98.1% | 0.24 s | Within 0.24 s |

A short timeout beats a short queue, because it always keeps the newest arrivals ready. It leaves a single slot idle for a
third of the time, though. So a controller lets as many requests outwait the timeout as keep 97.5% of the slots busy.

## When an overload is lasting

The age of the queue does not tell: a spike of twice the slots drains for 14 s. The scheduler compares arrivals with starts
over 10 s. An excess of 1.5 standard deviations, or a queue of one request per slot, is a surge. It is lasting if it has
grown further between its first and fourth second, and the wait exceeds 1 s.

Poisson arrivals of 20 to 200 tokens, `simulate --workload replay --warm-up 10s`, mean of five seeds:

| Slots, load | Refused: before, now | Served p99: before, now (worst seed) | Busy now | Refusals' p99, worst seed |
| --- | --- | --- | --: | --: |
| 16, 190% | 47.4%, 49.3% | 5.6 s, 0.60 s (1.04) | 98.4% | 0.22 s |
| 128, 190% | 48.1%, 47.7% | 5.8 s, 0.20 s (0.20) | 100% | 0.21 s |
| 1,280, 150% | 34.0%, 33.1% | 5.7 s, 0.13 s (0.14) | 100% | 0 |
| 128, 110% | 6.8%, 10.6% | 3.8 s, 1.3 s (2.2) | 98.2% | 0.22 s |
| 16, 150% | 33.1%, 35.3% | 5.5 s, 3.0 s (6.3) | 97.7% | 0.35 s |
| 16, 120% | 15.6%, 18.8% | 5.1 s, 5.0 s (5.7) | 96.5% | 0.22 s |
| 4, 190% | 47.5%, 49.7% | 6.5 s, 4.6 s (6.5) | 97.2% | 0.68 s |
| 16, 90% | 0.1%, 0.7% | 3.5 s, 3.3 s (4.3) | 88.1% | 0.21 s |

The target is missed in small pools with a slight overload. There 97% needs a queue of several seconds, and chance
explains the excess for longer than 10 s. Throughput was preferred.

The price is paid by overloads of 5 to 30 s, which the old queue partly absorbed. On 32 slots at half load:

| Overload | Refused before | Now |
| --- | --: | --: |
| 300% for 3 s | 4.2% | 2.8% |
| 200% for 6 s | 2.5% | 4.7% |
| 156% for 10 s | 0.8% | 8.0% |
| 156% for 25 s | 10.4% | 18.3% |

A longer `max_wait` lengthens the brief period in proportion.

## Wrong guesses

- A threshold of two standard deviations, with an end at one, left 16 slots at 120% with the whole queue (p99 8.9 s).
- **Refusals sustained themselves.** In `agents` at 1.5 conversations per slot, the cold caches overload the pool for a few
  seconds. Each refused client returned a second later, so the overload never ended, and a third of the requests were
  refused where none had been. Requiring a wait of 1 s did not prevent that. A retry, which has the key and the size of
  a refused request, now counts as no arrival. A key that arrives twice without a refusal identifies nothing, so that a
  load of equal prompts is still recognized.
- The wait was estimated from the turns of continuable replies, so a pool of pinned ones never left the brief period.

## Pauses of medium replies

In a pool with mostly medium replies and no reports, a peak pauses some replies of 201 to 1,000 tokens for about as long
as they decode. The attempt to spread those pauses added a linear term to the aging, `k` times the used part of the
allowed wait, so that a paused reply soon changes places with a running one. The table has the paused share of the medium
replies and their p99 slowdown, in a replay of the Azure trace.

| Policy | 3 servers | 12 servers |
| --- | --- | --- |
| Present | 20.9%, 1.96 | 6.6%, 1.44 |
| `k` = 10 | 21.6%, 1.99 | 7.8%, 1.40 |
| `k` = 100 | 21.9%, 2.00 | 8.6%, 1.40 |
| `k` = 1,000 | 22.8%, 2.01 | p99 1.55 |
| Present, with every length known in advance | 16.0%, 1.92 | 4.3%, 1.25 |
| `fcfs`, unbounded queue | 0, 1.22 | Not run |

No term gains more than 0.05, and from `k` = 100 on the reports of `burst` miss their mean slowdown (1.51 to 1.54). So the
policy stayed. The probable reason is that only a reply past its first quantum can be paused, so that a peak leaves few
with which to change places. `fcfs` spreads the delay over all requests, and raises the
short ones' p99 wait on 3 servers from 52 ms to 1.96 s. This is a measurement of one family of policies, and no proof.
