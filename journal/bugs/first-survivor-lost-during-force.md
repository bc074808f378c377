# Losing the first survivor left a forced membership stuck

**Found by** a model's reading of the code.

**Symptom.** The remaining survivors refused each other, so the operator had to restore their copies or omit some.

**Cause.** The first survivor draws the new cluster ID. If it was lost before all others had stored that, they kept two
IDs, and a new list needs the reports of all under one.

**Fix.** The identity names the survivors that agreed to it. One of those that lacks it adopts it from a peer that has the
same new list, and syncs it before the next is drawn. A replica that never agreed stays excluded, because its log may
have diverged. Survivors that wait for a lost one's copy now log the remedy.

**Test.** `TestForceCompletesAfterLossOfFirstSurvivor`.
