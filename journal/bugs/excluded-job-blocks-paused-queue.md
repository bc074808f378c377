# A paused reply that no server could take kept others paused

**Found by:** a model-run test of the scheduler on real processes.

**Symptom:** a flex reply stayed paused for 70 s on an idle server.

**Cause:** only the first paused job was offered a free slot, and it was one that every server excluded.

**Fix:** such a job waits in a state of its own, outside the queues.

**Test:** the seventh case in `internal/scheduling/scheduler/testdata/usable_slots` (`TestScenarios`).
