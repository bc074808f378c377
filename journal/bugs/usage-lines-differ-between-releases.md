# Usage lines differ between releases (no wrong figure)

**Found by:** a model-run test of the operator's tools.

**Symptom:** during an upgrade, only the new replicas write `input_estimated`, although the manual called duplicates
identical.

**Cause:** the field is new, and a released build cannot be changed.

**Fix:** the manual says so. All counts are equal, and `lengthwise usage` counts each request once.

**Test:** none.
