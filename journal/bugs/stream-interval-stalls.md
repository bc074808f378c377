# `stream_interval` caused false stalls

**Found by** a model-run test of the clients and engines.

**Symptom.** With 64 tokens of 50 ms in a chunk, every long reply was aborted twice, and healthy servers were ejected.

**Cause.** The detector expected a silence of one token interval.

**Fix.** It expects one for each token of a chunk, and allows the next longer timeout until it has measured a client's
tokens. A hang of such a reply is found correspondingly later.

**Tests.** `TestStallTimeoutAllowsForStreamInterval`.
