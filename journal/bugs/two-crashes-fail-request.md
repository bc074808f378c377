# Two unrelated server crashes failed a request

**Found by** a model's reading of the code, and repeated on real processes.

**Symptom.** A request that was in prefill on two servers when they crashed ended in `attempts_exhausted`, with
`max_attempts: 10` and a healthy third server.

**Cause.** A fixed rule blamed the prompt for two crashes. Its list was only in the leader's memory, so each leader change
also allowed two more.

**Fix.** A configured `max_attempts` alone bounds the crashes. Without it, a request also ends once half of the pool's
servers, and at least two, have crashed on it. The log records each crash, in a field that earlier releases ignore. The first
attempt removed the rule, and `TestPromptThatCrashesServersReachesOnlyTwo` showed that one prompt then crashed a pool of five.

**Cost.** A prompt that does crash servers reaches up to 5 of a large pool instead of 2. Nothing tells such a prompt from a
coincidence, so in a pool of up to 5 servers the default still ends a request after two crashes.

**Tests.** `TestTwoCrashesDuringPrefillFailRequestOnlyAtItsLimit`, and the lifecycle's `TestScenarios/failure`.
