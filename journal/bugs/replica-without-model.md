# One replica without a model failed or stranded its requests

**Found by** a model's reading of the documented limits, and a model-run test of the operator's tools.

**Symptom.** A replica restarted without a model and took its shards back. It ended that model's requests in
`model_removed`, although its peers could run them. If it hosted the model's cell, the paused requests of the other shards
never ended.

**Cause.** One replica's file decided for the cluster, and leadership did not depend on it.

**Fix.** A replica is ineligible for leadership while any shard has a live request of a model that it lacks. If it leads
nevertheless, it leaves those requests alone for 30 s, and only then ends them in `model_removed`.

**Cost.** If no replica has the model, the error comes 30 s later.

**Tests.** `TestReplicaWithoutModelLeavesItsRequestsToPeers` and `TestRequestOfModelThatNoReplicaHasEnds`.
