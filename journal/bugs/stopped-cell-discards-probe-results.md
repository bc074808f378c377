# A stopping cell made every replica forget a server's probe result

**Found by** `TestRestartedReplicasKnowWhichServersFailedProbe`, which failed in 5 of 480 runs.

**Symptom.** After a rolling restart, a reply was paused on a server that had failed the probe, and stayed paused.

**Cause.** A cell that moves to another replica cancels its health checks. A check that was still connecting counted as a
server that is down, after which all replicas discard what they know about that server.

**Fix.** A cancelled check reports nothing about its server.

**Test.** The same test, repeated. No test forces that order of events.
