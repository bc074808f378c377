# The fast path took a chunk of choice 1 for choice 0

**Found by:** a model's reading of the code.

**Symptom:** If `index` followed an array in the chunk, the text of all choices went to the first.

**Cause:** Digits were allowed to differ after the first `]`, which was assumed to end the choices.

**Fix:** The template records where the choices end.

**Test:** `TestChunkTemplateComparesIndexAfterArray`.
