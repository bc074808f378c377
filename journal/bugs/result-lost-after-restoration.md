# Replicas answered `result_lost` while a peer served the result

**Found by** a model-run test on real processes.

**Symptom.** A result was damaged on all three replicas, and one replica's file was then restored. For up to a minute, the
other two still answered the final 410 `result_lost`, which tells a client to send a new key.

**Cause.** A read relied on the verdict of an earlier repair. Nothing withdrew that verdict, and the next repair could be a
minute away.

**Fix.** A read that would answer 410 first asks every voter again. Unless all of them still report damage, it answers 503,
withdraws the verdict and starts a repair at once.

**Cost.** Each such read takes a round trip to every voter, and waits at most 2 s. While a voter is down, a result that
has answered 410 answers 503 again.

**Test.** `TestResultIsNotLostOncePeerIsRestored`.
