# A cut shortly before a bracket still deleted the rest of a reply

**Found by:** a model-run test with vLLM's `xlam` and `pythonic` parsers.

**Symptom:** The text ended before `[`, with the finish reason `stop`.

**Cause:** The check for hidden tokens looked only at the first chunk, which can be whitespace that the parser relays.
After two harmless samples it also moved the cut past them, and then continued unchecked from a position about which
nothing was known.

**Fix:** The check lasts until the first visible output. A harmless sample is no longer committed; the unchecked request
repeats it with the same seed. A server that ignores `seed` can still draw a bracket there.

**Test:** `TestCutShortlyBeforeBracketKeepsText`.
