# A server that starts a new turn could pass the probe

**Found by:** a model's reading of the code.

**Symptom:** A second answer was spliced into the first, and reported as completed.

**Cause:** The probe passed a random server for lack of evidence against it, and its result held for an hour even if the
server was replaced.

**Fix:** The probe now needs evidence for the continuation: the expected text, or the expected prompt size. A
continuation that repeats the reply's first events, or whose prompt has grown, is discarded, and its server is probed
again. Rejecting such a continuation outright would fail replies that repeat their opening. A random server without
token counts now gets `continuation: none`.

**Test:** `TestProbeClassifiesEngines` and `TestReplacedServerIsProbedAgain`.

A first version compared only one event. Healthy replies repeated it by chance, and the simulation reported their second
requests. The comparison now covers four events, and holds them only while they match.

A replacement without running counts that opened differently still passed. Every failed health check now discards the
server's result, a missing prompt size causes a probe too, and a `generic` server is probed before each continuation
whose original prompt size is unknown. That costs about 9 tokens in two requests.
`TestReplacedServerWithoutCountsIsDetected` shows it.
