# A comment or a byte order mark became part of an API key entry

**Found by:** a model-run test of the operator's tools.

**Symptom:** `team:NEW, #team:OLD` kept the old key valid, and a byte order mark in a concatenated file made a second
caller, whose keyed retry ran again.

**Cause:** any text was accepted as a caller.

**Fix:** a caller that starts with `#`, or has a quote or an invisible character, is refused with its position and the
cause.

**Test:** `TestMisreadCallerIsRefused`.
