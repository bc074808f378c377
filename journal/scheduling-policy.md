# Scheduling policy

[scheduling-model.md](scheduling-model.md) replaced most of these rules, and some of these flags no longer exist.

**Problem.** Short replies must not wait for a slot, while reports keep a mean slowdown of at most 1.5 and a p99 of 2.1 in `burst`, and a p99 of 3 in `overload`.

Figures are from `lengthwise simulate --prompts prompt_lengths.jsonl.gz --scale 0.1 --seed 1,2` plus the flags shown. They were taken during tuning, so they can differ from today's in the last digit. The workload is `burst` unless named.

## What each mechanism gains

| flags | short p99 wait | report mean | report p99 |
| --- | --: | --: | --: |
| `--policy fcfs --max-wait 24h` | 115–119 s | 1.32–1.34 | 1.87–1.88 |
| `--policy shortest --max-wait 24h --aging-rate -1` | 31–59 s | 1.38–1.41 | 2.62–2.73 |
| `--policy shortest --max-wait 24h` | 86–94 s | 1.38–1.41 | 2.08–2.19 |
| `--policy shortest-preemptive` | 5.7 s | 1.43–1.45 | 2.07–2.12 |
| `--policy feedback` | 0 | 1.60–1.63 | 2.13–2.15 |
| default | 0 | 1.44–1.47 | 1.94–1.96 |
| `--headroom -1` | 106–108 ms | 1.43–1.45 | 1.94–1.96 |
| `--aging-rate -1` | 0 | 1.43–1.46 | 2.19–2.20 |
| `--predictor constant` | 0 | 1.45–1.48 | 1.95 |
| `--no-calibration` | 0 | 1.43–1.46 | 2.04–2.16 |
| `--predictor inverted` | 0 | 1.50–1.53 | 1.98–2.03 |
| `--predictor inverted --no-calibration` | 0 | 1.60–1.63 | 2.22–2.30 |
| `--policy oracle` | 0 | 1.32–1.35 | 1.76–1.77 |

- Ordering by prediction alone leaves the wait at tens of seconds. Preemption brings it to 5.7 s, the speculative start to 0.1 s, and headroom to 0.
- Aging alone lowers the report p99 by 0.25 and costs 0.01 of the mean.
- Calibration is a life table per class of prediction. It counts running replies, so it reacts before any report ends. Alone it gains 0.1 to 0.3 of the p99.

**Where prediction beats the prediction-free policy.** In `burst` only the population's length distribution matters: the constant predictor equals the learned one, and both beat `feedback`, which pauses the replies nearest their end. The prompt matters for admission. In `overload` the default refuses 1.1–1.2% of short replies and `feedback` 46%.

## Aging of long replies

`L` is a low quantile of the reply's total length and `u` the used fraction of the wait that `max_slowdown` allows. Seeds 2 and 3.

| rank among long replies | mean | p99 |
| --- | --: | --: |
| Gittins − 0.25 × wait (the first version) | 1.44–1.46 | 2.23–2.28 |
| `L` − wait, which equalises slowdown | 1.57–1.58 | 1.88–1.90 |
| Gittins + `L` − wait | 1.48–1.49 | 2.08–2.10 |
| log Gittins − 10 `u`⁴ | 1.45–1.46 | 2.07–2.08 |
| log Gittins − 50 `u`⁴ | 1.47–1.48 | 2.02–2.04 |
| log Gittins − 20 `u`⁴, with pauses of 38 s instead of 44 s (chosen) | 1.47–1.48 | 1.96–1.99 |

Linear credits trade the mean against the tail, and no weight suited both workloads: the blend that passed `burst` gave 3.5 in `overload`, and the one that gave 2.9 there missed the `burst` mean. A convex credit is negligible until a reply nears the bound. Its cost is that paused replies are ranked again every 128 token intervals.

Wrong guesses:

- Treating a reply as long from a probability of 0.9 raised the medium p99 slowdown in `trace` to 2.0–4.1, because 2% of medium replies look long. At 0.99 it stays within 1.1.
- Letting paused replies displace running ones more freely should have tightened the tail. In `overload`, a margin of 0.7 in log rank gave 15 preemptions per report and a p99 of 3.22; a margin of 4 gave 9 and 3.04. Each exchange protects a slot for a quantum, which leaves only well-ranked victims. Exchanges at margin 4 gain 0.03 over none.
