# A restart of all replicas pinned reasoning replies

**Found by:** simulation seed 40100.

**Symptom:** After a power loss of the whole cluster, a reasoning reply ended in `server_lost` when one replica failed 7
s later, although its pool continues reasoning.

**Cause:** An inherited request without output waited at most 2 s for the initial probe, and reasoning that starts
before the probe has verified it is pinned. On vLLM at 30 ms a token the probe takes 2.8 s, mostly for the default
penalties, and its result for reasoning was used only at its end.

**Fix:** While the initial probe is pending, the first server that passes the probe of reasoning decides for new
attempts on all replicas and sidecars. Until then, an inherited request waits for up to half of its remaining
`max_wait`. Concluding the whole profile early was tried first, and set aside because resumed replies would then have
skipped the probe of penalties.

On slow servers, an inherited request can start up to 3 s later with the default `max_wait`. If the probe is slower
still, the request starts pinned, because waiting longer would end it in `start_timeout`.

**Test:** `TestReasoningThatIsInheritedDuringSlowProbeIsContinued`.
