# A key that overrode a YAML merge key kept the merged value

**Found by:** a model-run test of the operator's tools.

**Symptom:** a pool that merged another and left `api_key_env` without a value sent the other pool's key to its own
servers. Its own `scheduler` mapping kept the other pool's `policy`.

**Cause:** the decoder applied the merged mappings first, and then decoded the own keys over the same fields.

**Fix:** the own keys come first, and each merged mapping supplies only the keys that are not yet set. A file that
relied on the deep merge needs its own merge key in the nested mapping.

**Test:** `TestOwnKeyReplacesMergedKey`.
