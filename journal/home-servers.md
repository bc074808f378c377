# Home servers

**Problem.** A sidecar sends one packet per leader and tick, and with 20 leaders a server's 13 streams belonged to about ten. Latency on
separate machines follows the packets per replica. [connection-placement.md](connection-placement.md) had set fixed subsets aside, because a busy leader
would overflow its own. Shards get equal shares of the requests, however, so a subset per shard does not.

Figures are leaders per server, from `lengthwise simulate --workload burst --scale 0.25` with a temporary counter, seed 1.

| Rule | Before the burst | In and after it | Report p99 slowdown |
| --- | --: | --: | --: |
| The least-loaded server | 9.5 | 11 | 2.00 |
| A home server, up to 2 slots above the mean | 1.0 | 3.2 to 5.2 | 1.99 |
| Up to 3 slots | 1.0 | 3.0 to 5.3 | 2.00 |
| 2 slots, and a victim away from home ranks e^0.5 times worse (chosen) | 1.0 | 2.7 to 3.6 | 2.01 |
| e times worse | 1.0 | 2.6 to 3.1 | 2.03; up to 0.09 more on 4 servers |

Before the burst a server runs 10 to 14 replies instead of 12 or 13. With leases, in
`go test -v -run MeasureScale ./internal/scheduling/cellservice -scale-cells 2`, it is 1.1 leaders instead of 9.5. A request dials 0.11 times,
as with the list of idle connections that this replaces. In a full pool it dials 0.8 times, against 0.34 with that list, which is the price.

**Wrong guess:** on plain servers the prefix cache's cost model is inactive. Traffic without hits never refutes the assumed gain, so it
placed every request and left 5.9 leaders per server. A request without a cached prefix now uses that model only for a long prefill and a measured gain.

A preference for the leader's zone had been added on its own. Sorting servers and shards by zone gives the same, so it was removed.
