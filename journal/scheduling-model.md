# One scheduling model

**Problem.** The scheduler had 74 tuned constants, one rule for each failing seed, and seven rules that no test needed. One rule was
wrong: an arrival could cut a first quantum. With 30-token replies at twice the capacity of 8 slots, 35 replies were paused, for up to
38 s, while newer ones finished. Medium replies had no bound at all.

"Replace the scheduler's special cases with one model" removed the old rules, the policies `feedback`, `shortest` and
`shortest-preemptive`, and three victim orders. [scheduling-policy.md](scheduling-policy.md), [admission.md](admission.md) and
[preemption.md](preemption.md) have their figures.

Figures are from `lengthwise simulate --prompts prompt_lengths.jsonl.gz --scale 0.1`, over two to ten seeds, taken during tuning.
"Mean" and "p99" are the reports' slowdown. Seeds 41 to 45 were kept for the final check.

## Bounding the slowdown at every length

The first idea was the cleanest: a reply is due when its total wait reaches `max_slowdown` − 1 times its work so far. That needs no
prediction and no aging. It also gives every young report a third of a slot, which is nearly processor sharing. On `burst`:

| length that the wait is proportional to | mean (guard 1.5) | p99 (guard 2.1) |
| --- | --: | --: |
| the previous scheduler | 1.44–1.49 | 1.94–2.00 |
| tokens so far, no aging | 1.48–1.53 | 2.02–2.10 |
| tokens so far, with aging | 1.48–1.54 | 1.99–2.06 |
| tokens so far up to 1,024, then the 5% quantile; no aging | 1.46–1.51 | 2.21–2.28 |
| the 5% quantile, no aging | 1.43–1.48 | 2.21–2.26 |
| the 5% quantile, with aging | 1.44–1.49 | 1.95–2.00 |
| the same, at most twice the tokens so far | 1.44–1.50 | 2.00–2.08 |
| the same, at most three times (chosen) | 1.44–1.49 | 1.95–2.08 |

Where lengths are spread continuously, the quantile is close to the tokens so far and the strict bound applies. On the Azure trace
without reports, on 48 slots, the worst medium slowdown fell from 4.2–4.4 to 2.6; its p99 stayed at 2.0, because that pool is overloaded.
The price: a rare medium reply among reports that look the same can still reach a slowdown of 6.

## The rank

A tier for replies that are "99% certain to be long" protected medium replies only on the trace that it was tuned to. We weight each
completion in the Gittins index by a power of its length instead. `burst` with 10% medium replies:

| weight | medium p99 slowdown | mean in plain `burst` |
| --- | --: | --: |
| 1 | 3.0–3.5 | 1.447–1.499 |
| 1/length² (chosen) | 1.00 | 1.444–1.504 |
| 1/length³ | 1.00 | 1.459–1.518 |

- Aging lowers the p99 from 2.21–2.27 to 1.95 and costs 0.02 of the mean. Exponents of 6 and 8 lie on the same frontier as 4.
- Ranking paused replies only once, at the pause, looked sufficient at 1,280 slots. At 64 the medium p99 in `trace` was 1.05–1.31,
  and 1.01–1.09 with a refresh.
- Dividing by the prefill time of a victim brought the repeated prefill in `overload` on 64 slots from 2.0–2.2% to under 2%.
- The predictor calibrates itself, so we tried deleting the life tables. The p99 rose to 2.07–2.19, the constant predictor's mean to
  1.63–1.67, and the inverted predictor had 75% of the short requests refused. They stay.

## Queues

A queue is forecast only from what has been seen since it formed: slot time in turns, divided by the turns that have ended. With no
end, that is unbounded, so the quantum applies. This replaced a learned turn length, an overdue-prefill rule, a count of finished replies
and a cold-start timer. The scenarios and a black-box run found three gaps:

- An engine that frees slots 2 s late and queues silently missed `max_wait` by 1.8 s once quanta were no longer cut at half of it.
  Until a release has been tested, slack ends earlier. That then cut 90-token replies, so queues of several turns use the same margin.
- Deferred requests did not count as a queue. With `max_wait: 3s` each decision of an overload took 1.5 s; now they are immediate.
- After a pin, a refusal did not wait for the first tokens that would have refuted it.

The 30-token overload now pauses no reply and refuses 256 of 560, against 251.

## The limit on long replies

