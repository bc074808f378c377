# Placement by speed

**Problem.** Placement looked only at load. In a lightly loaded pool of unequal servers, 28 to 30% of the short replies ran
on the slow ones. And [at ten times the peak](ten-times-the-peak.md), 52% of the slowest short replies waited for a machine
whose host withheld CPU time for 0.1 to 2 s, while new requests kept going there.

**Design.** The cell gives each server a *delay*, which is 0 within a dead band. The scheduler selects a server as before,
and looks for a better one only if that has a delay. That search takes 1 µs with 300 servers. On equal servers the simulator's
output is unchanged for `burst`, `mixed`, `production`, `agents`, `agents-burst` and `shared-prefix`.

## Slow tokens

Figures are from `lengthwise simulate --workload steady --scale 0.05 --slow-servers 0.5`, seed 1, with the flags shown.

| Short replies on slow servers | Before | After |
| --- | --: | --: |
| `--load-factor 0.1` | 30% | 2.0% |
| `--load-factor 0.3` | 28% | 1.8% |
| The same with `--server-model caching` | 30% | 1.9% |
| The same with `--batch-slowdown 1`, where the busy fast servers are barely 1.5 times faster | 28% | 17% |
| The same with `--workload production` | 29% | 6.4% |
| `--workload burst --scale 0.1 --servers 100 --slow-servers 0.25` | 5.7% | 4.0% |

The remaining 2% measure the slow servers again. That is a share of the requests, because a timer would send a large part
of a light load there.

The delay is also a term of the prefix cache's cost model. These runs have `--scale 0.02 --load-factor 0.2`:

| The delay applies to | `agents`: on slow servers; tokens a second; repeated prefill | `shared-prefix` |
| --- | --- | --- |
| No request | 42%; 1,565; 0.5% | 38%; 1,616; 2.5% |
| Every request | 24%; 1,649; 4.3% | 8%; 1,797; 5.1% |
| A request that is not mostly cached there (chosen) | 35%; 1,605; 0.6% | 30%; 1,672; 2.6% |

Moving cached conversations gives more throughput, but breaks the guard of 3%, and raised the p99 wait of `agents` from 1.1 to 1.5 s.

**The price.** Fast servers fill, and their conversations then wait for them. In `production` at load factor 0.3, the p99 wait
stays 0, but the p99.9 rises from 0.13 to 2.9 s, and the cached input falls from 77 to 74%. Two remedies failed. Forbidding a
wait that only the delay justifies changed nothing. Leaving an eighth or a quarter of each fast server to its conversations
left 2.2 to 2.4 s, and sent 12 or 16% to slow servers.

**A side effect.** The `slow_server` finding took up to 40 s in its test, because an avoided server's few tokens were outweighed
by its busy past. Its history now weights time instead of tokens, and the test takes as long as without placement by speed.

## Stalls

The evidence is a progress report without a due token, so heartbeats include unchanged counts. The time to the first token
was not used: as a cell sees it, it includes the leader's commit, and each leader has its own home servers.

These runs had 3 replicas and 96 servers in 8 processes on 3 cores, with the steady trace. About every 2 s, SIGSTOP held one
process for 0.1 to 2 s. Figures are the short p99 wait in ms for seeds 1 to 3. It is 23 to 35 ms without stalls.

| Rule | Always the same process | A random process |
| --- | --- | --- |
| None | 571, 903, 878 | 356, 208 |
| Memory of 10 s; any pending prefill excuses a silence | 531 | 198 |
| Memory of 30 s; only a long prefill does | 32, 385 | 296, 231 |
| The same, but a delay under 500 ms moves a request only to a home server | 31, 779, 48 | 207 |

- **The gain is the memory's.** Detection takes 0.2 to 0.4 s, and the requests that precede it have the longest waits.
- **A short memory did harm.** A stalled server loses its replies, so it was the emptiest when the memory ended, and got three times its share.
- **Wrong guess: any other server will do.** The third rule lost on separate machines. We suspect the new links to servers away
  from home, which led to the fourth rule.

Those runs had the steady trace at ten times the peak, on 32 machines with 250 servers each. Each series alternated two builds.

| Series | Build | Short p99 wait, ms | p99 from leader to server and back, ms | Packets of a server's machine |
| --- | --- | --- | --- | --- |
| 1 | Before | 65, 83, 133 | 36, 38, 98 | 4,560; 4,200; 4,330 |
| 1 | Third rule | 125, 116, 265 | 84, 86, 121 | 4,780; 5,270; 5,340 |
| 2 | Before | 149, 200, 133 | 130, 73, 62 | 4,250; 4,760; 4,570 |
| 2 | Fourth rule (chosen) | 129, 103, 92 | 82, 47, 66 | 5,510; 4,140; 4,160 |

The fourth rule won all three pairs. But the earlier build ranged from 65 to 200 ms over both series, so **that gain is within
the noise of the hosts.**

## Data-parallel ranks

This is not built. vLLM and SGLang both read `X-Data-Parallel-Rank`, and vLLM rejects a rank that it does not have.
Hashing a conversation to a rank would replace the engine's balancing, and overfill ranks while the server has free slots.
Each rank would have to be a server of the catalog, with its own slots, KV budget and cache.
