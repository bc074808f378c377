# On vLLM, an answer lost a leading object that text follows

**Found by:** a model-run test with vLLM's `llama3_json` parser.

**Symptom:** After the prefill `Half is \frac`, the text was `{2} of items` instead of `{1}{2} of items`, and was billed in
full. The release 51a94f1 has this too.

**Cause:** The streaming parser discards a leading object that is no call, and relays what follows. The gateway looked for
hidden tokens only if a reply had no text at all, or after its own cut.

**Open.** 3c8d104 compared the unsent token IDs with the first text, and repeated such a request without a stream. That was
undone, because a model-run test found two regressions. vLLM's `deepseek_r1` parser labels a whole reply without `</think>`
as reasoning, so the answer was empty. And a streaming client received nothing until the reply's end. The attempt also
missed short objects, since counts cannot tell them from the markers that precede most answers of a reasoning model.

`/detokenize` could recover the object, but it must precede the first text. The stream's consumer must not block, because
one goroutine serves many streams, and holding the output until the end has the delay of the repetition. An asynchronous
call was not tried.

**Test:** `TestHiddenStartOfAnswerIsRestored` is expected to fail. `TestTextAfterHiddenStartIsStreamed` fails with the
repetition.
