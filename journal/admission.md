# Admission

**Problem.** `max_wait` and `max_pause` must hold with every prediction wrong. `burst` at 1.25 times the peak must see no refusal, while `overload` must refuse enough to keep the report p99 slowdown within 3. At their peaks the two have nearly the same backlog.

Figures are from `lengthwise simulate --prompts prompt_lengths.jsonl.gz --scale 0.1`, over two to eight seeds, taken during tuning.

## The slowdown limit

| limit | reports refused at 1.25 | `overload` report p99 |
| --- | --: | --: |
| 2.54 long replies per slot | 6–12% | 2.88–2.89 |
| 2.67 long replies per slot | 2–6% | 3.04–3.08 |
| remaining work of 1.79 reports per slot | 6–12% | 3.26–3.28 |
| 2.54, less 25% of the excess over the long-term mean | 0 | 3.05–3.06 |
| 2.40, less 45% of the excess once the offered load has recovered | 0; 2–3% on two of eight seeds | 2.77–2.78 |
| the same, and 10% of the excess at any load (chosen) | 0 on eight seeds | 2.79–2.80 |

Remaining work looked like the better forecast and was worse on both counts: a burst's reports are all young, so its work peaks higher than that of a steady overload. An unconditional discount overshot for the first five minutes of `overload`. The offered load is what tells the two apart. The constants are fitted to these workloads; `overload-all` has the least margin, at 2.95.

The admitted probability of being long falls by a factor of e for each 7% of excess. At 3%, with a slightly lower limit, `overload-all` refused 0.11–0.14% of the short-looking short replies, above the guard of 0.1%. The fault suite showed a second flaw: losing a quarter of the servers lowers the limit at once, and short requests were refused although that hardly shrinks the backlog. A request now passes if the cell could sustain arrivals that were all like it.

With 30% of the requests not continuable, `overload` gave a p99 of 3.39–3.40, because the others did all the waiting. Leaving pinned slots out of the limit gave 2.73. The price is 1–3% of reports refused in `burst` with that mix.

## The hard bounds

`max_wait` uses the list scheduling bound on worst-case work, or else a count of rounds on the preemptible slots. Charging each request a whole quantum admitted only 8 of 30 simultaneous ten-token requests to four idle slots. Rounds now follow observed durations, which admits all 30 (15 on a cold cell), and deadlines cut quanta short if the replies turn out long.

`go test ./internal/simulator -run Bounds -seeds 1000` draws overloaded pools, policies and bounds at random. The first version failed 72 of 1,500 configurations. That run and later ones found:

- admission with a `max_wait` below the release delay, and queued work that omitted that delay;
- paused replies counted once although they resume many times within a long `max_wait`;
- a prefill cost learned from an assumed token speed, and a speed learned from the last 20 ms of preempted attempts;
- a stream of bounded requests on one slot that starved due resumptions.

With `-seeds 3000`, no configuration misses `max_wait` or overfills a server. Seed 2322 still fails: a pause of 10.66 s against a bound of 10 s, with the oracle, a 2 s release, 48 KB prompts and 100 ms a token.

Real processes found four more. With a `max_pause` of 3 s on slow servers, paused replies displaced each other after one or two tokens. Admission now counts the prefill of each round; protecting victims for longer as well missed `max_pause` in 3 of 1,000 configurations. Preempting before the first token faked a start. Replies that began a tool call kept slots that admission had counted on. A live change to `fcfs` did the same.

## Retry-After

`--workload overload --peak 4m --recovery 10m --retries 2`:

| design | retrying clients admitted | report p99 |
| --- | --: | --: |
| retries spaced by the forecast completion rate (earlier limits) | 36–49% | 2.76–2.82 |
| also a threshold 1.5 times higher for an obedient retry | 36–58% | 2.86–2.95 |
| instead a longer delay while arrivals exceed the capacity | 50–55% | 2.92–2.99 |
| both (chosen) | 68–80%; 89–96% with four retries | 2.96–3.02 |

Without the preference a retry has the same odds as a new arrival, and without the longer delay clients spend their retries in the first seconds. The p99 is at the bound because this short run consists mostly of the reports that the burst discount admits. Under a permanent overload about 40% got in, because there is no capacity to return to.
