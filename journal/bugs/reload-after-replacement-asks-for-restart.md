# `reload` asked for a restart after a replica had been replaced

**Found by:** a model-run test of the operator's tools.

**Symptom:** after the replacement of a machine under its name, `reload` exited with 1 and "needs a restart for
replicas[2]", although the new address was in use.

**Cause:** the reload compared the file with the earlier file, and not with the membership.

**Fix:** a peer that already is a member at the file's addresses needs no restart.

**Test:** `TestReloadAfterReplacementAtNewAddressNeedsNoRestart`.
