# A new cell sent a request back to the server that failed it

**Found by** simulation seed 20203, in 3 of 948 runs.

**Symptom.** A request ended in `attempts_exhausted` beside healthy servers, while one server cut its streams and the cell
moved twice in 2 s. With `max_attempts: 2`, one move is enough.

**Cause.** Only the cell knows which server has failed a request, and the request's backoff. A new cell inherits the
servers that are down or ejected, but no failure that has not yet led to an ejection. The request's count of failures is
in the log, and stays.

**Fix.** A reservation carries the server of its last attempt if that failed, and a new leader reads it from the log. Every
cell that adopts the request avoids that server, also after a move between cells. A cell of commit 51a94f1 ignores the field.

**Tests.** `TestRetryAvoidsFaultyServerInNewCell`. `TestRetryAvoidsFaultyServerInSameCell` is the same case without the move.
