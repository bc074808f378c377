# On a generic server, a cut shortly before a bracket still deleted text

**Found by:** a model-run test with vLLM's `llama3_json` parser as a `generic` server.

**Symptom:** With the stop string `</answer>`, a cut after `Half is` turned `\frac{1}{2}` into `\frac{2}`.

**Cause:** With a stop string, vLLM merges the first tokens of every stream, so each start looks like hidden tokens. The
gateway sampled and committed ` \` and `frac`, gave up checking after these two plain samples, and continued unchecked
right before `{`. [The earlier fix](bracket-after-checked-start.md) covered only requests with a seed. A mock showed
the same loss with `engine: vllm`, after two samples that each start with a token of whitespace.

**Fix:** The check no longer ends after a number of samples. It ends only at a position whose sample was harmless and was
not committed. A `generic` server gets a seed for that sample and the unchecked request, and any rejection drops it.

**Cost:** While a server merges first tokens, each sample that starts with a token of whitespace takes two more requests.

**Test:** `TestCutShortlyBeforeBracketKeepsText` and `TestUncheckedContinuationRepeatsItsSampleOnGenericServer`.

**Open.** Above temperature 0, a server that ignores or rejects `seed` can still draw a bracket in the unchecked request.
A merged first chunk and one after hidden tokens look alike, so no check of that stream can tell them apart. Accepting
only a start that equals the sample would favor likely tokens, and never ending the check would take two requests for
each token. `TestUncheckedContinuationWithoutSeedKeepsText` is the expected failure.
