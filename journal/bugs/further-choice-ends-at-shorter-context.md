# One of several choices ended at a shorter context

**Found by** a model-run test of the core.

**Symptom.** An unstreamed request with `n: 2` fell back to a server with a context of 1,000 tokens while the one with
32,768 was full. Its second choice ended in `length` after 980 of 1,500 tokens. Commit 51a94f1 has no such fallback.

**Cause.** The test for a full context read only the finish reason of choice 0, and took the average length of the
choices for the length of each.

**Fix.** A runner considers the finish reason of every choice, and bounds the longest choice by the total and the token
limit. A request with several choices no longer falls back, because a sidecar of commit 51a94f1 reports neither.

**Cost.** Without `max_tokens`, such a request can get 429 while the servers with the longest context are full or down. On a
shorter context, a choice that a server's own token limit ends can cause one more attempt, on the longest.

**Tests.** `TestAnyChoiceCanFillContext` and `TestSeveralChoicesDoNotFallBackToShorterContext`.
