# `servers_needed` rises when the servers slow down

**Found by** a model-run test of the dashboard.

**Symptom.** A slowdown by 20 raised the figure to 61 for a pool of 8 servers.

**Refuted.** The documented figure is `ceil(offered load / 0.8 / slots per server)`, and the offered load uses the
servers' current speed. Slower servers hold each slot for longer. In the simulation, with 4 slots per server, a slowdown
by 4 raised the estimated load from 19.5 to 106.3 slots, and the figure from 7 to 34. Both match the formula. The load
is an estimate, which here rose by a factor of 5.4. The diagnosis names the slowdown.

**Test.** `TestNeededServerCountFollowsOfferedLoadInSlowdown`.
