# A reply behind an old sidecar ended at a shorter context

**Found by** a model's reading of the fallback to shorter contexts (longest-context-cell-takes-all-requests.md).

**Symptom.** Behind a sidecar of commit 51a94f1, a reply of 600 tokens ended in `length` after 390 on a server with a
context of 400, although another server had 4,000. Behind an upgraded sidecar it completes.

**Cause.** The sidecar parses the reply, and that release does not report that the context is full.

**Fix.** A runner now states that it has checked the context. Without that statement, the leader applies the same rule to
the reply's usage and the length that the cell has reported. Excluding such sidecars from the fallback would not have covered
a prompt that is larger than its estimate. A leader of commit 51a94f1 still takes every `length` for a result.

**Test.** `TestOldSidecarTruncatesNoReplyOnShorterContext`, which the CI step `upgrade-sidecars` runs with that release.
