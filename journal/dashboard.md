# Dashboard and demo

All figures are from a shared 32-core machine with a load average above 100, so small differences mean nothing.

## A slot map for 8 and for 8,000 servers

8,000 servers have 128,000 slots, and the panel has about 460,000 pixels. A DOM node per server was not tried; the map is one canvas.

| Drawing at 8,000 servers | Script time per update (7 updates) | Appearance |
| --- | --- | --- |
| A 6 px square per server, filled by share | 24 to 42 ms | Blue and orange noise. A free slot rounds to 0 px. 200 dead servers are a thin line |
| A 1 × 48 px bar per server, in 6 rows | 25 to 35 ms | Reads as an area chart. A slot is 3 px. 200 dead servers are a block |

The wrong guess was that square tiles, which look fine when empty, stay readable when full. Only a screenshot of a full pool showed it.
The bars stayed ("Draw large pools as one bar per server"), with a triangle under each dead server so that one in 8,000 is visible.
Small pools keep a labelled square per slot. "Down" differs from the other colours in luminance, checked with Chromium's deuteranopia emulation.

## The verdict cannot rely on latency alone

A request's length class is known only when it ends. A fully blocked queue therefore yields no samples, and a pool that refuses nearly
everything yields excellent ones. The verdict checks the majority, the usable slots and the refusals first, and treats a queue without samples as critical.

The first timeline also misled: it explained 126 ms of a request that the list beside it showed at 331 ms. A timeline is recorded by the shard
leader and starts at acceptance, so it lacks routing, commits and delivery. The explanation now states that difference.

That sentence appeared only for a request in the list of the slowest, so a lookup by ID still hid 0.8 s of failover. The request now
stores the time of its receipt, and the timeline starts there. The ID's own time would have cost no storage, but it follows the upload.

Latency also stayed green with 6 of 7 servers down and little load. Taking the worst finding's colour was rejected, because one of 800
servers is always down. The headline now changes above 10% failed servers, as the alert does, and for any replica that is not ready.

Time series live in the tab. Keeping them on the replicas would show the minutes before the page was opened, but would add per-second histograms to
every peer report, and Prometheus already has that history.

## Sizing the demo for two cores

Both clusters run at the same time, so that they see the same machine and both dashboards are live. The longest report takes 240 simulated
seconds after 300 s of arrivals, so one minute needs a time scale of at least 10.

| Servers, time scale | Cores | Round | CPU time | Short p99 added wait, FCFS | Lengthwise |
| --- | --- | --- | --- | --- | --- |
| 3, 15 | 32 | 40 s | 111 s | 6.56 s | 81 ms |
| 3, 15 | 2 | 40 s | 72 s | 6.79 s | 293 ms |
| 2, 12 (seeds 1, 2, 3) | 2 | 49 s mean | 79 s mean | 5.75, 13.22, 8.66 s | 149, 184, 165 ms |

The last row is the default. Halving the token rate was expected to halve the CPU use, but lowered it only from 1.8 to 1.6 cores; this was not profiled.
