# A sidecar with large prompts passed its container's memory limit

**Found by** a model-run stress test.

**Symptom.** With 16 prompts of 30 MiB, a sidecar reached 1,202 MiB. The shipped deployment allowed 1 GiB.

**Cause.** Each start copied the prompt several times, and the heap could double between two collections.

**Fix.** A sidecar sets a soft memory limit a quarter above its live data, and the HTTP client no longer copies a large body.
The same test now reaches 789 MiB. A prompt is still held twice until the engine answers, so the deployment allows 2 GiB.

**Tests.** `TestSidecarLimitsGrowthOfItsHeap` and `TestLargeBodyIsSentWithoutCopy`.
