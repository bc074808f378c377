# A pool that failed every generation kept accepting requests

**Found by** a model's reading of the documented limits.

**Symptom.** All servers passed `/health` and answered every generation with 500, or with 401 after a change of their
key. Every request was accepted and then failed, for as long as the fault lasted.

**Cause.** A breaker opens only when a failed request succeeds on another server, so that bad prompts eject nothing. With
no good server, that evidence never comes.

**Fix.** When no server in service is free of failures, the health check of one that has failed for 2 s also asks for one
token of the gateway's own prompt. An error on both endpoints makes the server `down` until such a check passes. Counting
the failures of distinct requests was rejected, because one caller's prompts could then close the pool. The cost is up
to two small requests per check of a failing server. A new cell needs the same 2 s of failures again.

**Hung servers.** A timeout of 2 s is no evidence, because a healthy engine in a long prefill is as silent. So the
generation is now a check of its own, beside the health check, and waits 20 s. A server that is silent or busy for that
long gets no further attempt, whatever the reason, since none could start in time. It becomes `down` only once its
attempts have ended, because that state would shorten their timeouts. Any token returns it to service. Later checks wait
for 200 s, so that a slow engine can return too, and send a further request every 2 s in case the first is lost.

**Tests.** `TestPoolThatFailsEveryGenerationRefusesUntilItRecovers`, `TestRequestsThatFailEverywhereLeavePoolInService`,
`TestPoolOfHungServersRefuses` and `TestPoolThatGeneratesNothingRefusesUntilItRecovers`.
