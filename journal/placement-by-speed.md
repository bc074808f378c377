# Placement by speed

**Problem.** Placement looked only at load. In a lightly loaded pool of unequal servers, 28 to 30% of the short replies ran
on the slow ones. And [at ten times the peak](ten-times-the-peak.md), 52% of the slowest short replies waited for a machine
whose host withheld CPU time for 0.1 to 2 s, while new requests kept going there.

**Design.** The cell gives each server a *delay*, which is 0 within a dead band. It comes from slow tokens, a current stall
and recent stalls. The scheduler selects a server as before, and looks for a better one only if that has a delay.
