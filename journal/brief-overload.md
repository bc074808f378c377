# Brief overloads

[standing-queue.md](standing-queue.md) replaced the rules for the length of the queue. Those for paused replies remain.

**Problem.** An overload of 156% for 25 s on 32 slots refused 15 to 22% of the requests, although none waited over 6.1 s of its 10.
[scheduling-model.md](scheduling-model.md) had kept a safety factor of two and a share for due replies, because a lasting overload needs them.

The traces are Poisson arrivals for `simulate --workload replay --servers 2`, with lengths that the predictor cannot tell apart.
Figures are the mean share of refused short requests over ten traces.

| Mix | Short replies | The others |
| --- | --- | --- |
| A | 20 to 200 tokens | 7% with 400 |
| B | 20 to 200 | 7% with 300 to 1,000 |
| C | 20 to 100 | 15% with 400 |
| D | 10 to 100 | 7% with 400 |

## Each change
After 30 s at half load:

| Change, each on top of the last | A | B | C |
| --- | --: | --: | --: |
| None | 16.6% | 7.5% | 6.6% |
| The queue may fill `max_wait` at the observed rate, less one standard deviation | 9.2% | 2.8% | 2.8% |
| Due replies have no share meanwhile | 6.3% | 0.8% | 2.7% |
| `max_slowdown` refuses only likely long requests meanwhile | 6.3% | 0.7% | 0.7% |

- Without the standard deviation, A fell to 4.7%, but 5 short replies were preempted. With two it rose to 7.6%.
- Equal replies end together, so on 64 slots that margin still cut four first quanta. It is now at least one short turn.
- Keeping the factor for likely long requests costs these mixes up to 0.4 points. With predictable reports
  (`overload-all --load-factor 2.17 --peak 25s`, six seeds), it lowered the refusals of short requests from 255 to 203; they were 464 before.
- **Wrong guess:** an overload begins with its queue. In a lasting one the queue empties now and then, so the brief period recurred on top
  of a backlog of paused replies, and up to 48 short replies were preempted. It now begins when anything first waits, and a lasting overload
  gives the same figures as before.

## Result
Ten new traces. The bound is a queue that knows every length, runs only first quanta, has no preemption cost and uses all 10 s.

| | A | B | C | D |
| --- | --: | --: | --: | --: |
| After half load: before | 16.2% | 9.9% | 6.0% | 11.8% |
| now | 6.5% | 1.7% | 0.5% | 1.9% |
| bound | 2.1% | 0 | 0 | 0.1% |
| On a new cell: before | 22.5% | 13.7% | 13.1% | 17.7% |
| now | 8.0% | 2.4% | 1.9% | 4.8% |

The longest wait was 9.0 s, and no short reply was preempted. The longest pause of the others rose from 27 to 32 s. The target of 3% is missed
in A, where the margin of 1.1 s for a preemption and a grant alone raises the bound to 3.9%, and in D on a new cell. Only cutting first quanta would do better.

## Pauses as the client sees them
A pause of 88 s, against a `max_pause` of 60, could arise from two pauses around an attempt whose tokens were all discarded. The deadline now
runs from the last delivered token, and leaves time for the prefill. With `go test ./internal/tools/simulator -run Bounds -seeds 2500`:

| Rule | Configurations that exceed `max_pause` |
| --- | --: |
| The deadline allows for the prefill beyond a typical one | 3 of 1,500 |
| Also, due replies near the deadline precede the queue and count in admission | 5 of 2,500 |
| Instead, it allows for the whole prefill (chosen) | 1 of 2,500: seed 1717, by 0.08 s, on one slot that is released 2 s late |
