# On SGLang, a cut changes the line feeds beside a tool call (open)

**Found by:** a model-run test of cuts on real engines.

**Symptom:** On SGLang 1.0.1 with `--stream-interval` 2, 3 or 5, a cut reply had up to three line feeds more than the
uncut one, or one fewer. Without merged chunks, all 40 cut replies equalled the uncut ones.

**Cause:** SGLang's streaming parser drops text that shares a chunk with a call's marker, and a cut shifts the boundaries
of the chunks. The gateway restores dropped text from the parser for whole replies, which strips its whitespace.

**Not fixed, and no fix was built.** The gateway would have to restore or remove that whitespace in every reply with a call.

**Test:** `TestCutKeepsLineFeedsBeforeCallOnSGLang` is expected to fail, with a mock of both parsers.
