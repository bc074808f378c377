# A cut after a merged chunk repeated or lost a space

**Found by:** a model-run test with vLLM and `stream_interval`.

**Symptom:** A list of numbers had one space too many or too few.

**Cause:** A trailing space counted as the end of a token until a chunk began with one, and was also released after 16
held events. The gateway cannot know whether vLLM's template trims it.

**Fix:** In a chat on vLLM, trailing whitespace is always held. A run of merged chunks that all end in a space is
delayed until one does not.
A first version held every reply of a server whose tokens end with their spaces. One such token now ends the rule.

**Test:** `TestMergedChunkThatEndsInSpaceIsNotCommitted`.

The rule now applies to `generic` servers too, because one may be vLLM behind a proxy. It needs their running count.
Without one, a merged chunk and a token that ends with its space are the same bytes, and holding both was the first
version, which streamed nothing from the second kind of server. `TestMergedChunkWithoutRunningCountKeepsSpaces` is the
expected failure.
