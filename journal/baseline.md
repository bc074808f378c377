# The baseline, and the gain over it

The tag `baseline` is commit `7351dd73337c6004f9f0d0fd3652046c8244ee31`. This entry compares it with `44e0370` on `burst`
at scale 0.1, with 5 replicas, the default configuration and real time.

CPU per token fell to 0.42 of the baseline's, and the median wait by 0.4 ms. A gain in the p99 wait was not shown:
one of three runs was better than the baseline and met the 10 ms target, and two were worse.

## Set-up

The hardware and prompts are those of [peer-comparison.md](peer-comparison.md): 32 vCPUs of an AMD EPYC, here with no
pinning and 0.19 to 0.31 ms per synchronous 4 KiB write. The builds ran alternately, with the same seed. Both used the
servers, generator and checker of `44e0370`, because the baseline's script passes a wrong flag.

```sh
git worktree add ../baseline 7351dd73337c && go -C ../baseline build -o bin/lengthwise ./cmd/lengthwise
go build -o bin/lengthwise ./cmd/lengthwise
for checkout in ../baseline . ../baseline . ../baseline .; do
  scripts/benchmark-local --gateway-binary $checkout/bin/lengthwise --prompts prompt_lengths.jsonl.gz \
    -- --recovery 60s --drain-timeout 10s --abandon-undrained
done
```

The warm-up (240 s) and burst (60 s) have their full lengths. The recovery is 60 s instead of 180, and the drain 10 s.

## Results

Waits are the added waits of 8,564 short replies, in milliseconds. *Steal* is the total time for which the vCPUs
waited for the host's CPUs during the 373 s run, as the host measured it.

| Run | Build | p50 | p99 | p99.9 | Max | Short p99 slowdown | µs per token | Cores | Peak MiB, largest / all | Generator p99 lag | Steal, s |
| --: | --- | --: | --: | --: | --: | --: | --: | --: | --: | --: | --: |
| 1 | baseline | 5.30 | 10.49 | 15.73 | 21.4 | 1.008 | 177.7 | 7.25 | 260 / 1,224 | 1.09 | 6.9 |
| 2 | `44e0370` | 5.14 | 17.35 | 27.20 | 33.6 | 1.027 | 73.5 | 2.99 | 277 / 1,314 | 1.64 | 36.9 |
| 3 | baseline | 5.26 | 10.44 | 14.66 | 22.5 | 1.008 | 176.4 | 7.20 | 258 / 1,227 | 1.10 | 5.8 |
| 4 | `44e0370` | 4.93 | 8.20 | 16.22 | 34.5 | 1.026 | 74.6 | 3.04 | 279 / 1,319 | 0.97 | 3.0 |
| 5 | baseline | 5.35 | 10.70 | 14.62 | 19.0 | 1.008 | 179.0 | 7.31 | 258 / 1,234 | 1.14 | 6.3 |
| 6 | `44e0370` | 4.93 | 14.66 | 25.67 | 35.0 | 1.026 | 73.9 | 3.01 | 275 / 1,315 | 1.45 | 30.4 |

Every run passed `lengthwise check` and accepted all 29,991 requests, with no refusal, explicit error, preempted short
reply or request sent to a full server. All six met the p99.9 target of 30 ms.

- The two slow runs had ten times the steal of the fast one, so other tenants of the host are the likely cause. That is
  not proven: no baseline run had high steal, so the newer build may also provoke it or be more sensitive to it.
- The newer build is worse in every run on p99.9, maximum wait, short p99 slowdown (1.026 against 1.008, limit 1.05),
  longest stall (276 to 319 ms against 157 to 162) and memory (7%).
- At 41,000 tokens a second, or about 250 streams a replica, fixed costs dominate the CPU per token. The peer comparison
  has the figures at 5,000 streams.

## What the shortened runs do not show

About 1,500 measured reports were still running when each run ended. Their slowdowns and pauses are therefore
unmeasured, and two guards fail in all six runs: abandoned requests, and slots busy while work waits (48 to 49% for
both builds). The second follows from the first, because the checker counts no slot time for an attempt without an
end record. These runs compare two builds; a headline figure needs the full workload with every guard passing.

## The baseline on the whole workload

On 8-core VMs, which the baseline saturates, three seeds of the whole `burst` completed every request with no refusal. The short p99 wait was
113, 145 and 97 ms, and the report slowdown 1.42 to 1.44 on average and 2.20 to 2.32 at p99. With 20 replicas on one such VM it also completed
every request, with a p99 of 758 ms. HAProxy waited 130 s there. The `fcfs` policy waited 115 s, in a later build: the baseline's script left it
`max_slowdown: 3`, and it refused 6,921 requests instead of queueing them.
