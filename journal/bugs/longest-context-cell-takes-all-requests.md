# One server with a longer context got the requests of all cells

**Found by** a model-run test of the routing by context length.

**Symptom.** One of 300 servers had a longer context. Pinned requests without a token limit, and prompts over half the
shorter context, got 429 while that server was full, down or drained, although they fitted the idle others.
A started reply stayed paused for as long as that server was down.

**Cause.** Leaders excluded the other cells by a safety margin, as a scheduler did its other servers, and neither dropped it.

**Fix.** The margin selects only the first choice. After a refusal, after a failover, or if no such server has room, the
estimate itself must fit. That applies only to a request that can be continued or has streamed nothing, because it moves to
the longest context after an overflow. A first version also let pinned streams fall back to another cell, and those could
end in `length`. They now get 429, and a stream that becomes pinned on a shorter context and fills it ends in `server_lost`.

Admission has since regained the margin for the prompt (underestimated-prompt-is-dropped.md).

**Tests.** `TestRefusedRequestFallsBackToCellWithShorterContext`, `TestRequestFallsBackToShorterContextWithinCell`,
`TestStartedReplyFallsBackToShorterContext`, `TestFallbackToShorterContextTruncatesNoReply` and
`TestPinnedStreamDoesNotFallBackToShorterContext`.
