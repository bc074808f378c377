# `status --check` passed while every server hung

**Found by:** a model-run test of the corrected diagnosis.

**Symptom:** the command printed "is healthy" above "Most servers produce nothing", and exited with 0.

**Cause:** it counted only servers that were down or ejected.

**Fix:** it also fails on the diagnosis's own condition.

**Test:** `TestSilentServersAreAProblemWhileRequestsWait`.
