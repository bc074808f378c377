# Telemetry

## Problem

An operator needs first-token time by true reply length for the whole cluster, from any replica, for under 3% of the CPU. Percentiles
of single replicas cannot be combined, and a reply's length is unknown until it ends.

## Choices

Only the chosen designs were built. The others were rejected by reasoning.

| question | chosen | rejected |
| --- | --- | --- |
| Source of first-token time | The replica that served the call | The log. Every replica has it, but its times start after admission and omit the commits, which are most of the gateway's own latency. |
| Source of outcomes | The log, at the shard's leader | Calls. A background request has none at its end, and a retried one has several. |
| Merging | Histograms with 16 buckets per octave, in 61 one-second slots | Prometheus' buckets. Between 100 and 125 ms they cannot show 10 ms added to a 100 ms prefill. |
| Distribution | Pull on demand, cached for 0.9 s | Gossip, which costs 380 messages a second on 20 replicas while nobody looks. |
| Spans | Built at the end from the replicated summary, with IDs derived from the request ID | Live spans. A crashed leader would lose the very spans that explain the wait, and orphan the server's. |

The price is that a long reply is reported minutes after its first token. The slot, queue and pause gauges are current.

A replayed result has a first-token time near zero, so retries would flatter the figure. The receiving replica creates the ID, and an
ID that is older than the call identifies a retry without any extra state.

## Measurements

On a shared 32-core virtual machine with a load average of 200 to 430. Wall-clock benchmarks were useless there: the status benchmark
read 45 to 214 ms. These figures are the process's CPU time divided by a fixed iteration count, three runs each.

| work | cost |
| --- | --- |
| Windows and metrics, per request | 1.7–1.9 µs, 1 allocation |
| The same with tracing (five spans, no export) | 38–40 µs, 102 allocations |
| Status of 8,000 servers, peer encoding included | 35–39 ms; 366 KB, or 35 KB with gzip |
| Recording, polling and scraping in `burst`, scale 0.1, 5 replicas (`scripts/measure-monitoring-cost`) | 0.83%, 0.54% and 0.65% of the profile |

Peers send JSON. At 8,000 servers that is 4% of one core while a dashboard is open, so a binary format was not worth having.
