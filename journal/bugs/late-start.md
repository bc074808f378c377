# An abandoned attempt reached its server late

**Found by** the fault tests, 3 to 6 times in each run, and repeated by a model-run test on real processes.

**Symptom.** A sidecar that resumed after a pause started requests that had already completed on another server.

**Cause.** A `Start` had no maximum age. The sidecar read it from its socket after the leader had given the attempt up. A
paused leader likewise learned of an attempt's commit, and dispatched it, after its successor had replaced it.

**Fix.** A sidecar's reports carry its monotonic clock, and each call echoes the last value. The sidecar runs an attempt only
after a call that this shows to be at most 300 ms old, and otherwise asks the leader for another. A leader whose record took
over 700 ms to commit confirms its leadership before it dispatches. A deadline in the `Start` was not chosen, because the
offset between two clocks drifts while a link is idle.

**Cost.** A start on an idle link takes one more round trip, and so does a start after a slow commit. A pause between the
check and the write to the server, or a delay of those bytes themselves, cannot be excluded without the server's help.

**Tests.** `TestStartThatItsLeaderHasGivenUpNeverReachesTheEngine` and
`TestDelayedLeaderDoesNotDispatchAttemptThatItsSuccessorHasReplaced`.
