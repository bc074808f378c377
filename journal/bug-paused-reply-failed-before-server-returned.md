# Paused replies failed although their continuing server was about to return

**Found by** a model-run test of an earlier fix, on real processes. It was a regression of that fix.

**Symptom.** One of two servers continued replies. After an outage of both for 70 s, 6 of 6 replies ended in
`continuation_unsupported` because the other returned 4 s earlier. A drain of the continuing server failed the paused replies.

**Cause.** The cell waited only `max_pause` for a server that was down, and not at all for a drained one.

**Fix.** The cell waits for a listed server that is down or drained, and grants such replies no other slot meanwhile. An
ejected server keeps the limit of `max_pause`: without it, its trials took the replies and new requests got 429 for minutes.

**Tests.** `TestPausedReplyWaitsForReturnOfOnlyContinuingServer`. `TestNoReplyStaysPausedWithoutContinuingServer` now expects
`resume_timeout` and a free slot after a drain or a crash.

**Cost.** If the server does not return, the error comes late: after about 20 and 50 minutes in the simulation of a drain and a crash.
