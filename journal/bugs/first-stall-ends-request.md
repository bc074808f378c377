# One hung prefill ended a request in `start_timeout`

**Found by** a model-run test on real processes.

**Symptom.** A prompt of 22,000 tokens hung on one of four working servers, and failed without a retry. So did a restarted
unstreamed reply.

**Cause.** A request that is 200 s overdue counts as proof of an unresponsive pool. That rule is meant for repeated stalls on one
server, but the limit of a single attempt can reach it.

**Fix.** The rule applies only if the request has stalled on that server before.

A runner that had seen only tiny prompts found such a hang much later; see hung-prefill-after-tiny-prompts.md.

**Tests.** The two cases of `TestHangIsDetected` from "first stall of a large prompt".
