# Victims, quantum, headroom and slot release

[scheduling-model.md](scheduling-model.md) replaced most of these rules, and some of these flags no longer exist.

**Problem.** A preemption takes a confirmation and a slot release, about 85 ms at 30 ms a token, and costs a second prefill. Arrivals must not see that delay, yet 97% of the slots must be busy while work waits.

Figures are from `lengthwise simulate --prompts prompt_lengths.jsonl.gz --scale 0.1 --seed 1,2` on `burst`, taken during tuning.

| flags | short p99 wait | report mean | report p99 | busy slots | repeated prefill |
| --- | --: | --: | --: | --: | --: |
| default | 0 | 1.44–1.47 | 1.94–1.96 | 99.0% | 0.14% |
| `--victim most-remaining` | 0 | 1.43–1.46 | 2.18–2.22 | 99.0% | 0.16% |
| `--victim cheapest` | 0 | 1.45–1.48 | 2.26–2.28 | 99.0% | 0.12% |
| `--victim furthest-ahead` | 0 | 1.61–1.64 | 2.15 | 99.2% | 0.48% |
| `--quantum 64` | 0 | 1.42–1.45 | 1.96–2.01 | 99.0% | 0.12% |
| `--quantum 1024` | 0 | 1.57–1.60 | 1.94–1.96 | 99.1% | 0.25% |
| `--headroom -1` | 106–108 ms | 1.43–1.45 | 1.94–1.96 | 99.9% | 0.27% |
| `--headroom 0.03` | 0 | 1.48–1.51 | 1.98–2.03 | 96.7% | 0.15% |

**Victim.** Only the aged rank meets the p99 guard. `cheapest` also refuses 25–30% of the reports in `trace`, where the default refuses none.

**Quantum.** 64 tokens is as good here, because the rank already spares short replies. We kept 256: when no long reply runs, a smaller quantum would pause short ones.

**Headroom** is three standard deviations of arrivals less completions during one preemption, at most about 2% of the slots. Paused replies resume only above a second, higher mark. Together they halve the preemptions per report, from 4.5 to 2.3.

**Pause length.** Forcing a resumption after 44, 30 and 18 s gave means of 1.46, 1.48 and 1.52 (seed 2), and 30 s missed the guard on seed 5. We chose 38 s.

**A 2 s release.** With headroom capped at 2% the short p99 wait was 176–227 ms. Slots under release count as headroom but are not idle, so the cap now grows with the latency: 34–72 ms at 98% busy. Learning the delay from 429 answers gives 65–124 ms. Against a silent queue with no configured delay it was 1.8 s. The learned delay first applied to the whole cell, where one late server could block every slot; it now applies only to servers that were late.

## One server of four slots

`--servers 1 --slots 4 --scale 0.0003125 --workload steady --peak 5h`, with each change added to the previous ones:

| protection | short p99 wait |
| --- | --: |
| a whole quantum for every resumption | 4.2–4.3 s |
| 16 tokens for a resumption in a spare slot | 0.9–1.3 s |
| one token for it | 0.9–1.3 s |
| probably-long replies yield their quantum when there is no other victim (chosen) | 0.37–0.46 s |

At first every finished short reply handed its slot to a report for 7.7 s. The last step has a price: 3 and 8 short replies were paused in five hours. Yielding stops while arrivals queue for over a second, or a flood of short requests would starve the reports.

Long replies that look short still held their slots for a whole quantum. With four of them on four slots at 20 ms a token, short requests
waited up to 4.3 s, and 9 of 30 were refused if the replies offered tools. A probably-short arrival now cuts a quantum after 0.5 s of generation:
all 30 get their first token within 0.1 s. The floor is a time, because 32 tokens are 3.2 s on a slow server. On the simulated server, seeds 1 to 3:

| floor | short p99 wait | short p99 slowdown | short replies paused in five hours |
| --- | --: | --: | --: |
| 256 tokens | 0.29–0.45 s | 1.13–1.19 | 3–7 |
| 0.5 s (chosen) | 0.085 s | 1.23–1.28 | 64–78 |

The start is faster and the completion slightly slower. At 80 servers there is always another victim, and the figures did not change.
