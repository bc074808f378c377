# With logprobs, a streamed JSON answer failed after a cut in its reasoning

**Found by:** a model-run test with SGLang.

**Symptom:** A stream with `logprobs` and `response_format` ended in `server_lost` after a cut at any token. Without
`logprobs`, it survived a cut in its reasoning.

**Cause:** The chunk of the opening marker has logprobs and no text. Such a chunk counted as part of the answer, which
cannot be continued under a grammar, so it pinned the reply.

**Fix:** Before the answer, that chunk no longer pins a stream whose reasoning can be continued. The buffer holds it until
the next event, as it does without a grammar. Unstreamed replies are still withheld and generated again.

**Cost:** A marker's logprobs arrive with the next token.

**Test:** `TestReasoningWithLogprobsSurvivesCutUnderGrammar` fails without the fix.
