# A request used all its attempts on its cell's only suitable server

**Found by** a model-run test of the core.

**Symptom.** Each of two cells had one server with enough context. One passed `/health` and cut every stream. Its request
ran there five times and ended in `attempts_exhausted`, while the other was idle.

**Cause.** A cell only distrusts the server of a failed attempt, and grants it again if it has no other. It therefore
never reported the request as one that it cannot run.

**Attempt, undone.** After the second consecutive failure on one server, the leader tried the other cells. That fixed this
case. A model-run test of the change then failed replies after a fault of only 2.5 s, which is more common: they waited
in a cell whose only suitable server was full, or came back without their backoff and used five attempts in a second. A
leader does not know whether another cell can start a particular request.

**Open.** `TestRequestLeavesCellWhoseOnlySuitableServerFails` is expected to fail.
