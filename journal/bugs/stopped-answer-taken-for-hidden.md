# An answer that a stop string emptied was taken for a hidden one

**Found by:** a model-run test with vLLM's `hermes` parser, which hides nothing.

**Symptom:** An answer began with a stop string of several tokens that the server matches, as with `n: 2` or `min_tokens`.
The reply ended in `server_lost`, or was generated twice. This was a regression of 498fe68.

**Cause:** The tokens of the stop string counted as an unsent answer. So did an incomplete last character, the final
tokens of many empty choices, and the merged chunks of one choice beside an empty one.

**Fix:** The detection is narrower. A raw output that ends at a named stop string, or has only an incomplete character,
is complete. Without token IDs, an attempt fails only if no choice has an answer, and the count exceeds what empty
answers can have: for each choice, three tokens and one for each byte of the longest stop string that the server matches.

**Cost:** Without token IDs, a hidden answer within that allowance arrives empty
(`TestHiddenAnswersWithStopStringAreNotEmpty`), and so does one beside a visible choice
(`TestHiddenAnswerBesideVisibleChoiceIsNotEmpty`). The total count cannot tell the latter from merged chunks.

**Test:** `TestEmptyChoiceIsNoHiddenAnswer` fails without the fix.

**Open.** A single choice without any output is still requested again from a `generic` server, which gives the right
reply (`TestAnswerThatStopStringEmptiesOnGenericServerIsGeneratedOnce`). The allowance would save that request, but would
lose short hidden answers, which it recovers.
