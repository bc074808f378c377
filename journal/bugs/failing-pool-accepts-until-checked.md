# A pool that begins to fail accepts requests until its check concludes (open)

**Found by** a model's reading of the documented limits.

**Symptom.** When all servers pass `/health` but begin to fail every generation, requests are accepted for a few more
seconds, and end in `start_timeout` or `attempts_exhausted`. If the servers hang or answer 503, that lasts about 25 s.

**Cause.** The cell refuses only once the gateway's own prompt has failed too (failing-pool-keeps-accepting.md).

**Not fixed.** No fix was built. Refusing at the first failures would let one caller's prompts close the pool, and a shorter
timeout would take a long prefill for a hang.

**Test.** `TestPoolThatBeginsToFailAcceptsNoRequest` is expected to fail, for status 500, for 503 and for a hang.
