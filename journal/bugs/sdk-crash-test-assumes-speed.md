# The SDK crash test assumed a fast client

**Found by** CI, in which `test_transports_survive_gateway_crash` once received a request that was created 1.6 s after
the kill.

**Cause.** The request did run a second time. The test's replies take 3 s, and a slow Python process needs over 2 s to
open its last two streams. The two unstreamed replies then end within a second of the kill, before the SDK's retries
arrive. A retry without a key [cannot take a finished reply](keyless-retry-after-silent-replica.md) of a failed
replica. That known issue stays open, with `TestKeylessRetryAttachesToFinishedRequestOfPausedReplica`.

On one core beside two busy loops, four of four runs failed. The servers' logs had six or seven requests instead of five,
and the first replies had ended 0.2 to 1.0 s after the kill.

**Fix.** The test is meant to check a crash during the replies, so it now establishes that state. The servers run 20
times slower until the retries are sent and every shard has a new leader, and the kill waits until every request has
reached a server. The Node test, which slept for 1 s, does the same, and `conformance.py` slows the servers too. All
earlier assertions remain, and the servers' logs must now have exactly one request for each call.