`burst` at 1.25 times the peak must see no refusal, while `overload` keeps the p99 within 3. Both reach nearly three long replies per slot.

| demand of the long replies | refused at 1.25 | `overload` p99 | `overload-all` p99 |
| --- | --: | --: | --: |
| count / 2.9 | 0–4.7% | 2.98–3.04 | 3.33–3.37 |
| less their slack, / 2.8 | 0–5.8% | 2.94 | 2.93, with 3% of short-looking requests refused |
| the same with a wider refusal ramp | 0–5.8% | 2.94 | 3.68 |
| plus 30 s of arrivals, / 3 | 0–0.6% | 2.82 | 2.84, with 0.7% refused |
| the same with a load window of 15 s instead of 30 s | 0–0.4% | 2.82 | 2.66 |
| on new seeds, with one standard deviation reserved for short replies | 0–5.0% | 2.95 | 2.49–2.64 |
| only the arrivals that exceed the capacity | 0–0.9% | 2.96; 3.07 at 127% load | 2.50 |
| and negative slack counts as debt (chosen) | 0–1.5% | 2.89; 2.96 at 127% load | 2.49 |

Slack alone was the wrong guess. A sudden overload spent it on one cohort, none of which ended for eight minutes. Counting all recent
arrivals refused a single batch at 1.5 replies per slot, hence the cap. Seed 32 is still refused at 1.25, which the previous
limit, fitted to this workload, admitted.

### Several cells

All of that was tuned on one cell. At scale 1, with four, `overload-all` refused 14–36% of the short requests. A refused request is offered
to a second cell, so it counted twice as short demand, which shrank the long replies' slots and caused more refusals. With `--peak 6m`:

| | short requests refused (guard 2%) | slots busy while work waits |
| --- | --: | --: |
| the previous scheduler | 4.2% | 91% |
| refused long requests count only as long demand (chosen) | 3.1–4.9% | 92–96% |
| the same with `--cells 1` | 1.98%, and 0.4% of the short-looking ones | 99.4% |

The guard is still missed. Most of the rest arises between cells: slots are idle in one while replies are paused in another. A wider
refusal ramp gained a tenth of it. We did not try moving paused replies between cells.

### Brief overloads

32 slots at 160% load for 25 s, with 7% unpredictable 400-token replies: the previous scheduler refused 7%, by pausing 161 short
replies for up to 35 s. Protecting the first quantum makes that 24%, and the limit on long replies 33%, with no pause above 7 s.

## Pinned replies

At 145% load with every reply pinned, 1.2% of short requests are refused. With replies that pin at their first token it was 46%, because
a free slot admitted any continuable request. That shortcut now ends while pins are recent: 1.2%.

## What prediction gains

Seeds 41 to 43.

| figure | learned | constant |
| --- | --: | --: |
| `burst`: short p99 wait | 0 | 0 |
| `burst`: mean (oracle 1.30–1.33, inverted 1.50–1.57) | 1.43–1.48 | 1.47–1.53 |
| 10% medium replies: their worst slowdown | 2.5–3.6 | 1.00 |
| `--workload overload --peak 10m`: short requests refused | 1.0% | 35–37% |
| 145% load, all pinned: short requests refused | 1.2% | 44–46% |

Preemption makes the wait independent of prediction. Prediction matters where a decision cannot be undone: in refusals.

## Small pools

The guards were set for 12,800 slots. With 64, a burst has about 100 reports, so the p99 is nearly the maximum and their number varies
by 10%. A headroom of two slots is all that the 97% guard allows, so the short p99 wait is one preemption, 80 ms. One
slot and a second for hysteresis saved a fifth of the preemptions, but raised that wait. With 4 slots, one idle slot would be 25%,
so 20-token replies have a slowdown of 1.1. The oracle misses that guard too, and refuses reports on the same seed.

## Checking the rules

Each of 131 edits that disable one rule changes the output of a script in `internal/scheduling/scheduler/testdata`. At first 17 of 118
did not. Sixteen got a scenario, and one rule was deleted.

## Failed attempts

In a full pool a faulty server has the only free slots, so a failed request returned to it until its attempts were gone. Preempting on a
trusted server fixed four seeds of the cluster simulation. Seed 1983 still failed 2 of 12 runs: after a failover every healthy slot was
blocked for a second, and five attempts took 0.3 s. With a doubling backoff before a distrusted server, 24 of 24 runs pass.
