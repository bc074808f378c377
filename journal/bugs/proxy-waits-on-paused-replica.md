# The proxy waited without a bound on paused replicas

**Found by:** a model-run test of the clients and connectors.

**Symptom:** with its only replica paused, an accepted non-streaming call never ended. With three paused, it took 36 s
at a `--retry-timeout` of 3 s.

**Cause:** the proxy left a silent replica only if another answered, and read the call's deadline only between attempts.

**Fix:** the monitor also ends the attempt of a silent replica at the call's deadline. After a long wait, that deadline
counts from the replica's last data. The wait that counts as progress is now a sixth of the timeout, instead of 10 s, so
that a short timeout still allows a failover.

**Test:** `TestRetryTimeoutBoundsCallOnPausedReplicas`.
