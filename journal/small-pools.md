# The guards in small pools

**Problem.** The guards were set for 12,800 slots. On 64, `burst` passed them on 3 of 20 seeds, `trace` on 2 and `overload-all` on none of 10.
On 4 slots no seed of `burst` passed. We had blamed the small samples and the lack of a free slot, which was only partly true.

Figures are from `lengthwise simulate --prompts prompt_lengths.jsonl.gz` with `--servers 4 --scale 0.005` or
`--servers 1 --slots 4 --scale 0.0003125`, on seeds 1 to 20, as minimum / median / maximum. "Mean" and "p99" are the reports' slowdown.

## What is possible

For the arrivals of `burst` on each seed, with short replies served at once and no overhead, idle slot or `max_pause`:

| model | 64 slots | seeds over the guard | 4 slots | seeds over the guard |
| --- | --- | --: | --- | --: |
| Lowest possible worst slowdown, every length known (maximum flow; guard 2.1) | 1.05 / 1.32 / 1.49 | 0 | 1.00 / 1.47 / 2.49 | 4 |
| Mean, every length known (smallest product of remainder and length first; guard 1.5) | 1.15 / 1.30 / 1.38 | 0 | 1.05 / 1.39 / 1.98 | 9 |
| Mean, only the true distribution known (Gittins index) | 1.24 / 1.41 / 1.56 | 5 | 1.05 / 1.62 / 2.32 | 12 |

Only the first row is a strict bound; the others are the best policies known. A prompt tells nothing about a report's length between 4,000 and 8,000 tokens,
so the last row applies: on 64 slots a quarter of the seeds miss the mean before any cost is paid. A burst has 79 to 114 reports, and the mean follows that number.

On 4 slots the short slowdown of 1.05 conflicts with two other guards. With 97% of the slots busy, one is free at most 12% of the time in which work waits.
Otherwise an arrival waits for a preemption: 20 ms and up to one token of 30 ms, unless it is sent to a full server. That exceeds 5% for replies
of under 29 tokens, which are 5% of the short ones, and the guard allows 1%. Besides, on half of the seeds over 1% of the short
replies find all four slots in first quanta and wait for more than that 5%. Erlang's loss formula gives 1.1% for that load.

## The tail on 64 slots

The wrong guess was aging. The hint was that the constant predictor had the better tail: p99 2.06 against 2.27, and a medium p99 of at most 1.13
against 5.78. A class of predictions sees a handful of long replies, so the noise of each prediction decided the ranks past the first quantum.

| calibration past the first quantum | `burst` p99 | seeds of 20 with medium p99 over 1.5, with 10% medium |
| --- | --- | --: |
| the class (before) | 1.99 / 2.27 / 2.85 | 7 |
| the class, renewed at each ranking | 1.98 / 2.21 / 2.86 | 7 |
| the same, with the prediction as one observation instead of eight | 1.85 / 2.18 / 2.99 | 9 |
| the whole cell only | 1.79 / 2.02 / 2.18 | 0 |
| the cell, then the class | 1.82 / 2.00 / 2.19 | 0 |
| the same, weighted by the predicted survival | 1.80 / 1.99 / 2.20 | 0 |
| the cell, then the class, renewed, one observation (chosen) | 1.87 / 2.02 / 2.13 | 0 |

The cell alone does as well here, but would ignore a prediction that does separate medium replies from long ones.

## Free slots on 64 slots

Arrivals preempt below one mark, and paused replies resume above another. The idle slots are the mean of the two, and 3% is 1.92.

| marks | `trace`: short p99 slowdown (1.05) | busy (97%) | `overload-all`: short p99 slowdown | repeated prefill (2%) |
| --- | --: | --: | --: | --: |
| 1 and 1 | 1.060 | 98.4% | 1.062 | 3.7% |
| 2 and 2 | 1.017 | 96.9% | 1.033 | 3.8% |
| 1 and 2 | 1.059 | 97.8% | 1.053 | 2.2% |
| 0 and 3 | 1.154 | 97.9% | 1.076 | 1.2% |
| 1 and 3 | | | 1.044, 97.0% busy | 1.6% |
| fractional (chosen) | 1.032 | 97.6% | 1.048 | 1.7% |

No whole numbers pass. The chosen marks are real numbers, each rounded up for its fraction of every load window. Their distance is the
economic order quantity, √(2 × arrival rate × prefill time) − 1, which at 1,280 slots is about what the tuned value was. The short p99 wait is
still one preemption, about 70 ms, because over 1% of the arrivals find no free slot with any marks that the 97% allow.

## Result on 64 slots

| workload | seeds that passed | now |
| --- | --: | --: |
| `burst` | 3 of 20 | 9 |
| `burst` with 10% medium | 8 of 20 | 20 |
| `mixed` | 3 of 20 | 7 |
| `trace` | 2 of 20 | 20 |
| `mispredict`, `herd` | 20 of 20 | 20 |
| `overload` | 5 of 10 | 8 |
| `overload-all` | 0 of 10 | 9 |

`burst` fails on the mean, 1.28 / 1.53 / 1.70. Of the 0.12 above the ideal, 0.04 is the idle slots and 0.05 the aging and the slowdown bound, without which
the p99 fails instead. A longer `max_pause` gains nothing. In `mixed`, pinned reports add enough demand for refusals on 6 seeds. In `overload`,
about 5,000 short-looking requests leave room for four refusals, and some real prompts look long to the predictor.

## Designs for 4 slots

| design | `burst`: best short p99 slowdown of 20 seeds | what else fails |
| --- | --: | --- |
| no free slot (kept) | 1.078 | |
| a slot free for 12% of the time | 1.078 | 96.7% busy; repeated prefill 2.6% in `overload` |
| a slot always free | 1.000; 4 seeds meet the guard | 76% busy; refusals on 19 seeds |
| release after one token interval, without the 30 ms | 1.051 | No allowance for the disconnect to reach a real server |
| no release delay | 1.028; 8 seeds meet it | Requests sent to a full server on every seed |

Half of the seeds also refuse a report. With `max_slowdown: 10` none does, and the p99 is then up to 3.5.
