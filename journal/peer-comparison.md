# Comparison with HAProxy, the SGLang router and LiteLLM

Lengthwise replicates and stores every token; its peers only relay. This entry measures what that costs and what
the scheduler gains, at commit `e5b6c07`. Two targets apply at 5,000 streams a replica: relaying at most half of
HAProxy's CPU per token, and the whole gateway at most equal to it.

## Set-up

One otherwise idle virtual machine: 32 vCPUs of an AMD EPYC (family 25, model 1), 125 GiB, Linux 6.18, ext4 on a
virtual disk (0.22 ms per synchronous 4 KiB write), loopback without TLS. The host has other tenants.
Go 1.26.8, HAProxy 2.6.12, SGLang router 0.3.2, LiteLLM 1.116.0 with 12 workers.

```sh
go build -o bin/lengthwise ./cmd/lengthwise && scripts/install-benchmark-peers
for seed in 1 2 3; do
  for comparison in cpu-5000 cpu-100 idle; do
    scripts/compare-peers $comparison --seed $seed --prompts prompt_lengths.jsonl.gz
  done
  go test ./internal/upstream -run '^$' -bench 'Relay$/write=true' -benchtime 4s -cpu 8 -streams 5000
done
scripts/compare-peers burst --seed 1 --prompts prompt_lengths.jsonl.gz
```

The prompt file holds real prompts and is not in the repository; without `--prompts` they are generated. Everything
ran in real time. Targets ran concurrently on disjoint pinned vCPUs, so they shared caches, and possibly physical
cores. Every run of `compare-peers` passed `lengthwise check`, with no short reply refused or failed.
A cell lists its three runs in order.

## CPU per token at 5,000 streams a replica

`scripts/generate-steady-trace` produces the stream mix of `steady` (74% long replies) within 15 s, and the next 15 s
are measured. The trace is the same in each run; the seed changes prompts and replica choices. One instance carries
167,000 tokens a second on 8 vCPUs. Three replicas carry 500,000 on 16 vCPUs, with Zipf-distributed clients.
Lengthwise ran with its CPU profiler on for 10 of the 15 s.

| Target | µs per token | Median / HAProxy | Short p50 wait, ms | Short p99 wait, ms | Generator p99 lag, ms | Peak MiB, all processes |
| --- | --- | --: | --- | --- | --- | --: |
| HAProxy | 29.3, 29.4, 29.8 | 1 | 2.3, 2.1, 3.2 | 47, 27, 46 | 24, 8, 24 | 66 |
| SGLang router | 32.2, 30.9, 32.5 | 1.10 | 3.5, 3.0, 3.8 | 59, 55, 77 | 39, 24, 43 | 460 |
| 1 replica, `coalescing: always` | 19.8, 19.0, 20.0 | 0.67 | 5.1, 4.7, 5.4 | 16, 17, 19 | 3, 2, 3 | 891 |
| 1 replica, `coalescing: never` | 37.3, 37.3, 38.6 | 1.27 | 7.4, 8.0, 11.0 | 56, 48, 56 | 20, 19, 28 | 912 |
| 3 replicas, `always` | 22.8, 23.0, 22.0 | 0.78 | 32, 31, 54 | 582, 503, 953 | 3, 3, 6 | 2,981 |
| 3 replicas, `never` (saturated) | 28.7, 29.2, 28.6 | 0.98 | 86, 78, 84 | 576, 576, 673 | 15, 16, 16 | 3,042 |

The generator's lag is part of the wait, and it dominates the p99 of the three single instances that deliver token by
token. Those waits do not rank the gateways.

Relaying alone was measured in two ways. The profile share counts samples under the upstream sweeps, `upstream.Pool`
and the client stream, and multiplies the total above; it leaves out the Go scheduler and the garbage collector.
`BenchmarkRelay` counts the whole process, but has no request churn, renders no events, and ran alone on the machine.

