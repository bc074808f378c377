# CPU overload over TLS gave 503 instead of 429

**Found by:** a model's reading of the manual. A model-run test then showed it with 6,000 clients on three replicas that
shared one core.

**Symptom:** 400 to 2,800 submissions of each run got 503, and health checks timed out.

**Cause:** only a waiting submission made the gate pace new calls. A burst of TLS handshakes filled the run queue before
any submission arrived, so heartbeats were late, and the replicas lost their leaders for about 2 s. Below TLS, the
pacing also could not tell a health check from a submission.

**Fix:** handshakes are always paced, which bounds a replica at about 9,000 a second. Calls over TLS are classified
after their headers are parsed. Pacing alone removed the 503s, but up to 2,300 handshakes then timed out, because the
newest call always went first. The queue is now served from both ends. Five of six runs then had only 200 and 429. In
the sixth, on a busy machine, 91 connections were closed. Without TLS, three times the capacity still completes 72% of
it (one run).

No order helps once the handshakes or refusals alone need more CPU time than a client waits. That case stays open.
The run with 6,000 clients is near that limit. On an idle machine, connections were reset in one of six runs of commit
dbe2da9 and in none of six of 1367318. On a loaded machine that happened in none of three and in two of three runs.

**Test:** `TestHandshakesArePacedBeforeAnySubmission`, `TestBurstOfHandshakesDoesNotDelayHeartbeats` and
`TestClientsThatRetryAtOnceStarveNobody`. `TestHandshakesBeyondTheCPUEndInTime` is expected to fail.
