# The errors of a starting server were taken for facts about its engine

**Found by:** a model-run test with servers that start after the replicas.

**Symptom:** A few 502 or 503 answers turned the probe off for 5 minutes, and a preemption then spliced two answers. One
502 made a pool `generic` for an hour. Paused replies under a schema failed if no llama.cpp server had answered yet.

**Cause:** Only a refused connection counted as a server that is down, and an unknown engine counted as `generic`.

**Fix:** A probe's failure does not count if the server also refuses its health check. A transient status identifies no
engine. A reply under a schema waits until an engine is known.

The health check also keeps an outage in the middle of a probe from counting as a rejection of continuations. A server
can pass it and still answer 401, so after a refused probe each continuation probes again. Until a probe concludes,
nothing is preempted. Refusing requests until then would stop a pool whose filter always rejects the probe's prompt.

**Test:** `TestProbeWaitsForStartingServer`, `TestSchemaReplyWaitsForIdentificationOfEngine`,
`TestOutageDuringProbeGivesNoResult` and `TestContinuationRepeatsProbeThatWasRefused`.
`TestPoolWhoseProbeWasRefusedPreemptsNothing` covers the preemption.
