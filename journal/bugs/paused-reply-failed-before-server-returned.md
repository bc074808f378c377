# Paused replies failed although their continuing server was about to return

**Found by** a model-run test of an earlier fix, on real processes. It was a regression of that fix.

**Symptom.** One of two servers continued replies. After an outage of both for 70 s, 6 of 6 replies ended in
`continuation_unsupported` because the other returned 4 s earlier. A drain of the continuing server failed the paused replies.

**Cause.** The cell waited only `max_pause` for a server that was down, and not at all for a drained one.

**Fix.** That limit is undone, and so is the rule that ended a reply when one server failed to continue it twice. The
executor requeues the reply while a listed server may continue it. A first fix, an unlimited wait in the cell, caused
`text-reply-waited-for-dead-server.md`.

**Test.** `TestPausedReplyWaitsForReturnOfOnlyContinuingServer`.

**Cost.** If the server does not return, the error comes only at `resume_timeout`. Until then the retries block slots, which is
the open part of `paused-without-continuing-server.md`.
