# A server with a short context truncated a reply, which was reported as completed

**Found by:** model-run tests of failovers and restarts among servers with different context lengths.

**Symptom:** A reply that fitted the longest context ended with `length` after a few tokens. After one slow
`/v1/models`, valid prompts also got `context_length_exceeded` for the life of a cell.

**Cause:** One server's overflow was the reply's result, and only placement kept replies off the short servers.
Placement estimates the prompt's size, a new cell granted slots before it had read any length, and a failed listing
counted as one without a length.

**Fix:** A grant now tells whether another server may have a longer context. On such a server neither an overflow nor a
`length` before the client's limit is a result: the request is placed again, on the longest context only, and waits up
to 60 s for missing listings. A cell repeats a failed listing with each check, and passes its lengths to its successor.
Exact prompt sizes alone would not do, because a new leader does not know them. The cost is one more attempt for such a
reply, which waits while all of the longest servers are down.

**Test:** `TestReplyThatExceedsShortContextWaitsForLongest` and `TestJobThatNeedsLongestContextAwaitsFailedListing`.

A first version took every `length` before the client's limit for a full context, so it continued replies past a
server's own token limit. The runner now compares the usage with the server's listed length, which
`TestServerTokenLimitIsNotFullContext` checks. A sidecar of an earlier release does not report a full context.
