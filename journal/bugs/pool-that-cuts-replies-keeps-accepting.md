# A pool that cut every reply kept accepting requests

**Found by:** a model-run test of the health checks.

**Symptom:** if all servers broke each stream after two tokens, requests were still accepted, and ended in
`attempts_exhausted`. If all answered 503, some were accepted and ended in `start_timeout`.

**Cause:** the generation check asked for one token, which the former servers deliver, and took 503 as no evidence.

**Fix:** the check asks for more tokens than the failed attempts produced. If it fails on every server, the cell refuses
new requests. A first version marked the servers `down` at once, which left accepted replies paused although they could
have completed in several attempts, so the servers now keep running those. 503 for 20 s counts like a hang
(failing-pool-keeps-accepting.md). As for the breaker, an attempt that gets beyond 64 tokens shows that its server
works.

**Test:** `TestPoolThatCutsEveryReplyRefuses` and `TestPoolThatGeneratesNothingRefusesUntilItRecovers`.
`TestRequestsThatFailEverywhereLeavePoolInService` modelled bad prompts with this very fault, and now cuts only the
replies to those prompts.
