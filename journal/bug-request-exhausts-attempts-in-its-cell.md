# A request used all its attempts on its cell's only suitable server

**Found by** a model-run test of the core.

**Symptom.** Each of two cells had one server with enough context. One passed `/health` and cut every stream. Its request
ran there five times and ended in `attempts_exhausted`, while the other was idle.

**Cause.** A cell only distrusts the server of a failed attempt, and grants it again if it has no other. It therefore
never reported the request as one that it cannot run.

**Fix.** After the second consecutive failure on one server, the leader tries the other cells.

**Cost.** If no other cell can run the request, it returns without its backoff. With `max_attempts` of 2 or less, the
move comes too late.

**Test.** `TestRequestLeavesCellWhoseOnlySuitableServerFails`.
