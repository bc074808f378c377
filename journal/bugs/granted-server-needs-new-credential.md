# A rolling restart onto servers with a new credential failed requests

**Found by:** a model-run test of the operator's tools on real processes.

**Symptom:** three replicas restarted 15 s apart with new servers and either a new pool key or the first sidecar secret.
65 of 247 accepted requests ended in `upstream_authentication_failed`, or 50 of 286 in `start_timeout`.

**Cause:** a cell grants the servers of its host's file, and each leader contacts them with its own credential. The
check for isolation sampled only the replica's own servers, which it reached.

**Fix:**

- A leader also samples the granted servers that it does not list. If most fail although the cell's host reaches them,
  it gives up its shards until that ends or the cell moves. It stays ready, because an unready replica blocks a rollout.
- If two hosts each lack the other's credential, the one with the lower name keeps its shards. The reply to a sample has
  a new field for that, which older replicas ignore. No test depends on this rule: in the simulation one host notices
  first.
- An unlisted server's rejection of the key or path is never confirmed, so the request waits for the next leader.

Four runs on real processes then completed all of 968 requests.

**Test:** `TestRollingRestartOntoServersWithNewCredentialFailsNoRequest`.

**Cost:** during such a rollout one replica may lead all shards, and the first requests of a leader wait for the transfer.

The rejections of an unlisted server do not count toward `maxRejectionCount`. If no leader has its key, the backoff and
`max_wait` bound them: a request ends with that rejection after 7 attempts (`TestKeyRejectionsOfUnlistedServerEndByMaxWait`).
