# Admission

[scheduling-model.md](scheduling-model.md) and [waiting-before-acceptance.md](waiting-before-acceptance.md) replaced most of these rules, and some of these flags no longer exist.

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

## Slack for failures

Seed 73 of the cluster simulation lost a server and the cell host with 174 requests on 16 slots, and ended 78 in `start_timeout`.
Admission had counted on 90% of the fastest rotation. Deadline preemptions also ended every trial of the deposed leader's slots.
`go test ./test/simulation -run FullQueue -count 3`, as first committed, has six such cases:

| change | failed cases |
| --- | --: |
| none | 4 |
| only: the queue counts on half of the rotation | 1 |
| only: a standing queue widens trials instead of ending them | 0 |
| both (chosen) | 0 |

The slack has a price: 2 slots with `max_wait: 2s` accept 4 of 8 simultaneous short requests instead of 6.

A one-off variant was harsher: 200 requests at once on four servers, then one permanent fault of the cell host and one of a server, of random
kinds and times. Each row adds to the previous ones, and is one run of 80 seeds:

| change | seeds that missed `max_wait` |
| --- | --: |
| none | 10 |
| both of the above, deferred decisions and the 0.5 s quantum floor | 10 |
| starts are forced at half of `max_wait` instead of 90% | 8 |
| a deep queue needs a tested slot release | 4 |
| a 429 after a disconnect blocks a slot for 1 s instead of 10 s | 3 |

Slack in the queue's length alone was the wrong guess: the scheduler spent it by starting requests at the last moment. Of the three that remain, one
cuts the only shard's leader off from the servers, so that its connections apparently keep every slot. One has an engine that frees slots 2 s late, which each new cell learns again.
In the third, with a hung server, one request started late and completed.

After all this, seed 73 still failed 1 of 22 runs, with one start after 11.4 s. Each new cell took the dead server for healthy and gave its free slots
to the most urgent requests. A cell now inherits the list of down servers (22 of 22 runs pass), and moves requests without a token off an unreachable one (66 of 66 with both).

Seed 25 failed 1 of 60 runs, with one start after 11.2 s. A trial had offered a slot that the lost leader's connection still held, and the engine
queued the request. The scheduler counted it as running, so nothing preempted for it. The cell now does that at half of `max_wait`.
`go test ./test/simulation -run OnTrialSlot` isolates the case: 5 of 5 runs failed before, and 0 of 10 after.

## Deferred decisions

Three bursts ended accepted requests without any failure. Each was admitted on estimates that no running request had confirmed.

| burst | before | with deferral |
| --- | --- | --- |
| 4 reasoning replies on 2 slots | 2 `start_timeout` | 2 refused |
| 16 requests on 4 slots as prefill grows from 20 ms to 1.5 s, `max_wait: 3s` | 7 or 8 `start_timeout` | 12 refused |
| 80 long replies on 8 slots that are freed 2 s late (`-run UnknownRelease`) | 16 `start_timeout` | 15 more refused |
| 30 short requests on 4 cold slots | 15 refused | none refused |

Refusing at once would have lost the last row. The cost is an ID or a 429 that is up to 2 s late, only when waiting requests outnumber the proven slots.

## Retry-After

`--workload overload --peak 4m --recovery 10m --retries 2`:

| design | retrying clients admitted | report p99 |
| --- | --: | --: |
| retries spaced by the forecast completion rate (earlier limits) | 36–49% | 2.76–2.82 |
| also a threshold 1.5 times higher for an obedient retry | 36–58% | 2.86–2.95 |
| instead a longer delay while arrivals exceed the capacity | 50–55% | 2.92–2.99 |
| both (chosen) | 68–80%; 89–96% with four retries | 2.96–3.02 |

Without the preference a retry has the same odds as a new arrival, and without the longer delay clients spend their retries in the first seconds. The p99 is at the bound because this short run consists mostly of the reports that the burst discount admits. Under a permanent overload about 40% got in, because there is no capacity to return to.
