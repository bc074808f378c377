# `config validate` passed secrets that `serve` refuses

**Found by:** a model-run test of the operator's tools.

**Symptom:** the upgrade steps name this command, but it accepted a short API key off loopback.

**Cause:** it did not load the secrets.

**Fix:** it checks those that are set. It requires none, because the file may be checked on another machine.

**Test:** `TestValidationRefusesShortKeyOffLoopback`.
