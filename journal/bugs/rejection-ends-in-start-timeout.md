# A rejection by the only suitable server ended in `start_timeout`

**Found by:** a model-run test of scheduling.

**Symptom:** With one usable server among six, an oversized prompt got 504 after 10 s instead of 400.

**Cause:** The request had two chances for each configured server, usable or not, and the backoffs between them exceeded
`max_wait`. The deadline then discarded the rejection.

**Fix:** A grant after a failure tells whether another server could take the request. If none could, the second
rejection is final. At the start deadline, the last attempt's rejection is the result.

**Test:** `TestRejectionByOnlySuitableServerIsResult`.
