# Stopping all replicas hung their open streams

**Found by** a model-run test that sent SIGTERM to three replicas, a second apart.

**Symptom.** The streams got no token for 9 minutes, and each request had thousands of attempts.

**Cause.** Once a replica had given away its shards, its runner refused every start. When the successor exited, the
replica led again, and its own runner refused its attempts in a loop.

**Fix.** A replica's runner takes starts until the exit. It still hands long replies to a remote leader. The condition for
the exit is evaluated last and repeatedly, because leadership can return.

**Test.** `TestDrainingReplicasThatLeadAgainFinishTheirStreams`.
