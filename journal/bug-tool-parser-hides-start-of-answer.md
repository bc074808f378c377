# On vLLM, an answer lost a leading object that text follows

**Found by:** a model-run test with vLLM's `llama3_json` parser.

**Symptom:** After the prefill `Half is \frac`, the text was `{2} of items` instead of `{1}{2} of items`, and was billed in
full. The release 51a94f1 has this too.

**Cause:** The streaming parser discards a leading object that is no call, and relays what follows. The gateway looked for
hidden tokens only if a reply had no text at all, or after its own cut.

**Fix:** Every token has at least one byte. So text is missing if the chunks without output before the first text have more
token IDs than that text has bytes. Allowances cover a stop string that the server matches and, without a prefill, ten
tokens of markup. The gateway then closes the stream, and sends the request again without one.

**Cost:** Such an answer arrives at once, and its first tokens are generated twice.

**Test:** `TestHiddenStartOfAnswerIsRestored` fails without the fix.

**Open.** An object within the allowances is still lost (`TestShortHiddenStartIsRestored`). So is one after reasoning or
committed logprobs, among several choices, or on a `generic` server. Counts cannot tell a short object from the markers
that precede most answers of a reasoning model. Only `/detokenize` can, which would delay the first text of all those.
