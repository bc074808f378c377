# Committing tokens before delivery

## Problem

Servers are not deterministic, so after a crash a successor can know what the client saw only if every delivered token is in the
log. At the reference load that is 337,000 tokens a second through a 20-voter log, and a first token needs two commits: the
request's and its own.

## Options

| Option | Result |
| --- | --- |
| Deliver first, commit later | A leader crash repeats or splices text. `test/mutation` builds this variant, and `check` fails it on promise 2. |
| Dispatch while the acceptance commits | Saves one commit, but a retry at a new leader could start a second generation. Not built. Only the TCP handshake overlaps the commit; its gain was not measured alone. |
| One proposal per token | 38 messages per token with 20 voters. Not built. |
| **Batches per shard, with urgent records** | Chosen. Acceptances, first tokens and attempt changes are proposed at once; other tokens ride on the next proposal. |

Every replica handles every proposal, so the cost grows with the proposal rate of the whole cluster. Urgent proposals therefore share a
cluster-wide budget. Past it, an urgent record waits for the next batch, 10 ms at most.

## The budget

20 replicas on separate 4-core VMs at the reference load (steady mix, 45 s measured, one run each, on the same VMs). Coalescing
was off in both, by the bug described in [scale.md](scale.md), so the network was more loaded than it is now:

| Variant | Cores on three replicas | Loaded round trip p50 | Short added wait p50 / p99 |
| --- | --- | --- | --- |
| 3,000 a second | 1.67, 1.45, 1.40 | 9 to 12 ms | 155 ms / 2.5 s |
| 1,000 a second, and results share the sweep's proposal | 1.60, 1.23, 1.05 | 5 ms | 75 ms / 0.34 s |

Wrong guess: that immediate proposals buy latency. On this network they cost it, because each is 38 packets through tunnels that were
near their limit. The busiest replica retransmitted 145,800 segments in the first run and 7,750 in the second.

Letting results share the sweep's proposal was also timed alone, with 5 replicas on one 8-core VM. CPU µs per token without and with it,
on four VMs: 77 and 71, 84 and 78, 72 and 83, 75 and 73. That is within the noise. It stayed because it leaves the budget to first tokens.

## Fencing

The committed proposals of a term are a prefix of those made, and every record names its attempt. One goroutine per request proposes
its records and reads the committed state before each step, so a new leader and a preempted request take the same path.

The first version called a request started once its attempt was committed. The cluster simulation showed that an attempt which never
reached a server then escaped `max_wait` ([cluster-simulation.md](cluster-simulation.md)).
