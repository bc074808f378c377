# A request that crashed its server every 300 tokens went through the whole pool

**Found by** a model-run review of the change that separates distant failures, and reproduced in the simulation.

**Symptom.** One request crashed all eight servers of a pool. Before that change, `max_attempts` ended it after five.

**Cause.** Any failure after 256 tokens started a new count, and the limit on crashes applies only without a token in between.

**Fix.** A failure starts no new count if the server then refuses a health check. The runner now also checks that after
tokens, but only if the request has earlier failures and the leader can reset them. Broken links and stalls still reset.

**Cost.** Such a repeated failure is reported up to 250 ms later. A harmless reply ends in `attempts_exhausted` if
`max_attempts` servers in a row crash under it, as in commit 51a94f1, because nothing tells it from a harmful one. A crash
that takes the sidecar with it, or leaves the health check unanswered or passing, is not recognized.

**Open.** Such a request still takes down all eight servers. No further fix was built: a lost sidecar or a silent host
looks like a network fault, and counting those would again fail harmless long replies. With a passing health check, the
crash equals the broken stream that `TestOnlyFailuresWithLittleProgressExhaustAttempts` requires a reply to survive.

**Tests.** `TestDistantCrashesExhaustAttempts`. `TestUnrecognizedCrashesExhaustAttempts` is expected to fail, for the lost
sidecar and the unanswered check.
