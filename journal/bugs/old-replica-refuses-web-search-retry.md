# A replica of f307751 refuses the retry of a Response with `web_search` (open)

**Found by:** a model-run test of the operator's tools.

**Symptom:** during an upgrade from f307751 or after its rollback, a keyed retry gets 400 instead of its result.

**Cause:** that release parses a body before it looks up the key, and knows neither `web_search` nor `additional_tools`.

**Fix:** none. The old binary cannot change. Refusing both until the upgrade is finalized would break Codex on every
unfinalized cluster of 51a94f1, which is worse.

**Test:** the expected failure `TestRetryWithWebSearchReachesAnOldReplicaDuringUpgrade`, which CI's upgrade step runs.
