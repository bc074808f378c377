# A replica that llama.cpp or nginx rejected kept its shards

**Found by** a model-run test of the operator's tools.

**Symptom.** One of three replicas had an outdated pool key on llama.cpp, or a client certificate that nginx rejects. A
third of the accepted requests ended in `upstream_authentication_failed` or in nginx's 400, and `status --check`
passed. If that replica hosted the cell, the whole pool was down.

**Cause.** The sample that detects isolation knew only 401 and 403 from `/v1/models` as a rejection. llama.cpp serves
that path without a key, and nginx completes the handshake and answers 400 on every path.

**Fix.** On llama.cpp the sample also reads `/props`, which needs the key. A client error from both `/v1/models` and
`/health` counts as a rejection too. A server that merely lacks the listing stays accessible, because a server that fails
the sample on every replica can show no replica's lost route.

The first version took any 401 or 403 from `/props` for a rejected key. A model-run test of the fix showed that a proxy
which denies that path then kept upgraded replicas unready. Only llama.cpp's own `authentication_error` counts now.

**Cost.** A sample of a llama.cpp server takes two calls instead of one.

**Test.** `TestIsAccessible`. `TestReplicaWithRejectedPoolKeyGivesUpItsShards` shows what follows from a rejection.
