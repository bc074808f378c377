# The simulation's expiry check gave up before its 410 arrived

**Found by:** a model-run sweep of simulation seeds (seeds 7900, 8159 and 8521).

**Symptom:** the check reported that a result had not expired, although it had.

**Cause:** the simulation was wrong. Each call had 1 s, and a 410 takes 1.3 to 5 s on links of 300 ms. No promise bounds
that call at 1 s.

**Fix:** a call has 6 s. The deadline for the expiry is unchanged, and the check now also judges the answers that it
used to abandon.

**Test:** the three seeds of `TestFaultSchedules`.
