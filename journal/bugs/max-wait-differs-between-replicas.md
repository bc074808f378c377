# A change of max_wait failed accepted requests, or extended their deadlines

**Found by** a model-run test of the operator's tools.

**Symptom.** While the replicas' files had different values of `max_wait`, a quarter of the accepted requests of an
overloaded pool ended in `start_timeout`. Raising the bound also let requests that were already queued start late.

**Cause.** The cell admitted by its host's bound, and the leader enforced its own, or the current one if that was greater.

**Fix.** The admission carries the cell's bound, and the leader stores and enforces only that. It sends the stored bound to
every later cell, which schedules the request by no greater one. With a cell of the previous release, the leader stores
its own bound as before.

**Tests.** `TestReplicasWithDifferentMaxWaitDropNoRequest` and `TestRaisedMaxWaitDoesNotExtendDeadlineOfAcceptedRequest`.
