# The removal of an unlisted server erased its drain

**Found by** a model-run test of the operator's tools.

**Symptom.** `server remove` succeeded, and the server got requests once discovery listed it again.

**Cause.** A removal was stored only if a source listed the URL at that moment.

**Fix.** Every removal is stored. The cost is one entry in the live settings for each removed URL that only `server add`
had introduced, until `settings reset servers`. A [later fix](removed-addition-stays-out.md) exempts those URLs.

**Tests.** `TestRemovalOfUnlistedServerIsStored`.
