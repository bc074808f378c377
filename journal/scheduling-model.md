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

The workload makes 2% of the short replies look long, and there is room for about one in nine of those that look long, so about
1.8% must be refused in a lasting overload. The excess in one cell came from the test for probably short requests: it assumed that every arrival was like
the one at hand. It now sums the offered work of the arrivals with no more expected work, and one cell refuses 1.65–1.69% (0.04–0.06%
of the short-looking ones).

Four cells then refused 7–10%. At 3,200 slots, not recording a request that another cell had refused lowered 3.6% to 3.1%, but left only 86%
of the slots busy. The cause was the routing: jobs per slot are mostly paused reports, so it sent the short requests away from the fuller cell.
Routing nearly by size alone gave 1.73%.

### Brief overloads

32 slots at 160% load for 25 s, with 7% unpredictable 400-token replies: the previous scheduler refused 7%, by pausing 161 short
replies for up to 35 s. Protecting the first quantum makes that 24%, and the limit on long replies 33%, with no pause above 7 s.

We repeated that with the mix of the [black-box check](promise-check.md) at 156%, without its faults, on ten traces. v0.1.0 refuses none and
preempts 11 to 24 short replies; this model refuses 4 to 17%, 11% at the median. A queue that knows every length and never cuts a first quantum refuses:

| slots for first quanta | longest wait | refused, median |
| --- | --: | --: |
| 32 | 10 s | 0 |
| 26, as due replies keep a fifth | 10 s | 10% |
| 26 | 8.9 s, `max_wait` less its margin | 12% |
| 26 | 4.5 s, with the safety factor | 25% |

So the refusals are the price of the due replies' share and of the safety factor; the model does better than the last row because it reserves
the share only once replies are due. A factor of 1.5 or 1 lowered the refusals of short requests from 7.6% to 4.9%, and with no limit on long
replies too, to 2.1%. We kept both. A lower factor lengthens every wait of a lasting overload by up to 4 s for no more throughput, and cuts first quanta
as soon as a server fails. Without the share, a 400-token reply waits for `max_pause`.

## Pinned replies

At 145% load with every reply pinned, 1.2% of short requests are refused. With replies that pin at their first token it was 46%, because
a free slot admitted any continuable request. That shortcut now ends while pins are recent: 1.2%.

Two seconds after 16 short continuable requests, 16 idle slots accepted only 12 of 16 pinned ones. Nothing tells that batch from the first of a
series, so the reserve must stay, and even a bound on the rate from the silence since then leaves four slots in it. The decision now waits
instead, while no continuable request is live. All 16 are accepted if the first ones end within the 2 s; otherwise the rest are still refused.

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

[small-pools.md](small-pools.md) has the bounds for 4 and 64 slots, and the changes that followed from them.

## Constants

The model left 28 named constants and several unnamed factors. "Derive the scheduler's thresholds, and meet more guards in small pools"
replaced these, each measured alone on 64 slots (20 seeds) and on 640 or 1,280 (two to seven):

| before | now | effect |
| --- | --- | --- |
| Aging credit of 30 with exponent 4 | (3 × used fraction)² | At 1,280 slots mean 1.46 to 1.47, p99 2.00 to 1.98. A barrier at `max_slowdown` or a power of the slowdown left the p99 on 64 slots at 2.08–2.18, against 2.00. |
| Due at 70% of `max_pause` | Two quanta before it, and at least half | Longest pause 43 s instead of 41; nothing else |
| Ranking every 32 tokens | The half quantum that paused replies already used | None |
| Prior weight of 8 | One observation | 9 instead of 7 seeds pass `burst` on 64 slots |
| Hazard of 0.25 past a prediction | A survival of 1/length, which gives 0.25 to 0.33 | Not measured alone |
| Highest hazard, retention | One running mean for life tables and footprints | Not measured alone |
| "Likely" from a probability of 0.5 | The probability itself, as a factor | See below |
| Load window of two quanta | One quantum | With the old growth term, `overload-all` on 64 slots reached a p99 of 3.9; with the new one 2.8 |
| Growth term with four unnamed factors | A third of the offered slots beyond the capacity | `overload-all` on 64 slots: p99 2.73–3.18 to 2.35–2.74. Subtracting a standard deviation undid that. |
| Hysteresis of half the headroom | The width that minimizes idle slots plus prefill | [small-pools.md](small-pools.md) |
| Half of the spare slots as the limit of the short replies' reserve | The long replies' share | `overload-all` on 64 slots: 0.33% of short-looking requests refused, then 0.18% |
| Binary resolution of blocked slots | Integer durations | None |

