# The request that counts a prompt generated a whole reply

**Found by** a model-run test of the core.

**Symptom.** A Messages request with a stop sequence and a `max_tokens` beyond the context ran on a `generic` server
without running counts. After the stop, the server got a second request without a token limit. The reply ended 2 s
late, and was billed an estimate.

**Cause.** Once a server has rejected the client's limit, the attempt omits it. The request for one token inherited
that, and so did the sample that repeats the last event before a cut.

**Fix.** Both send their own limits.

**Test.** `TestPromptCountAfterRejectedLimitAsksForOneToken` shows the first. The second has no test of its own.
