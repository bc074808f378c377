# Slots stayed blocked after release_delay was reset

**Found by** a model-run test of the operator's tools.

**Symptom.** After `release_delay=500m` was set and reset, an idle pool accepted requests that ended in `start_timeout`.

**Cause.** A slot's release time was fixed when it was vacated, while admission used the current delay.

**Fix.** A change of the options recomputes the pending releases.

**Test.** `TestResetOfReleaseDelayFreesPendingSlots`.
