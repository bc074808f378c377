# Herding and prefix affinity

Figures are from `lengthwise simulate --prompts prompt_lengths.jsonl.gz --seed 1,2` plus the flags shown.

## Herding

**Problem.** Replicas that pick the least-loaded server from a shared, stale view all pick the same one. The baselines have 20 replicas, a view refreshed every 200 ms, and each replica's own requests added to its view.

| `--routing` | half load: short p99 wait | sent to a full server | 96% load: short p99 wait | sent to a full server |
| --- | --: | --: | --: | --: |
| `least-loaded` | 5.9–6.3 s | 9,345–9,860 | 8.9–9.8 s | 14,483–15,774 |
| `least-loaded`, view 1 ms old | not run | not run | 0–0.23 s | 41–339 |
| `two-choices` | 0 | 0–1 | 4.0–6.9 s | 9,715–12,983 |
| `cells` (two) | 0 | 0 | 0 | 0 |

Half load is `--workload herd --scale 0.5 --load-factor 0.5`. 96% load is `--workload steady --scale 0.1 --load-factor 1.2 --load-view-delay 200ms`.

Staleness alone makes short replies wait six seconds while half of the slots are idle. Two random choices cure that only while most servers have room. Cells never overfill a server, because one scheduler owns each slot. The stale view only selects a cell, and that choice is random, weighted by load.

## Affinity

[prefix-cache.md](prefix-cache.md) replaced this rule.

The pool has 48 KB prompts and a prefix cache: `--scale 0.1 --extra-input-tokens 12000 --prefix-cache-tokens 500000`. Each simulated user is one conversation.

| | affinity | `--no-affinity` |
| --- | --: | --: |
| `--workload steady --servers 115 --batch-slowdown 0.3`, seed 1: cached input | 65% | 16% |
| short slowdown, mean | 1.03 | 1.12 |
| short slowdown, p99 | 1.21 | 1.18 |
| `burst`: cached input | 41% | 17% |
| report slowdown, mean | 1.49–1.51 | 1.49–1.52 |

Affinity takes 0.6 s off the median first token, and costs 0.03 of the p99 slowdown through uneven batches. It gains less in a full pool, where the preferred server seldom has a free slot. It is on by default, and a request never waits for its preferred server.
