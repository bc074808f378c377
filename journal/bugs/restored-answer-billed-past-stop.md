# A restored answer was billed past its stop string

**Found by:** a model-run test with vLLM's `llama3_json` parser.

**Symptom:** With `stop: ["Douro"]`, a [hidden answer](tool-parser-hides-answer.md) of 8 tokens was billed 16, and
had 16 logprobs. If the server then reached `max_tokens`, the finish reason was `length`.

**Cause:** The gateway matches stop strings itself, and sees such an answer only when the server has finished it. It
truncated the text, but kept the server's count, logprobs and finish reason.

**Fix:** A binary search with `/detokenize` finds the token that completes the stop string. Later tokens and their
logprobs are discarded, and the reply ends with `stop`. A request that is repeated without a stream keeps its stop strings.

**Cost:** The search takes 12 short requests for 4,000 tokens. The server still generates the whole answer.

**Test:** `TestRestoredAnswerEndsAtStopString` and `TestUnstreamedRepetitionHasStopStrings`.
