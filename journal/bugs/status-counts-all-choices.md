# A status counts the tokens of all choices

**Found by** a model-run check of clients' records under faults. Commit 51a94f1 has it too.

**Symptom.** With two choices of 40 tokens, `output_tokens` is 81, although the manual says that it counts the first
choice. Without usage from the server, the bill is 81 too.

**Cause.** The log has one token count for a request. The extra token is probably the chunk with only the second
choice's finish reason, because every stored chunk counts as at least one token.

**Open.** No fix was tried. A count for each choice would need a new field in every output record.
`TestStatusCountsTokensOfFirstChoice` is expected to fail.
