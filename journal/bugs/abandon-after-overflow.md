# A huge `abandon_after` cancelled every keyless request

**Found by** a model-run test of extreme settings.

**Symptom.** With `streams.abandon_after: 999999h`, requests were cancelled within 0.5 s while their clients read them.

**Cause.** The number of report intervals was converted to 32 bits. Below 30 ns, the interval was 0 and the replica panicked.

**Fix.** The count has 64 bits, and the period is at least 30 ms. `max_attempts` and `quantum_tokens`, the other unbounded
settings that are converted to 32 bits, now saturate.

**Tests.** `TestExtremeAbandonAfterCancelsNoRequestWithReader`, `TestLargeMaxAttemptsAllowsAttemptOnEachHungServer`,
`TestLargeQuantumProtectsReplyFromShutdown` and `TestLargestQuantumPlusTokenCountDoesNotOverflow`.
