# Polling of a lost result opened connections without a limit

**Found by** a model-run review, and reproduced in a unit test.

**Symptom.** 1,000 simultaneous reads of a lost result caused 1,000 queries, each with a new connection to every voter. A
closed connection holds its port for a minute, so some 500 reads a second would use up Linux's ephemeral ports for a peer.

**Cause.** Each read confirms the loss with the voters, and nothing limited those queries.

**Fix.** A replica makes at most 50 such queries a second. A read waits up to 1 s for its turn, and otherwise answers 503
at once. Sharing a recent verdict was rejected, because it would again answer 410 after a restoration.

**Cost.** Beyond that rate, some reads of lost results answer 503 instead of 410.

**Test.** `TestPollingOfLostResultHasBoundedQueryRate`.