That gave 20 names, but only because seven values had borrowed an unrelated constant of the same size, such as `safetyFactor` for a half and
`max_slowdown` for a three, or had been inlined. A change of `max_slowdown` then also changed the aging. They have their own names again, which makes 27:

| constant | value | what fixes it |
| --- | --: | --- |
| `DefaultMaxWait`, `DefaultMaxPause`, `DefaultMaxSlowdown` | 10 s, 60 s, 3 | Documented defaults of the three bounds |
| `DefaultQuantumTokenCount` | 256 | Above the longest short reply, 200 tokens |
| `earlySurvival` | 0.95 | The first table of this entry |
| `weightExponent` | 2 | The second table |
| `agingScale`, `agingExponent` | 3, 2 | Mean and p99 of `burst` at 1,280 slots, guards 1.5 and 2.1, by exponent: 1.46 and 2.04 with 1.5, 1.47 and 1.98 with 2, 1.49 and 1.95 with 3 |
| `growthFraction` | 1/3 | `burst` at 1.25 sees no refusal, and `overload` keeps its p99 within 3. It matches the earlier term; other values were not run. |
| `priorWeight` | 1 | The table above |
| `priorPrefillBound` | 10 s | With the default `max_wait`, nothing queues behind a prefill of unknown length |
| `maxLeadFraction`, `maxDeferralFraction` | 0.5, 0.5 | Judgement: they apply only to slow tokens or small bounds |
| `rankStepFraction` | 0.5 | CPU time only, and below 1 for the KV budget |
| `maxIdleFraction` | 0.029 | The guard of 97% busy slots |
| `deviationCount` | 3 | A normal tail of 0.1%, for the p99.9 wait. A refusal ramp of one deviation refuses 0.18% of the short-looking requests on 64 slots, and of three 0.07%. |
| `minLongShare` | 0.2 | Judgement: about the share that a quantum in each pause gives one reply |
| `safetyFactor` | 2 | Judgement: deadlines hold if servers run at half the forecast speed |
| `maxMarginFraction` | 0.25 | Judgement: two margins leave half of a small bound. It was an unnamed factor. |
| `reportLatency` | 250 ms | A progress report every 200 ms, and its delivery |
| `retryDelay` | 50 ms | Longer than a round trip between replicas, so that the reports of a correlated failure arrive first |
| `maxDeferral` | 2 s | Judgement: the longest time for which a client should get no status |
| `minRetryAfter`, `maxRetryAfter` | 1 s, 60 s | The header's resolution; the documented maximum |
| `sampleWindow` | 1,000 | Resolves a probability of 0.1% |
| `recentEntriesPerSlot` | 16 | Memory only: about four minutes of arrivals at the reference load |
| `never` | | A sentinel, not tuned |

With the [cells](cell-constants.md) (20) and the [latency model and stall detection](latency-model.md) (13) there are 60, so the target of under 50 is missed.
Five are documented defaults, two are derived, two bound memory and one is a sentinel. Another 26 chosen factors have no name, most of them a doubling, a half or a multiple
of a tick: 5 in the scheduler, 7 in `cell`, 9 in `cellservice`, 3 in `capacity`, and one each in `latency` and `stall`. That omits arithmetic, majorities and hash constants.

## Checking the rules

Each of 131 edits that disable one rule changes the output of a script in `internal/scheduling/scheduler/testdata`. At first 17 of 118
did not. Sixteen got a scenario, and one rule was deleted. The same holds for 32 edits of the rules that were changed later.

## Failed attempts

In a full pool a faulty server has the only free slots, so a failed request returned to it until its attempts were gone. Preempting on a
trusted server fixed four seeds of the cluster simulation. Seed 1983 still failed 2 of 12 runs: after a failover every healthy slot was
blocked for a second, and five attempts took 0.3 s. With a doubling backoff before a distrusted server, 24 of 24 runs pass.
