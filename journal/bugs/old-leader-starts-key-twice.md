# A leader of f307751 can start one key twice (open)

**Found by:** a model-run [check of the promises](../promise-check.md).

**Symptom:** During an upgrade from f307751, that release's leader crashes while it stores a request. The retry with the
same `Idempotency-Key` starts a second generation under another ID.

**Cause:** That release sends a request to its server before a majority has stored it. Later releases commit first.

**No fix is possible.** The old leader dispatches without a message to any other replica, so its successor cannot know
of the first generation. The bug ends with the upgrade of the last old replica.

**Test:** `TestOldLeaderStartsNoKeyTwiceDuringUpgrade` is expected to fail with the real old binary. With the current
binary in its place, no server receives the uncommitted request.