| Relaying only | Share of profile | µs per token | Median / HAProxy |
| --- | --- | --- | --: |
| Profile, 1 replica, `always` | 70%, 72%, 70% | 13.9, 13.6, 14.0 | 0.47 |
| Profile, 3 replicas, `always` | 56%, 54%, 55% | 12.7, 12.4, 12.0 | 0.42 |
| `BenchmarkRelay`, 71% of streams coalesced | | 9.6, 9.0, 10.4 | 0.33 |
| Profile, 1 replica, `never` | 84%, 83%, 83% | 31.2, 30.8, 32.1 | 1.06 |
| Profile, 3 replicas, `never` (saturated) | 71%, 72%, 72% | 20.4, 21.1, 20.4 | 0.70 |
| `BenchmarkRelay`, none coalesced | | 19.3, 19.1, 20.0 | 0.66 |

With coalescing both CPU targets are met. Without it neither is: one read and one write per token cost about what they
cost HAProxy, and storage comes on top.

## Low load

Lengthwise has 3 replicas and the default configuration. *Direct* has no gateway, and its CPU is the simulated
server's. *Idle* is 8 requests a second; with about 170 short replies a run, its p99 rests on the two slowest.

| Target | Idle p50 wait, ms | Idle p99 wait, ms | Idle cores | µs per token at 100 streams | Peak MiB at 100 streams |
| --- | --- | --- | --- | --- | --: |
| Direct | 0.97, 0.91, 0.95 | 2.0, 1.6, 1.5 | 0.09, 0.07, 0.07 | 33, 34, 33 | 40 |
| HAProxy | 1.30, 1.15, 1.20 | 7.0, 7.8, 6.7 | 0.07, 0.06, 0.06 | 36, 39, 36 | 16 |
| SGLang router | 1.61, 1.48, 1.40 | 6.4, 2.2, 2.5 | 0.10, 0.08, 0.07 | 44, 47, 44 | 98 |
| Lengthwise | 4.71, 3.91, 4.09 | 9.6, 6.3, 5.6 | 0.99, 0.82, 0.89 | 254, 237, 247 | 238 |
| LiteLLM | 46, 39, 38 | 167, 142, 119 | 1.91, 1.78, 1.52 | 1,002, 1,211, 1,201 | 7,113 |

Lengthwise adds about 3 ms more than HAProxy at the median. Its three replicas use 0.8 to 1.0 cores at both 1,100 and
3,400 tokens a second, so at low load the cost is nearly constant, and at 100 streams it is seven times HAProxy's.

## Short wait in `burst`

One run each: 240 s of warm-up, the 60 s burst, 60 s of recovery instead of 180, and a drain of at most 200 s. Every
short reply completed. Reports that were still running were abandoned, so report slowdowns are not quoted. At about
1.2 ms of CPU per token LiteLLM would need 40 cores for scale 0.1, so it ran at scale 0.01 (8 servers).

| Target | Scale | Short replies | p50 wait | p99 wait | p99.9 wait | Slots busy while work waits |
| --- | --: | --: | --: | --: | --: | --: |
| SGLang router | 0.1 | 8,603 | 96 s | 155 s | 174 s | 93.1% |
| SGLang router | 0.01 | 839 | 82 s | 168 s | 170 s | 92.3% |
| LiteLLM | 0.01 | 839 | 78 s | 165 s | 168 s | 86.5% |
| Lengthwise, 3 replicas | 0.01 | 832 | 4.7 ms | 31 ms | 70 ms | 96.4% |

Both peers assign a request to a server on arrival, where it queues behind reports. On a pool this small Lengthwise
misses the guard of 97% busy slots.

## Wrong guesses

- **That 32 vCPUs carry three replicas at 5,000 streams each, with their servers and clients.** Without coalescing the
  replicas used 14.3 of their 16 vCPUs. The result, 0.98 of HAProxy, is lower than one replica's 1.27 although it
  includes replication, most likely because a late sweep reads several tokens at once. It does not count as meeting
  the target. With coalescing they used 11.4 vCPUs, yet the short p99 wait was 0.5 to 1 s while the generator kept its
  schedule. The cause was not isolated, and the same effect may lower the 0.78.
- **That `BenchmarkRelay` predicts the relay cost in the gateway.** It is 30 to 40% lower than the profile share.
- **That `burst` can run at `--time-scale 6` for the peers.** In a trial LiteLLM saturated its CPUs with 18% of the
  slots busy, which measures its CPU cost instead of its queueing.
